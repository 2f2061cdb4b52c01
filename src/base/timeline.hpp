// A steerable clock as a value: the line that turns a node's oscillator into show time.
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

  /// A slew ends by itself, so that a clock which is not steered again in time does not overshoot.
  LocalTime slew_ends = LocalTime::never();
  double final_rate = 0;  ///< from then on

  bool operator==(const Timeline&) const = default;

  constexpr ShowTime show_time(LocalTime local) const {
    if (local > slew_ends) [[unlikely]]
      return after_slew().on_line(local);
    return on_line(local);
  }

  /// The inverse of show_time(), to within a nanosecond.
  constexpr LocalTime local_time(ShowTime show) const {
    const LocalTime local = on_line(show);
    return local > slew_ends ? after_slew().on_line(show) : local;
  }

  /// The same clock, without a step, running at another rate from `now` on.
  constexpr Timeline slewed(LocalTime now, double new_rate) const { return {now, show_time(now), new_rate}; }

 private:
  constexpr Timeline after_slew() const { return {slew_ends, on_line(slew_ends), final_rate}; }

  constexpr ShowTime on_line(LocalTime local) const {
    const Duration elapsed = local - anchor;
    return reading + elapsed + share_of(elapsed, rate);
  }
  constexpr LocalTime on_line(ShowTime show) const {
    const Duration elapsed = show - reading;
    return anchor + elapsed - share_of(elapsed, rate / (1 + rate));
  }
};

}  // namespace corvane
