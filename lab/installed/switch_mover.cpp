#include "installed/switch_mover.hpp"

#include "installed/switch_groups.hpp"

namespace corvane::installed {
namespace {

constexpr Duration kBetweenLooks = 500us;

/// Even an idle switch takes a turn every 2 ms.
constexpr Duration kPatience = 2500us;

/// Longer than most stalls. If the core is still away, the switch is moved again.
constexpr Duration kStay = 40ms;

/// A switch that has been still for this long is frozen, and no core would help it.
constexpr Duration kFrozen = kStay / 2;

/// Of cores. The first may prove to be frozen, or only busy, just as another stalls. The spare has no room for more.
constexpr std::size_t kMostAway = 2;

}  // namespace

SwitchMover::SwitchMover(const NativePlant& plant) : plant_(plant) {
  const CorePlan& plan = plant.parts().cores;
  if (!plan.spare) return;
  for (const NodeId node : all_switches(plant.parts().show)) switches_.emplace(plan.places[node].cores.front(), node);
  thread_ = std::jthread(std::bind_front(&SwitchMover::run, this));
}

void SwitchMover::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "mover");
  os::set_priority(os::Priority::usher);
  for (TrueTime looked = native::machine_now(); !stop.stop_requested(); std::this_thread::sleep_for(kBetweenLooks)) {
    const TrueTime now = native::machine_now();
    std::erase_if(away_until_, [&](const auto& away) {
      if (now >= away.second) move(away.first, away.first);
      return now >= away.second;
    });
    // After a pause of the whole machine, every switch is late and none is stalled.
    if (now - std::exchange(looked, now) > kPatience) continue;
    const std::optional<os::Core> home = find_stalled_core(now);
    if (!home || away_until_.size() >= kMostAway) continue;
    move(*home, *plant_.parts().cores.spare);
    away_until_[*home] = now + kStay;
  }
}

std::optional<os::Core> SwitchMover::find_stalled_core(TrueTime now) const {
  for (const auto& [core, node] : switches_) {
    const ProbeChannel::Header& header = plant_.channel(node).header();
    const Duration still = now - header.switch_turned.load(std::memory_order_relaxed);
    if (header.process != 0 && still > kPatience && still < kFrozen && !away_until_.contains(core)) return core;
  }
  return std::nullopt;
}

// A sleeper's timer stays on its old core, so it is woken too.
void SwitchMover::move(os::Core home, os::Core to) const {
  for (auto [each, end] = switches_.equal_range(home); each != end; ++each) {
    const ProbeChannel::Header& header = plant_.channel(each->second).header();
    const int process = header.process;
    if (process != 0 && header.switch_turned.load() != TrueTime{} && os::keep_to({&to, 1}, process)) os::rouse(process);
  }
}

}  // namespace corvane::installed
