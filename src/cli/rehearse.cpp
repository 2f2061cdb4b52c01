#include "cli/rehearse.hpp"

#include <memory>

#include "cli/check.hpp"
#include "cli/machine.hpp"
#include "cli/progress_line.hpp"
#include "cli/run_folder.hpp"
#include "show/load.hpp"
#include "show/names.hpp"
#include "show/tree.hpp"
#include "worlds/rig/run_rig.hpp"
#include "worlds/sim/simulate.hpp"

namespace corvane::cli {
namespace {

struct Arguments {
  std::string show;
  std::string scenario;
  std::string out;
  bool sim = false;
  std::uint64_t seed = 1;
  std::optional<double> latency_ms;
  std::string timestamps = "phy";
  std::vector<std::string> listen;
  std::vector<std::string> pcap;
  unsigned threads = 0;
};

Result<worlds::RunOptions> run_options(const Arguments& arguments, const show::Show& show) {
  worlds::RunOptions options{.out = arguments.out, .seed = arguments.seed, .threads = arguments.threads};
  if (arguments.timestamps == "kernel") options.stamps = physics::Stamps::kernel;
  for (const std::string& name : arguments.listen) {
    const std::optional<NodeId> node = show::find_node(show, name);
    if (!node) return fail("--listen {}: no such device; {}", name, show::suggestion(name, show::names_of(show.nodes)));
    if (show.nodes[*node].outputs == 0) return fail("--listen {}: it has no outputs; name a device that has", name);
    options.listen.push_back(*node);
  }
  for (const std::string& name : arguments.pcap) {
    const std::optional<LinkId> link = show::find_link(show, name);
    if (!link) return fail("--pcap {}: no such link; {}", name, show::suggestion(name, show::names_of(show.links)));
    options.pcap.push_back(*link);
  }
  return options;
}

Result<worlds::RunOutcome> play(const Arguments& arguments, const show::Show& show, const show::Scenario& scenario,
                                worlds::RunOptions options) {
  if (!arguments.sim) warn_if_machine_is_too_small(show);
  ProgressLine line(show, scenario.duration);
  options.on_progress = [&line](const worlds::Progress& progress) { return line.update(progress); };
  return arguments.sim ? worlds::simulate(show, scenario, options) : worlds::run_rig(show, scenario, options);
}

Result<Exit> rehearse(const Arguments& arguments) {
  show::LoadOptions overrides;
  if (arguments.latency_ms) overrides.latency = from_seconds(*arguments.latency_ms / 1000);
  const Result<show::Show> show = show::load_show(arguments.show, overrides);
  if (!show) return tl::unexpected(show.error());
  const Result<show::Scenario> scenario = show::load_scenario(arguments.scenario, *show);
  if (!scenario) return tl::unexpected(scenario.error());
  const Result<worlds::RunOptions> options = run_options(arguments, *show);
  if (!options) return tl::unexpected(options.error());
  const Result<FolderClaim> claim = claim_run_folder(options->out);
  if (!claim) return tl::unexpected(claim.error());

  const Result<worlds::RunOutcome> outcome = play(arguments, *show, *scenario, *options);
  if (!outcome) return tl::unexpected(outcome.error());
  const Result<Exit> verdict = judge({options->out});
  if (!verdict || outcome->duration >= scenario->duration) return verdict;

  fmt::print(stderr, "corvane: stopped after {:.1f} s of {:.1f} s, so the rest of the scenario is not shown\n",
             seconds(outcome->duration), seconds(scenario->duration));
  return Exit::interrupted;
}

}  // namespace

Action declare_rehearse(CLI::App& options) {
  const auto arguments = std::make_shared<Arguments>();
  options.add_option("SHOW", arguments->show, "The show's file")->required();
  options.add_option("SCENARIO", arguments->scenario, "The scenario's file")->required();
  options.add_option("--out", arguments->out, "Where the evidence and the reports go; replaces an older run there")
      ->type_name("DIR")
      ->required();
  CLI::Option* sim = options.add_flag("--sim", arguments->sim, "In virtual time and one process, instead of the rig");
  options.add_option("--seed", arguments->seed, "Decides every crystal's error and every random fault")
      ->capture_default_str();
  options.add_option("--latency-ms", arguments->latency_ms, "From capture to playout, instead of the show's")
      ->check(CLI::Range(0.0, 60'000.0));
  options
      .add_option("--timestamps", arguments->timestamps, "Modelled PTP hardware, or the kernel's stamps of datagrams")
      ->check(CLI::IsMember({"phy", "kernel"}))
      ->capture_default_str();
  options.add_option("--listen", arguments->listen, "Keep what this device puts out, in DIR/listen")
      ->type_name("DEVICE")
      ->allow_extra_args(false);
  options.add_option("--pcap", arguments->pcap, "Keep this link's frames, in DIR/pcap")
      ->type_name("LINK")
      ->allow_extra_args(false);
  options.add_option("--threads", arguments->threads, "For the sim, which otherwise chooses; no result depends on it")
      ->check(CLI::Range(1, 64))
      ->needs(sim);
  return [arguments] { return rehearse(*arguments); };
}

}  // namespace corvane::cli
