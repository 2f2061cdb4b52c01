#include "commands/up.hpp"

#include <unistd.h>

#include <memory>

#include "base/log.hpp"
#include "cli/remote.hpp"
#include "commands/check.hpp"
#include "commands/control_room.hpp"
#include "commands/progress_line.hpp"
#include "commands/run_folder.hpp"
#include "installed/run_installed.hpp"
#include "rig/plant_status.hpp"
#include "rig/run_rig.hpp"
#include "worlds/kept_tables.hpp"

namespace corvane::cli {
namespace {

constexpr Duration kForever = std::chrono::years{10};

struct Arguments : PlantArguments {
  bool json = false;
  std::vector<std::string> also;
};

/// Nothing happens by itself, but the plant has the hardware for the files of --also.
Result<show::Scenario> live_scenario(const Arguments& arguments, const show::Show& show) {
  show::Scenario scenario{.name = "live", .duration = kForever};
  if (arguments.also.empty()) return scenario;
  show::InventoryBuilder builder(show);
  for (const std::string& path : arguments.also) {
    Result<show::Show> file = show::load_show(path, arguments.load_options());
    if (!file) return tl::unexpected(file.error());
    const Result<> added =
        builder.add_applied(std::filesystem::weakly_canonical(std::filesystem::absolute(path)), std::move(*file));
    if (!added) return fail("--also {}: {}", path, added.error().message);
  }
  scenario.inventory = builder.inventory();
  scenario.hardware = builder.hardware();
  return scenario;
}

void announce(const Arguments& arguments, const show::Show& show, const rig::Settings& settings) {
  const auto processes = settings.machine_slot
                             ? std::ranges::count(settings.machine_slot->placement, settings.machine_slot->here)
                             : std::ssize(show.nodes);
  std::string text;
  if (arguments.json) {
    const Json line{{"show", show.name},
                    {"plant", getpid()},
                    {"processes", processes},
                    {"controllers", rig::controllers_json(show, settings.controllers)}};
    text = line.dump() + '\n';
  } else {
    text = fmt::format(
        "{} is up, as {} processes. Try `corvane status`, `corvane route list` and `corvane fault --help`. "
        "Ctrl-C ends it.\n",
        show.name, processes);
    for (const auto& [node, post] : settings.controllers)
      text += fmt::format("{} serves the console and the API at {}\n", show.nodes[node].name, post.api);
    if (!settings.controllers.empty() && arguments.disks.empty() && arguments.office.store.empty()) {
      text += "Changes last as long as this plant. To keep them for the next, start it with --disks DIR.\n";
    }
  }
  write_log(STDOUT_FILENO, std::move(text));
}

Result<worlds::RunOutcome> run(const Arguments& arguments, show::Show show, show::Scenario scenario,
                               worlds::RunOptions options, rig::Settings settings) {
  settings.rehearsal = false;
  worlds::take_kept_uids(show, arguments.disks, options.keys);
  const auto room = ControlRoom::open(arguments, show, options, settings);
  if (!room) return tl::unexpected(room.error());
  if (!arguments.installed)
    worlds::allow_for_moved_nodes(show, scenario, options.disks, options.kept_store(), options.keys);
  ProgressLine line(show, std::nullopt);
  options.on_progress = [&, announced = false](const worlds::Progress& progress) mutable {
    if (!progress.waiting && !std::exchange(announced, true)) announce(arguments, show, settings);
    return line.update(progress);
  };
  if (arguments.installed) return installed::run_installed(show, arguments.show, scenario, options, settings);
  return worlds::run_rig(show, scenario, options, settings);
}

Result<Exit> up(const Arguments& arguments) {
  Result<show::Show> show = arguments.load_show();
  if (!show) return tl::unexpected(show.error());
  const Result<show::Scenario> scenario = live_scenario(arguments, *show);
  if (!scenario) return tl::unexpected(scenario.error());
  if (scenario->hardware) *show = *scenario->hardware;
  const Result<worlds::RunOptions> options = arguments.run_options(*show);
  if (!options) return tl::unexpected(options.error());
  const Result<rig::Settings> settings = arguments.rig_settings(*show);
  if (!settings) return tl::unexpected(settings.error());
  if (options->out.empty()) {
    return run(arguments, *show, *scenario, *options, *settings).map([](const worlds::RunOutcome& outcome) {
      return outcome.failures.empty() ? Exit::ok : Exit::failed;
    });
  }
  const Result<FolderClaim> claim = claim_run_folder(options->out, {arguments.disks, arguments.office.store});
  if (!claim) return tl::unexpected(claim.error());
  return run(arguments, *show, *scenario, *options, *settings).and_then([&](const worlds::RunOutcome& outcome) {
    return settings->machine_slot ? hand_over(*settings->machine_slot, options->out, outcome.failures)
                                  : judge({options->out});
  });
}

}  // namespace

Action declare_up(CLI::App& options) {
  const auto arguments = std::make_shared<Arguments>();
  arguments->declare(options)->description("Keep the evidence there, and judge it at the end; else none is kept");
  options
      .add_option("--also", arguments->also,
                  "A show file that may be applied later: its new boxes are there, switched off")
      ->type_name("FILE")
      ->allow_extra_args(false);
  options.add_flag("--json", arguments->json, "Say that it is up in a line of JSON");
  return [arguments] { return up(*arguments); };
}

}  // namespace corvane::cli
