// The plan of a machine's own switch, which joins its nodes to other machines by trunks.
#pragma once

#include "deploy/machine_switch.hpp"
#include "switching/plan.hpp"

namespace corvane::switching {

/// The show gives only the timing, the marks, the latency and the streams, until a controller does. Its own switches
/// play no part.
Result<SwitchPlan> plan_machine_switch(show::Show show, const deploy::MachineSwitch& own, const Cabling& cabling);

}  // namespace corvane::switching
