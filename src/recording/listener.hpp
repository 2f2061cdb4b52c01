// Turns one device's evidence into files that a person can hear and see: what `--listen` leaves in listen/.
#pragma once

#include <filesystem>
#include <memory>

#include "base/result.hpp"
#include "evidence/records.hpp"
#include "show/show.hpp"

namespace corvane::recording {

/// Takes every record of `device`, through all its lives, with its Converters tapped. It writes files, so in real time
/// it belongs beside the evidence writer and not in the node. The files are complete once it is destroyed.
Result<std::unique_ptr<evidence::Sink>> open_listener(const show::Show& show, NodeId device,
                                                      const std::filesystem::path& folder);

}  // namespace corvane::recording
