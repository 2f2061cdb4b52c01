// A thread of the launcher on each core, which spins while no node runs there, and wakes whichever is due.
#pragma once

#include <atomic>
#include <thread>
#include <unordered_map>
#include <vector>

#include "rig/process_plant.hpp"
#include "rig/wake_table.hpp"

namespace corvane::rig {

/// A sleeping node has no timer to tie it to a core. So an idle dispatcher also takes the overdue nodes of any core
/// that is busy or stalled, and their own takes them back when it next finds them due (journal/wake-chain.md).
class Dispatchers {
 public:
  /// `plant` outlives it. No node that is in its WakeTable has a turn without it, not even its last.
  Dispatchers(const ProcessPlant& plant, std::span<const os::Core> cores);

 private:
  struct alignas(64) Post {
    std::atomic<TrueTime> idle_at;  ///< when its dispatcher last had nothing to do
    os::Core core = 0;
    std::span<Sleeper> sleepers;
  };

  void dispatch(const std::stop_token& stop, Post& post, RigClock clock);

  /// Wakes the first of `sleepers` that was wanted by then, on `core`. False if there is none.
  bool wake_one(std::span<Sleeper> sleepers, TrueTime wanted_by, os::Core core, const RigClock& clock) const;

  std::unordered_map<const Sleeper*, const Vitals*> vitals_;
  std::vector<Post> posts_;
  std::vector<std::jthread> threads_;
};

}  // namespace corvane::rig
