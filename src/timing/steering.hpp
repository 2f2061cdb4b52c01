// Brings a clock onto the estimate of show time: set once, and then only slewed.
#pragma once

#include <algorithm>
#include <cmath>
#include <optional>

#include "base/timeline.hpp"
#include "timing/limits.hpp"

namespace corvane::timing {

/// An estimate over a poor path may have a rate that no oscillator has.
inline Timeline with_possible_rate(const Timeline& time, LocalTime now) {
  return std::abs(time.rate) <= kWidestRate ? time : time.slewed(now, std::copysign(kWidestRate, time.rate));
}

class Steering {
 public:
  Steering() = default;

  /// A clock that is set already.
  explicit Steering(const Timeline& timeline) : timeline_(timeline) {}

  /// Sets the clock if it has never been set, and otherwise changes its rate if that is due. True when it did either.
  bool steer(const Timeline& target, LocalTime now) {
    return steer_at(kFastestSlew, with_possible_rate(target, now), now);
  }

  /// The same, at no more than `slew` from the target's rate, which is taken on trust.
  bool steer_at(double slew, const Timeline& target, LocalTime now);

  const std::optional<Timeline>& timeline() const { return timeline_; }

  /// The target takes `rate` at `bend`. So does the clock, and it is then due to be steered again.
  void end_by(LocalTime bend, double rate) {
    if (timeline_->slew_ends > bend) {
      timeline_->slew_ends = bend;
      timeline_->final_rate = rate;
    }
    arrives_at_ = std::min(arrives_at_, bend);
  }

  /// When a slew will have arrived. It ends by itself, and the clock is then due to be steered again.
  LocalTime arrives_at() const { return arrives_at_; }

 private:
  std::optional<Timeline> timeline_;
  LocalTime arrives_at_ = LocalTime::never();
};

}  // namespace corvane::timing
