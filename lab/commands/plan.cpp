#include "commands/plan.hpp"

#include <memory>
#include <nlohmann/json.hpp>

#include "cli/plan.hpp"
#include "commands/measure.hpp"
#include "rig/machine.hpp"
#include "scenario/load.hpp"
#include "scenario/placement.hpp"
#include "show/plan.hpp"

namespace corvane::cli {
namespace {

struct PlanOptions : PlanArguments {
  std::vector<std::string> scenarios;
  std::string machines;
  bool measure = false;
  int measure_s = 130;  ///< long enough for whatever a host does every two minutes
};

Result<Exit> plan_on_machines(const PlanOptions& options, const show::Show& show) {
  const Result<show::Machines> machines = show::load_machines(options.machines);
  if (!machines) return tl::unexpected(machines.error());
  const Result<show::Placement> placement = place(show, *machines);
  if (!placement) return fail("{}: {}", options.machines, placement.error().message);
  if (options.json) {
    auto all = nlohmann::ordered_json::parse(to_json(show::Plan(show)));
    all["machines"] = nlohmann::ordered_json::parse(to_json(show, *machines, *placement));
    fmt::print("{}\n", all.dump(2));
  } else {
    fmt::print("{}{}", to_text(show::Plan(show), options.every_link), to_text(show, *machines, *placement));
  }
  return Exit::ok;
}

Result<Exit> plan(const PlanOptions& options) {
  const auto show = options.load();
  if (!show) return tl::unexpected(show.error());
  for (const std::string& file : options.scenarios) {
    if (const auto scenario = show::load_scenario(file, *show); !scenario) return tl::unexpected(scenario.error());
  }

  if (options.measure) {
    return measure_machine({.show = options.show, .reading = options.reading}, options.measure_s * 1s, options.json);
  }
  if (!options.listed && !options.machines.empty()) return plan_on_machines(options, *show);
  options.print(*show);
  if (options.listed || options.json) return Exit::ok;
  std::fflush(stdout);
  if (const auto warning = rig::too_small(*show)) fmt::print(stderr, "corvane: warning: {}\n", *warning);
  return Exit::ok;
}

}  // namespace

Action declare_rig_plan(CLI::App& options) {
  const auto given = std::make_shared<PlanOptions>();
  given->declare(options);
  options.add_option("scenarios", given->scenarios, "Scenario files to validate against it");
  options.add_option("--machines", given->machines, "Place its nodes on these machines, and print their loads")
      ->type_name("FILE");
  auto* measure =
      options.add_flag("--measure", given->measure, "Try the show on this machine, and recommend a latency")
          ->excludes("--listed", "--machines", "--latency-ms");
  options.add_option("--for", given->measure_s, "How long to try it")
      ->type_name("SECONDS")
      ->check(CLI::Range(8, 86'400))
      ->capture_default_str()
      ->needs(measure);
  return [given] { return plan(*given); };
}

}  // namespace corvane::cli
