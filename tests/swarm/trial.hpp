// One seed of the swarm: a random plant has a random night in the simulator, and the checker judges it.
#pragma once

#include <filesystem>

#include "audit/report.hpp"
#include "base/result.hpp"
#include "swarm/dice.hpp"

namespace corvane::swarm {

/// Leaves show.toml, scenario.toml and the evidence in `folder`, which exists and is empty.
Result<audit::Report> run_trial(std::uint64_t seed, Temper temper, const std::filesystem::path& folder);

/// No promise broke, and once healed every device locked to one grandmaster.
bool passed(const audit::Report& report);

}  // namespace corvane::swarm
