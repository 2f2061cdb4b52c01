// The simulated world: a whole plant in one process and in virtual time. The same seed gives the same evidence.
#pragma once

#include "base/result.hpp"
#include "scenario/scenario.hpp"
#include "worlds/run.hpp"

namespace corvane::worlds {

/// Leaves the evidence, with its manifest, and the taps in `options.out`.
/// `unanswered` gets a line for each of the crew's requests that had no final outcome by the end.
Result<RunOutcome> simulate(const show::Show& show, const show::Scenario& scenario, const RunOptions& options,
                            std::vector<std::string>* unanswered = nullptr);

}  // namespace corvane::worlds
