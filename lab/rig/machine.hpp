// Whether this machine is big enough to run a show in real time.
#pragma once

#include <optional>
#include <string>

#include "show/show.hpp"

namespace corvane::rig {

/// Those that this process may use, within its affinity and its container's quota.
unsigned cores_available();

/// The warning, if it is too small. For the rig, because the simulator only runs slower on a small machine.
std::optional<std::string> too_small(const show::Show& show);

}  // namespace corvane::rig
