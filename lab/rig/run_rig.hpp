// The rig: a whole plant in real time on this machine, with a process for each node and sockets for cables.
#pragma once

#include "base/result.hpp"
#include "rig/settings.hpp"
#include "scenario/scenario.hpp"
#include "worlds/run.hpp"

namespace corvane::worlds {

/// Leaves the evidence, with its manifest, and the taps in `options.out`, or keeps none if that is empty.
/// The calling program must offer the node commands, because each node is that program started again.
Result<RunOutcome> run_rig(const show::Show& show, const show::Scenario& scenario, const RunOptions& options,
                           const rig::Settings& settings = {});

}  // namespace corvane::worlds
