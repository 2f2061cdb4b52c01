// Finds how fast a sound card's frames must be paced to keep step with the machine's crystal, and with show time.
#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "evidence/true_time.hpp"

namespace corvane::native {

/// A period is only ever noticed late, so the earliest of several says where a card is. Times are in seconds.
class EarliestLag {
 public:
  /// A window also lasts for the `fewest` periods.
  void add(double lag, double span, int fewest = 1) {
    least_ = watched_ == 0 ? lag : std::min(least_, lag);
    watched_ += span;
    if (watched_ < std::max(kWindow, fewest * span)) return;
    watched_ = 0;
    last_ = least_;
  }

  /// Of the last whole window.
  double last() const { return last_; }

 private:
  static constexpr double kWindow = 0.2;

  double least_ = 0;
  double watched_ = 0;
  double last_ = 0;
};

/// A critically damped phase-locked loop. It steers by the earliest periods, smoothed, so that a busy machine does not
/// bend the pitch.
class DriftLoop {
 public:
  /// The card's next frame is taken to be at `now`. What is known of its rate is kept.
  void restart(TrueTime now) {
    origin_ = now;
    position_ = 0;
    shift(0);
  }

  /// The card's rate may be new.
  void hurry() { age_ = 0; }

  /// The card has slipped by so many seconds. To take that for drift would keep it samples out for half a minute.
  void shift(double lag) {
    position_ += lag;
    earliest_ = {};
    smoothed_ = 0;
  }

  /// Of the card's next frame behind `now`, in seconds.
  double lag(TrueTime now) const { return seconds(now - origin_) - position_; }

  /// For a period that begins at `now` and by the card lasts `span` seconds: how much of the crystal's time passes in
  /// each of those.
  double pace(TrueTime now, double span) {
    const double bandwidth = std::max(kQuick / (1 + age_ / 2), kCalm);
    earliest_.add(lag(now), span, bandwidth > kCalm ? 1 : kFewestWhenCalm);
    smoothed_ += (earliest_.last() - smoothed_) * std::min(8 * bandwidth * span, 1.0);
    const double wanted = drift_ + 2 * bandwidth * smoothed_;
    if (std::abs(wanted) < kWidest) drift_ += bandwidth * bandwidth * smoothed_ * span;
    age_ += span;
    return move_on(now, span, wanted);
  }

  /// The same while the card may have slipped. It learns nothing from that period.
  double coast(TrueTime now, double span) { return move_on(now, span, drift_); }

  /// How much faster the crystal runs than the card.
  double drift_ppm() const { return drift_ * 1e6; }

 private:
  double move_on(TrueTime now, double span, double wanted) {
    const double pace = 1 + std::clamp(wanted, -kWidest, kWidest);
    position_ += span * pace - seconds(now - std::exchange(origin_, now));
    return pace;
  }

  // In radians a second: at first, and once it has settled.
  static constexpr double kQuick = 1;
  static constexpr double kCalm = 0.25;

  /// Periods in a window. A quick loop could not wait for so many long ones.
  static constexpr int kFewestWhenCalm = 20;

  /// Room for two poor crystals. It is under two cents of pitch.
  static constexpr double kWidest = 1e-3;

  TrueTime origin_;
  double position_ = 0;  ///< seconds after the origin
  EarliestLag earliest_;
  double smoothed_ = 0;
  double drift_ = 0;
  double age_ = 0;
};

/// Follows how far show time is ahead of the crystal. That is known without noise, so this loop can be quick, and a
/// slewing clock is not left to the slow DriftLoop, which would be samples out for half a minute.
class OffsetLoop {
 public:
  void restart(Duration ahead) {
    origin_ = ahead;
    position_ = 0;
  }

  /// In seconds.
  double lag(Duration ahead) const { return seconds(ahead - origin_) - position_; }

  /// For a period of `span` seconds: how much show time gains on the crystal in each of those.
  double gain(Duration ahead, double span) {
    const double wanted = rate_ + 2 * kBandwidth * lag(ahead);
    if (std::abs(wanted) < kWidest) rate_ += kBandwidth * kBandwidth * lag(ahead) * span;
    const double gain = std::clamp(wanted, -kWidest, kWidest);
    position_ += gain * span;
    return gain;
  }

  double rate_ppm() const { return rate_ * 1e6; }

 private:
  static constexpr double kBandwidth = 4;  // radians a second
  static constexpr double kWidest = 1e-3;  // twice the fastest slew

  Duration origin_{};
  double position_ = 0;
  double rate_ = 0;
};

}  // namespace corvane::native
