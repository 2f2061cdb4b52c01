// Whether this machine is big enough to run a show in real time.
#pragma once

#include "show/show.hpp"

namespace corvane::cli {

/// Those that this process may use, within its affinity and its container's quota.
unsigned cores_available();

/// On standard error. For the rig, because the simulator only runs slower on a small machine.
void warn_if_machine_is_too_small(const show::Show& show);

}  // namespace corvane::cli
