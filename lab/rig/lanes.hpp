// A node's two threads in a chain. Either takes the next turn, so a node that is between turns depends on no one core.
#pragma once

#include <pthread.h>
#include <unistd.h>

#include <functional>
#include <optional>

#include "rig/core_assignment.hpp"
#include "rig/rig_clock.hpp"
#include "rig/wake_table.hpp"

namespace corvane::rig {

/// A turn whose thread the kernel has preempted is moved to the other lane's core. A turn on a virtual core that the
/// hypervisor has stopped cannot be moved, and waits (journal/wake-chain.md).
class Lanes {
 public:
  /// The arguments of Sleeper::end_turn().
  struct Pause {
    TrueTime timer;
    TrueTime rests_until;
  };

  /// Is told when the turn was wanted, and returns nothing once the run is over. Calls never overlap.
  using Turn = std::function<std::optional<Pause>(TrueTime wanted)>;

  /// Starts the second lane, which sleeps until run(). The calling thread is the first. `seat` outlives the lanes.
  Lanes(const WakeTable& table, Sleeper& own, const Seat& seat, RigClock clock);

  /// To be called once. Returns when the run is over and the second lane has ended.
  void run(Turn turn, const Forecast& forecast);

 private:
  void start_second();
  void take_turns(Lane lane);
  void take_turn(Lane lane, TrueTime wanted);

  /// Brings `lane` to the caller's core, unless it is running.
  void rescue(Lane lane);

  WakeTable table_;
  Sleeper& own_;
  const Seat& seat_;
  os::Core home_;
  RigClock clock_;
  Turn turn_;
  std::atomic<const Forecast*> forecast_;
  std::atomic<bool> over_;
  int first_thread_ = gettid();
  pthread_t first_ = pthread_self();
  pthread_t second_{};
};

}  // namespace corvane::rig
