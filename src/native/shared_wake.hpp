// Lets a device's control thread share the timer interrupt that wakes the lanes of its core.
#pragma once

#include "evidence/true_time.hpp"

namespace corvane::native {

/// The end of a sleep from `now`, put off by under a millisecond to the grid on which a lane woke at `lane_woke`. A
/// short sleep is left as it is. See journal/cheap-turns.md.
constexpr TrueTime with_lane(TrueTime until, TrueTime now, TrueTime lane_woke) {
  constexpr Duration kShortest = 5ms;
  constexpr Duration kGridLasts = 200ms;
  if (until < now + kShortest || until > lane_woke + kGridLasts) return until;
  return lane_woke + std::chrono::ceil<std::chrono::milliseconds>(until - lane_woke);
}

}  // namespace corvane::native
