#include "rig/fleet/fleet.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <cmath>

#include "base/log.hpp"
#include "evidence/layout.hpp"
#include "show/latency.hpp"

namespace corvane::fleet {
namespace {

constexpr Duration kPoll = 20ms;
constexpr Duration kBetweenReminders = 10s;
constexpr Duration kBetweenSyncs = 500ms;

/// The gateway stands between many cables' two ends, so it turns no more often than it must.
constexpr Duration kShortestTick = 250us;

/// A node can then wait its turn. Pinned and in real time, it would hold up the tunnel when a host is short of cores.
constexpr Duration kLatencyToSpare = 200ms;

}  // namespace

// Real-time nodes would starve a tunnel or a driver that runs at ordinary priority.
rig::CoreAssignment seat_machine(const show::Show& show, const MachineSlot& slot, std::span<const os::Core> cores) {
  if (show::latencies(show).shortest >= kLatencyToSpare) {
    rig::CoreAssignment seating = rig::seat_anywhere(show, cores);
    seating.gateway = {seating.backstage, os::Priority::gateway};
    return seating;
  }
  const show::MachineLoad load = machine_loads(show, slot.machines, slot.placement)[slot.here];
  const auto needed = static_cast<std::size_t>(std::ceil(1.5 * (load.cores - load.crossing_cores)));
  const auto wanted = static_cast<std::size_t>(std::ceil(2 * load.crossing_cores));
  const std::size_t kept = std::min(wanted, cores.size() - std::min(needed, cores.size()));

  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    if (slot.holds(node)) nodes.push_back(node);
  }
  rig::CoreAssignment seating = rig::seat_together(show, nodes, cores.subspan(std::min(kept, cores.size() - 1)));
  seating.backstage.assign(cores.begin(), cores.end());
  seating.gateway = {{cores.begin(), cores.begin() + std::max<std::ptrdiff_t>(1, std::ptrdiff_t(kept))},
                     os::Priority::gateway};
  return seating;
}

Result<std::unique_ptr<Fleet>> Fleet::join(const show::Show& show, const worlds::RunOptions& options,
                                           const rig::Settings& settings, const rig::CoreAssignment& seating,
                                           TunnelSocket socket, rig::ProcessPlant& plant) {
  const MachineSlot& slot = *settings.machine_slot;
  std::unique_ptr<Fleet> fleet(new Fleet(slot, options.out));
  // Touching the rings can take a second, which the countdown cannot spare. Only kernel stamps must wait for the epoch.
  const auto ready = std::make_shared<std::unique_ptr<rig::Cables>>();
  if (options.stamps != physics::Stamps::kernel) *ready = plant.plug_in_gateway(std::nullopt);
  const auto plug_in = [&plant, ready](rig::HostTime epoch) {
    if (*ready) return std::move(*ready);
    return plant.plug_in_gateway(rig::HostClocks::of(rig::RigClock(epoch, &plant.correction())));
  };
  fleet->gateway_.emplace(show, slot, std::move(socket), plug_in, plant.correction(), seating.gateway,
                          std::max(settings.switch_tick_of(show), kShortestTick));
  const Result<rig::HostTime> epoch = fleet->await_epoch(options);
  if (!epoch) return tl::unexpected(epoch.error());
  plant.count_from(*epoch);

  const rig::RigClock clock = plant.clock();
  evidence::MachineLog& log = fleet->identity_ = {.machine = slot.here, .placement = slot.placement};
  for (const show::Machine& machine : slot.machines.list) log.machines.push_back(machine.name);
  log.joined = std::max(clock.now(), TrueTime{});
  log.began_unix = std::chrono::system_clock::now().time_since_epoch() - (clock.now() - TrueTime{});
  if (const Result<> saved = fleet->save_log(); !saved) return tl::unexpected(saved.error());
  if (!options.out.empty()) fleet->keeper_ = std::jthread(std::bind_front(&Fleet::keep_evidence, fleet.get()));
  while (clock.now() < TrueTime{}) clock.sleep_until({});
  return fleet;
}

Result<rig::HostTime> Fleet::await_epoch(const worlds::RunOptions& options) const {
  for (rig::HostTime remind = rig::host_now() + 1s;; rig::sleep_until(rig::host_now() + kPoll)) {
    const Outlook outlook = gateway_->outlook();
    if (outlook.epoch) return *outlook.epoch;
    if (options.on_progress && !options.on_progress({.waiting = true})) {
      return fail("stopped while waiting for {}", absentees(outlook));
    }
    if (rig::host_now() < remind) continue;
    remind = rig::host_now() + kBetweenReminders;
    print_log("corvane: {} is waiting for {}\n", slot_.machine().name, absentees(outlook));
  }
}

std::string Fleet::absentees(const Outlook& outlook) const {
  std::vector<std::string> names;
  for (MachineId id = 0; id < outlook.notes.size(); ++id) {
    const std::string& name = slot_.machines.list[id].name;
    if (id == slot_.here || (outlook.notes[id] && outlook.notes[id]->fingerprint == slot_.fingerprint)) continue;
    names.push_back(outlook.notes[id] ? name + " (which was given other files or options than this one)" : name);
  }
  if (names.empty()) return "the start";
  return fmt::format("{}{}", fmt::join(names, ", "),
                     outlook.log.junk > 0 ? "; something is sending without the show's key" : "");
}

Result<> Fleet::save_log() const {
  if (out_.empty()) return {};
  const evidence::MachineLog latest = gateway_->outlook().log;
  evidence::MachineLog log = identity_;
  log.run = latest.run;
  log.junk = latest.junk;
  log.paths = latest.paths;
  return save(log, evidence::machine_file(out_));
}

// A machine that loses its power must not take the night's evidence with it. close_log() reports a disk that fails.
void Fleet::keep_evidence(const std::stop_token& stop) const {
  const Descriptor folder(open(out_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  for (rig::HostTime due; !stop.stop_requested(); rig::sleep_until(rig::host_now() + kPoll)) {
    if (rig::host_now() < due) continue;
    due = rig::host_now() + kBetweenSyncs;
    std::ignore = save_log();
    syncfs(folder.number());
  }
}

Result<> Fleet::close_log() {
  keeper_ = {};
  return save_log();
}

}  // namespace corvane::fleet
