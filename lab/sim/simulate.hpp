// The simulated world: a whole plant in one process and in virtual time. The same seed gives the same evidence.
#pragma once

#include "base/result.hpp"
#include "scenario/scenario.hpp"
#include "worlds/run.hpp"

namespace corvane::worlds {

/// Leaves the evidence, with its manifest, and the taps in `options.out`.
Result<RunOutcome> simulate(const show::Show& show, const show::Scenario& scenario, const RunOptions& options);

}  // namespace corvane::worlds
