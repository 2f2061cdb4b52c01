#include "swarm/trial.hpp"

#include <fstream>

#include "audit/check.hpp"
#include "show/load.hpp"
#include "swarm/plant.hpp"
#include "swarm/schedule.hpp"
#include "worlds/sim/simulate.hpp"

namespace corvane::swarm {
namespace {

std::filesystem::path saved(const std::filesystem::path& file, const std::string& text) {
  std::ofstream(file) << text;
  return file;
}

}  // namespace

Result<audit::Report> run_trial(std::uint64_t seed, const std::filesystem::path& folder) {
  const Random random(seed);
  const auto show = show::load_show(saved(folder / "show.toml", random_plant(Dice(random.fork(1)))));
  if (!show) return tl::unexpected(show.error());
  const std::string schedule = random_schedule(*show, Dice(random.fork(2)));
  return show::load_scenario(saved(folder / "scenario.toml", schedule), *show)
      .and_then([&](const show::Scenario& scenario) {
        return worlds::simulate(*show, scenario, {.out = folder, .seed = seed, .threads = 1});
      })
      .and_then([&](const worlds::RunOutcome&) { return audit::check({folder}); });
}

bool passed(const audit::Report& report) { return !report.any_broken() && report.clocks.all_locked_at_end; }

}  // namespace corvane::swarm
