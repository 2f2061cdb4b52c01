#include "netns/run_native.hpp"

#include <fmt/ranges.h>

#include "installed/launcher.hpp"
#include "installed/show_text.hpp"
#include "netns/bridged_plant.hpp"

namespace corvane::netns {
namespace {

/// For writing the show files and the manifest, which depend on when the run begins.
constexpr Duration kTimeToPrepare = 300ms;

std::vector<std::string> list_unsupported(const show::Scenario& scenario) {
  std::vector<std::string> list;
  for (const show::Event& event : scenario.events) {
    if (const auto word = unsupported(event)) list.push_back(fmt::format("{} at {:g} s", *word, seconds(event.at)));
  }
  return list;
}

/// The show as a crew would describe this network: the switches as they are, and whatever address each node has.
void describe_network(show::Show& show, timing::SwitchKind switches, std::optional<ShowTime> start) {
  installed::describe_for_racks(show);
  show.start = start.value_or(show.start);
  if (switches == timing::SwitchKind::boundary && show.timing.election != timing::ElectionKind::stock) {
    show.timing.election = timing::ElectionKind::stock;
    show.timing.log_announce_interval = -2;  // as in ST 2059-2
  }
  for (show::Node& node : show.nodes) {
    if (node.role == show::Role::network_switch) node.ptp = switches;
  }
}

}  // namespace

Result<> check_scenario(const show::Scenario& scenario, const Settings& settings) {
  const std::vector<std::string> list = list_unsupported(scenario);
  if (list.empty() || settings.skip_unsupported) return {};
  return fail("--native has no modelled hardware, so it cannot make: {}; add --skip-unsupported to run the rest",
              fmt::join(list, ", "));
}

Result<worlds::RunOutcome> run_native(show::Show show, show::Scenario scenario, const worlds::RunOptions& options,
                                      const Settings& settings, const rig::Settings& crew) {
  const TrueTime began = native::machine_now();
  const std::vector<std::string> skipped = list_unsupported(scenario);
  std::erase_if(scenario.events, [](const show::Event& event) { return unsupported(event).has_value(); });
  os::raise_descriptor_limit();
  describe_network(show, settings.switch_ptp, std::nullopt);
  Result<BridgedNetwork> network = BridgedNetwork::build(show);
  if (!network) return tl::unexpected(network.error());

  // A boundary clock that runs free serves the machine's own clock, whichever grandmaster it names.
  const RunClock clock{native::machine_now() + kTimeToPrepare};
  if (settings.switch_ptp == timing::SwitchKind::boundary) {
    show.start = ShowTime{} + std::chrono::system_clock::now().time_since_epoch() + kTimeToPrepare;
  }
  for (show::Inventory::File& file : scenario.inventory.files)
    describe_network(file.show, settings.switch_ptp, show.start);

  const Result<physics::Sources> sources = physics::Sources::load(show, options.keys.plant_id);
  if (!sources) return tl::unexpected(sources.error());
  const Result<std::unique_ptr<FaultInjector>> faults = FaultInjector::start(show, *sources, *network, clock);
  if (!faults) return tl::unexpected(faults.error());
  const Result<std::unique_ptr<worlds::Recorder>> recorder = worlds::Recorder::open("native", show, scenario, options);
  if (!recorder) return tl::unexpected(recorder.error());
  const installed::CorePlan cores = installed::share_all_cores(show, os::allowed_cores());
  const auto plant = BridgedPlant::open({show, scenario, options, crew, cores}, *network, **faults);
  if (!plant) return tl::unexpected(plant.error());
  Result<worlds::RunOutcome> measured =
      (*plant)->prepare(clock).and_then([&] { return installed::play(**plant, recorder->get()); });
  if (!measured) return measured;
  if (!skipped.empty()) {
    measured->warnings.push_back(fmt::format("skipped, for want of modelled hardware: {}", fmt::join(skipped, ", ")));
  }
  measured->wall = native::machine_now() - began;
  return (*recorder)->finish(*measured).map([&] { return *measured; });
}

}  // namespace corvane::netns
