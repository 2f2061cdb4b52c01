// Spare cores that stand in for one which the host has taken away.
#pragma once

#include <atomic>
#include <deque>
#include <thread>
#include <vector>

#include "rig/process_plant.hpp"
#include "rig/stall_watch.hpp"

namespace corvane::rig {

/// The kernel cannot tell that a virtual core has stopped, and leaves its processes waiting there, timers and all. So
/// a thread on each spare core watches the others, and calls a silent one's nodes over until it is heard again.
/// A node that was in the middle of its turn cannot be moved, and waits.
class Understudies {
 public:
  /// Everything passed outlives it.
  Understudies(const ProcessPlant& plant, const CoreAssignment& seating, const StallWatch& stalls);

 private:
  /// The nodes of one core.
  struct Part {
    explicit Part(os::Core core) : home(core) {}

    void call_over(os::Core spare);
    void send_home();

    os::Core home;
    std::vector<const Vitals*> nodes;
    std::size_t away = 0;  ///< the first so many
    std::atomic<bool> claimed = false;
  };

  void stand_by(const std::stop_token& stop, os::Core spare, RigClock clock);
  bool is_silent(const Part& part, TrueTime now) const;
  Part* claim_silent_part(TrueTime now);

  const StallWatch& stalls_;
  std::deque<Part> parts_;
  std::vector<std::jthread> threads_;
};

}  // namespace corvane::rig
