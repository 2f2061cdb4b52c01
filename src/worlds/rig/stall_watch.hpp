// Measures how long the host keeps a core from us: a sleeper on each, that does nothing but note how late it wakes.
#pragma once

#include <atomic>
#include <span>
#include <thread>
#include <vector>

#include "base/time.hpp"
#include "worlds/rig/rig_clock.hpp"
#include "worlds/rig/scheduling.hpp"

namespace corvane::rig {

class StallWatch {
 public:
  StallWatch(std::span<const Core> cores, RigClock clock);

  Duration worst() const { return worst_.load(); }

 private:
  void watch(const std::stop_token& stop, Core core, RigClock clock);

  std::atomic<Duration> worst_{};
  std::vector<std::jthread> watchers_;
};

}  // namespace corvane::rig
