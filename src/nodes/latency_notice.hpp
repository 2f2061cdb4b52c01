// How a device that a controller told passes its latency on to devices that have only a file.
//
// Those would follow a sender that has only a file too, and if that file is wrong they would echo this device.
// A device that has only a file asks for one with its own claim.
#pragma once

#include <optional>

#include "media/latency.hpp"
#include "nodes/notice.hpp"

namespace corvane::nodes {

Notice latency_notice(const media::LatencyClaim& claim);

/// Empty if the notice is of another kind.
std::optional<media::LatencyClaim> latency_in(const Notice& notice);

}  // namespace corvane::nodes
