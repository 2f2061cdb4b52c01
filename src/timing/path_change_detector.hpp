// Watches a round trip move from one level to another, to tell a delay both ways from a delay one way.
//
// A delay one way drags the offset along by half of itself. If the offset keeps to the oscillators' course at every
// step, the delay was even: heat would have had to mirror it, from the same instant to the same instant.
#pragma once

#include <algorithm>
#include <cmath>

#include "timing/limits.hpp"

namespace corvane::timing {

/// All in nanoseconds.
class PathChangeDetector {
 public:
  PathChangeDetector() = default;

  /// From the last exchange that the model learned from, the skew that it was taken to have, and the doubt then.
  PathChangeDetector(double round_trip, double skew, double doubt)
      : from_(round_trip), to_(round_trip), skew_(skew), doubt_(doubt) {}

  struct Step {
    Duration after;  ///< the exchange before
    double round_trip = 0;
    double residual = 0;   ///< from the model, which has coasted
    double deviation = 0;  ///< that noise and wander give the residual
    bool moved = false;    ///< else the round trip has held still
  };

  void note(const Step& step) {
    // On a ramp, a Sync and its answer meet slightly different delays.
    const double tilt = step.moved ? kMostTilt * std::abs(step.round_trip - from_) : 0;
    on_course_ = std::abs(step.residual - skew_) <= kDeviations * step.deviation + tilt;
    misses_ += step.after > kLongestGap ? kMostMisses + 1 : !on_course_;
    moves_ += step.moved;
    to_ = step.round_trip;
    still_ = step.moved ? 1 : still_ + 1;
    mean_ += (step.residual - mean_) / still_;
  }

  /// The mean residual since the round trip last moved.
  double skew() const { return mean_; }
  double doubt() const { return doubt_; }

  /// A round trip that moves by little more than its own noise, `tolerance`, teaches the model a false course.
  bool was_even(double tolerance) const {
    return on_course_ && misses_ <= kMostMisses && std::abs(to_ - from_) >= 3 * tolerance * std::max(moves_ - 1, 1);
  }

 private:
  static constexpr double kDeviations = 4.5;
  static constexpr double kMostTilt = 0.02;
  static constexpr int kMostMisses = 1;  ///< the delay may come between a Sync and its answer
  static constexpr Duration kLongestGap = kLinkTimeout;

  double from_ = 0;
  double to_ = 0;
  double skew_ = 0;
  double doubt_ = 0;
  double mean_ = 0;
  int still_ = 0;
  int moves_ = 0;
  int misses_ = 0;
  bool on_course_ = false;
};

}  // namespace corvane::timing
