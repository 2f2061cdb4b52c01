#include "rig/stall_watch.hpp"

namespace corvane::rig {

StallWatch::StallWatch(std::span<const os::Core> cores, RigClock clock, Duration interval) : interval_(interval) {
  for (const os::Core core : cores) posts_.try_emplace(core);
  for (const os::Core core : cores) {
    watchers_.emplace_back([this, core, clock](const std::stop_token& stop) { watch(stop, core, clock); });
  }
}

void StallWatch::watch(const std::stop_token& stop, os::Core core, RigClock clock) {
  if (os::keep_to({&core, 1})) os::set_priority(os::Priority::watcher);
  os::wake_promptly();
  Post& post = posts_.at(core);
  for (TrueTime now = clock.now(); !stop.stop_requested();) {
    const TrueTime due = next_tick(now, interval_);
    post.due.store(due, std::memory_order_relaxed);
    clock.sleep_until(due);
    now = clock.now();
    for (Duration known = worst(); now - due > known && !worst_.compare_exchange_weak(known, now - due);) {
    }
  }
}

}  // namespace corvane::rig
