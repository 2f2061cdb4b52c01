// Lets a busy node that has fallen behind leave its core for an idle one, until it has caught up.
#pragma once

#include <optional>

#include "evidence/true_time.hpp"
#include "rig/core_assignment.hpp"

namespace corvane::rig {

/// No seating plan can know which core the host will slow down (journal/rig-full-size.md). The kernel moves a waiting
/// real-time task to an idle core at once if it may, but that is too costly to allow all the time.
class Roaming {
 public:
  /// A node with fewer packets a second than this clears any backlog in one turn.
  static constexpr double kFewestPackets = 30'000;

  static constexpr Duration kBehind = 5ms;
  static constexpr Duration kPunctualFor = 100ms;

  explicit Roaming(const Seat& seat) : seat_(seat) {}

  /// Moves the calling thread.
  void note_turn(TrueTime due, TrueTime began) {
    if (seat_.refuge.empty()) return;
    if (began - due > kBehind) {
      if (!home_at_) os::keep_to(seat_.refuge);
      home_at_ = began + kPunctualFor;
    } else if (home_at_ && began >= *home_at_) {
      os::keep_to(seat_.cores);
      home_at_.reset();
    }
  }

 private:
  const Seat& seat_;
  std::optional<TrueTime> home_at_;
};

}  // namespace corvane::rig
