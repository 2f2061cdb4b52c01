#include "rig/dispatchers.hpp"

#include <algorithm>

namespace corvane::rig {
namespace {

/// For a node that is due, before its second lane is woken. A turn on another core finds nothing in the cache.
constexpr Duration kPatience = 300us;

/// The kernel counts about 25 µs of each nap as real time, so much shorter ones get a core throttled.
constexpr Duration kShortestNap = 70us;
constexpr Duration kLongestNap = 130us;

bool wake_second_lane(Sleeper& sleeper, os::Core core, const RigClock& clock) {
  const int thread = sleeper.second_thread;
  const TrueTime now = clock.now();
  const bool is_here = sleeper.second_core == core;
  // If the lane's core stalled just as it woke, the move waits for that core. No other dispatcher must join that wait.
  if (thread == 0 || !sleeper.claim(Lane::second, now, is_here ? now + Sleeper::kClaimLasts : TrueTime::never())) {
    return false;
  }
  if (!is_here) {
    os::keep_to({&core, 1}, thread);
    sleeper.second_core = core;
    sleeper.shorten_claim(Lane::second, clock.now() + Sleeper::kClaimLasts);
  }
  return sleeper.wake(Lane::second);
}

}  // namespace

Dispatchers::Dispatchers(const WakeTable& table, std::span<const os::Core> cores, RigClock clock)
    : table_(table), posts_(cores.size()) {
  for (std::size_t i = 0; i < cores.size(); ++i) {
    posts_[i].core = cores[i];
    posts_[i].sleepers = table.at_home_on(cores[i]);
  }
  for (Post& post : posts_) {
    threads_.emplace_back([this, &post, clock](const std::stop_token& stop) { dispatch(stop, post, clock); });
  }
}

void Dispatchers::dispatch(const std::stop_token& stop, Post& post, RigClock clock) {
  os::set_priority(os::Priority::conductor);
  os::keep_to({&post.core, 1});
  os::wake_promptly();
  while (!stop.stop_requested()) {
    const TrueTime now = clock.now();
    if (table_.wake_next(post.core, now)) continue;
    post.idle_until.store(now, std::memory_order_relaxed);
    if (help(post.core, clock)) continue;
    TrueTime next = TrueTime::never();
    for (const Sleeper& sleeper : post.sleepers) {
      if (!sleeper.is_claimed(Lane::first, now)) next = std::min(next, sleeper.wanted());
    }
    const TrueTime until = std::clamp(next, now + kShortestNap, now + kLongestNap);
    post.idle_until.store(until, std::memory_order_relaxed);
    clock.sleep_until(until);
  }
}

// The core that a second lane is on has the first chance, since it need not move the lane.
bool Dispatchers::help(os::Core core, const RigClock& clock) const {
  const TrueTime overdue = clock.now() - kPatience;
  const auto wake = [&](Sleeper& sleeper) {
    return sleeper.wanted() <= (sleeper.second_core == core ? overdue : overdue - kPatience / 2) &&
           wake_second_lane(sleeper, core, clock);
  };
  return std::ranges::any_of(posts_, [&](const Post& other) {
    return other.core != core && other.idle_until.load(std::memory_order_relaxed) < overdue &&
           std::ranges::any_of(other.sleepers, wake);
  });
}

}  // namespace corvane::rig
