// Measures how long the host keeps a core from us: a sleeper on each, that does nothing but note how late it wakes.
#pragma once

#include <atomic>
#include <map>
#include <span>
#include <thread>
#include <vector>

#include "base/time.hpp"
#include "os/scheduling.hpp"
#include "rig/rig_clock.hpp"
#include "rig/usage.hpp"

namespace corvane::rig {

class StallWatch {
 public:
  StallWatch(std::span<const os::Core> cores, RigClock clock, Duration interval = 1ms);

  Duration worst() const { return worst_.load(); }

  /// Since the watch began, over all the machine's cores.
  Duration withheld() const { return time_withheld() - withheld_before_; }

  /// When the watcher of `core` is next due. It lies in the past while that core is stalled. Never, if it has none.
  TrueTime next_wake_on(os::Core core) const {
    const auto post = posts_.find(core);
    return post == posts_.end() ? TrueTime::never() : post->second.due.load(std::memory_order_relaxed);
  }

 private:
  struct alignas(64) Post {
    std::atomic<TrueTime> due = TrueTime::never();
  };

  void watch(const std::stop_token& stop, os::Core core, RigClock clock);

  Duration interval_;
  Duration withheld_before_ = time_withheld();
  std::atomic<Duration> worst_{};
  std::map<os::Core, Post> posts_;
  std::vector<std::jthread> watchers_;
};

}  // namespace corvane::rig
