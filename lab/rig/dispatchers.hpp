// A thread of the launcher on each core, which waits while no node runs there, and wakes whichever is due.
#pragma once

#include <atomic>
#include <thread>
#include <vector>

#include "rig/rig_clock.hpp"
#include "rig/wake_table.hpp"

namespace corvane::rig {

/// An idle dispatcher also wakes, on its own core, the second lanes of the overdue nodes of any core that is busy or
/// stalled (journal/wake-chain.md).
class Dispatchers {
 public:
  /// No node that is in `table` has a turn without the dispatchers, not even its last.
  Dispatchers(const WakeTable& table, std::span<const os::Core> cores, RigClock clock);

 private:
  struct alignas(64) Post {
    std::atomic<TrueTime> idle_until;  ///< when its dispatcher last had nothing to do, or will wake from its nap
    os::Core core = 0;
    std::span<Sleeper> sleepers;
  };

  void dispatch(const std::stop_token& stop, Post& post, RigClock clock);

  /// Wakes one overdue node of another core on `core`. False if there is none.
  bool help(os::Core core, const RigClock& clock) const;

  WakeTable table_;
  std::vector<Post> posts_;
  std::vector<std::jthread> threads_;
};

}  // namespace corvane::rig
