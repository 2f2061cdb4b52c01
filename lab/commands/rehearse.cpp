#include "commands/rehearse.hpp"

#include <memory>

#include "base/log.hpp"
#include "commands/check.hpp"
#include "commands/control_room.hpp"
#include "commands/progress_line.hpp"
#include "commands/run_folder.hpp"
#include "installed/run_installed.hpp"
#include "netns/namespaces.hpp"
#include "netns/run_native.hpp"
#include "rig/run_rig.hpp"
#include "scenario/load.hpp"
#include "show/words.hpp"
#include "sim/simulate.hpp"
#include "worlds/kept_tables.hpp"

namespace corvane::cli {
namespace {

struct Arguments : PlantArguments {
  std::string scenario;
  unsigned threads = 0;
  int window_us = 1000;
  bool native = false;
  netns::Settings bridges;
};

Result<worlds::RunOutcome> play(const Arguments& arguments, show::Show show, show::Scenario scenario,
                                worlds::RunOptions options, rig::Settings settings) {
  ProgressLine line(show, scenario.duration);
  options.on_progress = [&line](const worlds::Progress& progress) { return line.update(progress); };
  options.threads = arguments.threads;
  options.window = arguments.window_us * 1us;
  if (arguments.sim) return worlds::simulate(show, scenario, options);
  worlds::take_kept_uids(show, arguments.disks, options.keys);
  const auto room = ControlRoom::open(arguments, show, options, settings);
  if (!room) return tl::unexpected(room.error());
  if (!arguments.native && !arguments.installed)
    worlds::allow_for_moved_nodes(show, scenario, options.disks, options.kept_store(), options.keys);
  for (const auto& [node, post] : settings.controllers) print_log("Watch it at {}\n", post.api);
  options = worlds::with_keys_for(scenario, options);
  if (arguments.installed) return installed::run_installed(show, arguments.show, scenario, options, settings);
  if (!arguments.native) return worlds::run_rig(show, scenario, options, settings);
  options.stamps = physics::Stamps::kernel;
  return netns::run_native(show, scenario, options, arguments.bridges, settings);
}

Result<Exit> rehearse(const Arguments& arguments) {
  if (arguments.sim && !(arguments.office.words().empty() && arguments.disks.empty())) {
    return fail("the sim models the disks and has no API: leave out --disks and the controller's options");
  }
  Result<show::Show> show = arguments.load_show();
  if (!show) return tl::unexpected(show.error());
  const Result<show::Scenario> scenario = show::load_scenario(arguments.scenario, *show, arguments.load_options());
  if (!scenario) return tl::unexpected(scenario.error());
  if (scenario->hardware) *show = *scenario->hardware;
  const Result<worlds::RunOptions> options = arguments.run_options(*show);
  if (!options) return tl::unexpected(options.error());
  const Result<rig::Settings> settings = arguments.rig_settings(*show, arguments.scenario);
  if (!settings) return tl::unexpected(settings.error());
  if (arguments.native) {
    const Result<> ready = netns::check_scenario(*scenario, arguments.bridges).and_then(netns::prepare_for_namespaces);
    if (!ready) return tl::unexpected(ready.error());
  }
  const Result<FolderClaim> claim = claim_run_folder(options->out, {arguments.disks, arguments.office.store});
  if (!claim) return tl::unexpected(claim.error());

  const Result<worlds::RunOutcome> outcome = play(arguments, *show, *scenario, *options, *settings);
  if (!outcome) return tl::unexpected(outcome.error());
  Result<Exit> verdict = settings->machine_slot ? hand_over(*settings->machine_slot, options->out, outcome->failures)
                                                : judge({options->out});
  if (!verdict || outcome->duration >= scenario->duration) return verdict;

  print_log("corvane: stopped after {:.1f} s of {:.1f} s, so the rest of the scenario is not shown\n",
            seconds(outcome->duration), seconds(scenario->duration));
  return Exit::interrupted;
}

void declare_native(CLI::App& options, Arguments& arguments) {
  constexpr const char* kGroup = "On kernel bridges";
  // This tries the sockets, joins and start-up that a crew installs, and found joins that were never repeated. Off,
  // because it needs namespaces and a punctual host: at 100 ms, 3 nights of 8 lost packets. Turn it on after changing
  // the native world. Add --switch-ptp to try the clocks too: behind plain bridges nothing locks. See
  // journal/native-rehearsal.md.
  CLI::Option* native =
      options.add_flag("--native", arguments.native, "The installed nodes, on kernel bridges in network namespaces");
  exclude_rig(options, *native->group(kGroup)->excludes("--sim", "--installed"));
  std::map<std::string, timing::SwitchKind> kinds;
  for (const auto& [word, kind] : show::kPtpWords) kinds.emplace(word, kind);
  options
      .add_option_function<std::string>(
          "--switch-ptp",
          [&arguments, kinds](const std::string& word) { arguments.bridges.switch_ptp = kinds.at(word); },
          "Put ptp4l on each bridge, as that kind of clock. Else the bridges are unaware of PTP")
      ->check(CLI::IsMember(kinds))
      ->group(kGroup)
      ->needs(native);
  // This lets a scenario that has such events run at all; there is nothing to measure. Off, so that no night passes by
  // leaving faults out unasked. Turn it on to run the shipped scenarios. See journal/native-rehearsal.md.
  options
      .add_flag("--skip-unsupported", arguments.bridges.skip_unsupported,
                "Leave out the events that need modelled hardware, such as heat. The report lists them")
      ->group(kGroup)
      ->needs(native);
}

}  // namespace

Action declare_rehearse(CLI::App& options) {
  const auto arguments = std::make_shared<Arguments>();
  arguments->declare(options)->required();
  options.add_option("SCENARIO", arguments->scenario, "The scenario's file")->required();
  CLI::Option* sim = options.add_flag("--sim", arguments->sim, "In virtual time and one process, instead of the rig");
  sim->excludes("--machines")->excludes("--lockstep")->excludes("--installed");
  options.add_option("--threads", arguments->threads, "For the sim, which otherwise chooses; no result depends on it")
      ->check(CLI::Range(1, 64))
      ->needs(sim);
  options.add_option("--window-us", arguments->window_us, "For the sim: shorter is slower, and nearer to exact")
      ->check(CLI::Range(1, 1000))
      ->capture_default_str()
      ->needs(sim);
  options.add_flag("--profile", arguments->rig.profile, "Trace every core and thread, and write DIR/profile.json")
      ->needs("--installed");
  declare_native(options, *arguments);
  return [arguments] { return rehearse(*arguments); };
}

}  // namespace corvane::cli
