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

/// The grid counts from the zero of the machine's raw clock, which all its processes share.
constexpr TrueTime last_wake_until(TrueTime time, Duration interval) { return time - (time - TrueTime{}) % interval; }

/// The end of a sleep from `now`, put off to the machine's platform::WakeGrid. A short sleep is left as it is.
constexpr TrueTime on_wake_grid(TrueTime until, TrueTime now, Duration interval) {
  return until < now + 2 * interval ? until : last_wake_until(until + interval - 1ns, interval);
}

}  // namespace corvane::native
