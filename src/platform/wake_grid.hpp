// The instants at which all the devices of one machine wake together, where the plant is on trunks and the latency is
// long. See journal/fewer-wakes.md.
#pragma once

#include "base/time.hpp"

namespace corvane::platform {

/// A twelfth of the latency at most, and short enough for a lane's sweeps. Each divides the next. Zero for no grid.
constexpr Duration wake_interval_for(Duration latency) {
  for (const Duration interval : {8ms, 4ms, 2ms}) {
    if (latency >= 12 * interval) return interval;
  }
  return {};
}

/// A timer may end so much early, and the instant that it was set for must not then bring a second turn.
inline constexpr Duration kEarlyWake = 50us;

struct WakeGrid {
  Duration interval{};  ///< zero if there is no grid, and the methods must not be called
  LocalTime origin;     ///< any of its instants

  bool exists() const { return interval > 0ns; }

  LocalTime last_until(LocalTime time) const { return time - ((time - origin) % interval + interval) % interval; }
  LocalTime first_from(LocalTime time) const { return last_until(time + interval - 1ns); }
};

}  // namespace corvane::platform
