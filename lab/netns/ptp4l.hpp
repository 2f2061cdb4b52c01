// linuxptp's ptp4l as the boundary clock or the transparent clock of one bridge.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.hpp"
#include "show/show.hpp"

namespace corvane::netns {

/// Writes the switch's configuration in `folder`, and returns the program and the arguments that run it.
/// ptp4l then runs free, and without the capability to set a clock.
Result<std::vector<std::string>> ptp4l_command(const show::Show& show, NodeId node,
                                               const std::filesystem::path& folder);

}  // namespace corvane::netns
