// A steerable clock as a value: the straight line that turns a node's oscillator into show time.
#pragma once

#include "base/time.hpp"

namespace corvane {

/// To the nearest nanosecond.
constexpr Duration share_of(Duration span, double share) {
  const double exact = static_cast<double>(span.count()) * share;
  return Duration{static_cast<std::int64_t>(exact + (exact < 0 ? -0.5 : 0.5))};
}

struct Timeline {
  LocalTime anchor;
  ShowTime reading;  ///< at the anchor
  double rate = 0;   ///< show time gained for each unit of local time, less one: +1e-6 runs 1 ppm faster

  bool operator==(const Timeline&) const = default;

  constexpr ShowTime show_time(LocalTime local) const {
    const Duration elapsed = local - anchor;
    return reading + elapsed + share_of(elapsed, rate);
  }

  /// The inverse of show_time(), to within a nanosecond.
  constexpr LocalTime local_time(ShowTime show) const {
    const Duration elapsed = show - reading;
    return anchor + elapsed - share_of(elapsed, rate / (1 + rate));
  }

  /// The same clock, without a step, running at another rate from `now` on.
  constexpr Timeline slewed(LocalTime now, double new_rate) const { return {now, show_time(now), new_rate}; }
};

}  // namespace corvane
