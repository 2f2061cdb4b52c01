#include "netns/run_native.hpp"

#include <fmt/ranges.h>

#include <set>

#include "netns/collector.hpp"
#include "rig/stall_watch.hpp"
#include "rig/usage.hpp"
#include "show/latency.hpp"
#include "sim/foreign_disks.hpp"

namespace corvane::netns {
namespace {

constexpr Duration kRound = 10ms;
constexpr Duration kBetweenProgress = 250ms;

/// For writing the show files and the manifest, which depend on when the run begins.
constexpr Duration kTimeToPrepare = 300ms;

/// Reading a process's memory is slow, so it is put off when the scenario is about to need this thread.
constexpr Duration kTimeToWeigh = 100ms;

constexpr std::size_t kTapFrames = 32'768;

/// The scenario's word for an event that needs modelled hardware: a crystal, a card's stamps or a GNSS receiver.
std::optional<std::string_view> unsupported(const show::Event& event) {
  const auto* on_node = std::get_if<show::NodeEvent>(&event.action);
  if (!on_node) return std::nullopt;
  if (std::holds_alternative<show::Heat>(on_node->fault)) return "heat";
  if (std::holds_alternative<show::BadStamps>(on_node->fault)) return "bad-stamps";
  const auto* reference = std::get_if<show::ReferenceFault>(&on_node->fault);
  if (!reference) return std::nullopt;
  return reference->lost ? "reference-lost" : reference->ppm != 0 ? "reference-drift" : "reference-jump";
}

std::vector<std::string> list_unsupported(const show::Scenario& scenario) {
  std::vector<std::string> list;
  for (const show::Event& event : scenario.events) {
    if (const auto word = unsupported(event)) list.push_back(fmt::format("{} at {:g} s", *word, seconds(event.at)));
  }
  return list;
}

/// The show as a crew would describe this network: the switches as they are, and whatever address each node has.
void describe_network(show::Show& show, timing::SwitchKind switches, std::optional<ShowTime> start) {
  show.any_address = true;
  show.rehearsal_latency.reset();
  show.start = start.value_or(show.start);
  if (switches == timing::SwitchKind::boundary && show.timing.election != timing::ElectionKind::stock) {
    show.timing.election = timing::ElectionKind::stock;
    show.timing.log_announce_interval = -2;  // as in ST 2059-2
  }
  for (show::Node& node : show.nodes) {
    if (node.role == show::Role::network_switch) node.ptp = switches;
    // Installed nodes know of no rehearsal, so their files must have the loosened latencies.
    node.own_latency.value = show::own_latency_of(show, node);
  }
  for (show::Stream& stream : show.streams) {
    if (!stream.wav.empty()) stream.wav = std::filesystem::absolute(stream.wav);
  }
}

Result<std::optional<FrameSocket>> open_tap(const NativePlant::Parts& parts) {
  std::vector<int> jacks;
  for (const LinkId link : parts.options.pcap) {
    jacks.push_back(parts.network.jack_of(parts.show.links[link].upper));
    jacks.push_back(parts.network.jack_of(parts.show.links[link].lower));
  }
  std::optional<FrameSocket> tap;
  if (jacks.empty()) return tap;
  const auto open = [&] {
    return FrameSocket::open_tap(jacks, kTapFrames).map([&](FrameSocket&& opened) { tap = std::move(opened); });
  };
  return parts.network.cables().enter(open).map([&] { return std::move(tap); });
}

/// Until the scenario ends or on_progress says so.
void conduct(const NativePlant::Parts& parts, NativePlant& plant, worlds::Conductor& conductor,
             rig::LatestStatus& board, rig::MemoryGauge& memory) {
  const TrueTime end = TrueTime{} + parts.scenario.duration;
  const std::size_t nodes = parts.show.nodes.size();
  TrueTime progress_due;
  std::size_t weighed = 0;
  for (TrueTime now = parts.clock.now(); now < end; now = parts.clock.now()) {
    for (const auto& [node, status] : board.take_clock_news()) conductor.observe(node, status);
    const TrueTime due = conductor.advance(now);
    plant.settle(now);
    if (now >= progress_due) {
      progress_due = now + kBetweenProgress;
      if (parts.options.on_progress && !parts.options.on_progress(conductor.progress(now))) return;
      if (due - now > kTimeToWeigh) {
        const auto slot = static_cast<NodeId>(weighed++ % (nodes + 1));
        memory.read(slot, slot < nodes ? plant.process_of(slot) : getpid());
      }
    }
    std::this_thread::sleep_for(std::min({due, end, now + kRound}) - parts.clock.now());
  }
}

std::vector<std::string> overload_warnings(const worlds::RunOutcome& measured) {
  std::vector<std::string> warnings;
  if (const std::uint64_t lost = measured.datagrams_lost.value_or(0); lost > 0) {
    warnings.push_back(fmt::format("overloaded: {} frames on faulty links were lost by no fault", lost));
  }
  if (!measured.late_changes.empty()) {
    const auto length = [](const auto& change) { return change.second - change.first; };
    const auto slowest = std::ranges::max(measured.late_changes, {}, length);
    warnings.push_back(
        fmt::format("the kernel was slow to change a carrier or a filter: {:.0f} ms at worst, at {:.1f} s",
                    1000 * seconds(length(slowest)), seconds(slowest.first)));
  }
  return warnings;
}

Result<worlds::RunOutcome> play(const NativePlant::Parts& parts, worlds::Recorder& recorder,
                                worlds::Intercom* intercom) {
  const Result<std::unique_ptr<NativePlant>> prepared = NativePlant::prepare(parts);
  if (!prepared) return tl::unexpected(prepared.error());
  NativePlant& plant = **prepared;
  Result<std::optional<FrameSocket>> tap = open_tap(parts);
  if (!tap) return tl::unexpected(tap.error());
  rig::LatestStatus board(parts.show.nodes.size());
  Collector collector(parts, plant, recorder, board, std::move(*tap));
  worlds::Conductor conductor(parts.show, parts.scenario, parts.options.seed, plant, recorder.conductor(), intercom);
  rig::MemoryGauge memory(parts.show.nodes.size() + 1);
  const rig::StallWatch stalls(os::allowed_cores(), rig::RigClock(rig::host_now()));

  while (parts.clock.now() < TrueTime{}) std::this_thread::sleep_for(TrueTime{} - parts.clock.now());
  conduct(parts, plant, conductor, board, memory);
  const TrueTime ended = parts.clock.now();
  worlds::RunOutcome measured{.duration = ended - TrueTime{},
                              .began_unix = std::chrono::system_clock::now().time_since_epoch() - (ended - TrueTime{}),
                              .processes = plant.processes(),
                              .memory_mib = memory.peak_mib(),
                              .host_stall = stalls.worst(),
                              .datagrams_lost = parts.faults.take_losses()};
  conductor.finish(ended);
  plant.finish();

  measured.cores = seconds(rig::cpu_time_used()) / seconds(measured.duration);
  measured.failures = collector.finish();
  std::ranges::copy(plant.failures(), std::back_inserter(measured.failures));
  measured.late_changes = plant.late_changes();
  measured.warnings = overload_warnings(measured);
  return measured;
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
  const bool foreign = std::ranges::any_of(scenario.events, show::mounts_foreign_disk);
  const std::vector<Blob> disks =
      foreign ? worlds::sim::disks_of_another_show(show, options.seed) : std::vector<Blob>{};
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
  Result<worlds::RunOutcome> measured =
      play({show, scenario, options, crew.controllers, disks, *network, **faults, clock}, **recorder, crew.intercom);
  if (!measured) return measured;
  if (!skipped.empty()) {
    measured->warnings.push_back(fmt::format("skipped, for want of modelled hardware: {}", fmt::join(skipped, ", ")));
  }
  measured->wall = native::machine_now() - began;
  return (*recorder)->finish(*measured).map([&] { return *measured; });
}

}  // namespace corvane::netns
