// How a device that a controller told passes its latency on to devices that have only a file.
//
// Those would follow a sender that has only a file too, and if that file is wrong they would echo this device.
// A notice also shows that a controller has run. A device that has only a file asks for one with its own claim.
#pragma once

#include <optional>

#include "base/bytes.hpp"
#include "base/ids.hpp"
#include "control/keyring.hpp"
#include "media/latency.hpp"
#include "wire/datagram.hpp"

namespace corvane::nodes {

/// For the beacons' group, from the address `source`. It has a tag for each generation of keys.
Blob latency_notice(const media::LatencyClaim& claim, Uid show, wire::Ipv4 source, const control::Keyring& ring);

/// By its form alone.
bool is_latency_notice(Bytes payload);

/// Empty unless the notice is of this show, under one of these keys, and from the address that sent it first.
std::optional<media::LatencyClaim> open_latency_notice(const wire::Datagram& datagram, Uid show,
                                                       const control::Keyring& ring);

}  // namespace corvane::nodes
