#include "cli/plan.hpp"

#include <memory>
#include <nlohmann/json.hpp>

#include "cli/measure.hpp"
#include "cli/show_options.hpp"
#include "show/export.hpp"
#include "show/load.hpp"
#include "show/placement.hpp"
#include "show/plan.hpp"
#include "worlds/rig/machine.hpp"

namespace corvane::cli {
namespace {

struct PlanOptions {
  std::string show;
  std::vector<std::string> scenarios;
  std::string machines;
  show::LoadOptions reading;
  bool every_link = false;
  bool json = false;
  bool listed = false;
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
  const auto show = show::load_show(options.show, options.reading);
  if (!show) return tl::unexpected(show.error());
  if (const Result<> room = check_room_for_headers(*show); !room)
    return fail("{}: {}", options.show, room.error().message);
  for (const std::string& file : options.scenarios) {
    if (const auto scenario = show::load_scenario(file, *show); !scenario) return tl::unexpected(scenario.error());
  }

  if (options.measure) {
    return measure_machine({.show = options.show, .reading = options.reading}, options.measure_s * 1s, options.json);
  }
  if (options.listed) {
    // A `voter` line is a wish that an apply must grant or refuse, so what the file's rule chose is not written out.
    fmt::print("{}", show::to_toml_for_apply(*show));
  } else if (!options.machines.empty()) {
    return plan_on_machines(options, *show);
  } else if (options.json) {
    fmt::print("{}", to_json(show::Plan(*show)));
  } else {
    fmt::print("{}", to_text(show::Plan(*show), options.every_link));
    std::fflush(stdout);
    if (const auto warning = rig::too_small(*show)) fmt::print(stderr, "corvane: warning: {}\n", *warning);
  }
  return Exit::ok;
}

}  // namespace

Action declare_plan(CLI::App& options) {
  const auto given = std::make_shared<PlanOptions>();
  options.add_option("show", given->show, "The show file")->required();
  options.add_option("scenarios", given->scenarios, "Scenario files to validate against it");
  declare_show_options(options, given->reading);
  options.add_option("--machines", given->machines, "Place its nodes on these machines, and print their loads")
      ->type_name("FILE");
  options.add_flag("--links", given->every_link, "List every link, not the busiest of each group");
  auto* json = options.add_flag("--json", given->json, "Print the plan as JSON");
  options.add_flag("--listed", given->listed, "Print the show with every node, link, stream and route written out")
      ->excludes(json);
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
