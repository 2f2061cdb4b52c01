#include "rig/dispatchers.hpp"

#include <algorithm>

namespace corvane::rig {
namespace {

/// For a node that is due, before another core takes it. A move costs it its cache, and so does the move back.
constexpr Duration kPatience = 500us;

/// Between looks at the other cores, each of which takes a cache line from them.
constexpr Duration kBetweenLooks = 25us;

/// Nodes boot at ordinary priority, on every core, so meanwhile a dispatcher naps instead of spinning.
constexpr Duration kBoot = 1200ms;
constexpr Duration kNapDuringBoot = 250us;

}  // namespace

Dispatchers::Dispatchers(const ProcessPlant& plant, std::span<const os::Core> cores) : posts_(cores.size()) {
  const WakeTable table = plant.wake_table();
  for (const NodeId node : plant.nodes()) vitals_[table.find(node)] = &plant.umbilical(node).vitals();
  for (std::size_t i = 0; i < cores.size(); ++i) {
    posts_[i].core = cores[i];
    posts_[i].sleepers = table.at_home_on(cores[i]);
  }
  for (Post& post : posts_) {
    threads_.emplace_back(
        [this, &post, clock = plant.clock()](const std::stop_token& stop) { dispatch(stop, post, clock); });
  }
}

void Dispatchers::dispatch(const std::stop_token& stop, Post& post, RigClock clock) {
  os::keep_to({&post.core, 1});
  os::wake_promptly();
  os::set_priority(os::Priority::conductor);
  bool spins = false;
  for (TrueTime next_look; !stop.stop_requested();) {
    const TrueTime now = clock.now();
    if (wake_one(post.sleepers, now, post.core, clock) || now < next_look) continue;
    post.idle_at.store(now, std::memory_order_relaxed);
    const TrueTime overdue = now - kPatience;
    const bool helped = std::ranges::any_of(posts_, [&](const Post& other) {
      return other.idle_at.load(std::memory_order_relaxed) < overdue &&
             wake_one(other.sleepers, overdue, post.core, clock);
    });
    if (helped) continue;
    // Most kernels stop a core's real-time threads for 50 ms once they have run for 950.
    if (!spins && now > TrueTime{} + kBoot) spins = os::set_priority(os::Priority::ordinary);
    if (spins) {
      next_look = now + kBetweenLooks;
    } else {
      clock.sleep_until(next_tick(now, kNapDuringBoot));
    }
  }
}

bool Dispatchers::wake_one(std::span<Sleeper> sleepers, TrueTime wanted_by, os::Core core,
                           const RigClock& clock) const {
  return std::ranges::any_of(sleepers, [&](Sleeper& sleeper) {
    if (sleeper.wanted() > wanted_by) return false;
    const TrueTime now = clock.now();
    if (sleeper.core() == core) return sleeper.claim(now, now + Sleeper::kClaimLasts) && sleeper.wake();
    // If its core stalled just as it woke, moving it waits for that core. No second dispatcher must join in that wait.
    const int process = vitals_.at(&sleeper)->process;
    if (process == 0 || !sleeper.claim(now, TrueTime::never())) return false;
    os::keep_to({&core, 1}, process);
    sleeper.shorten_claim(clock.now() + Sleeper::kClaimLasts);
    return sleeper.wake();
  });
}

}  // namespace corvane::rig
