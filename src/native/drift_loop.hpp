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
    before_last_ = std::exchange(last_, least_);
  }

  /// Of the last whole window.
  double last() const { return last_; }

  /// Of the last two. A busy host can be late for the whole of one.
  double least_of_two() const { return std::min(last_, before_last_); }

 private:
  static constexpr double kWindow = 0.2;

  double least_ = 0;
  double watched_ = 0;
  double last_ = 0;
  double before_last_ = 0;
};

/// A critically damped phase-locked loop. It steers by the earliest periods, smoothed, so that a busy machine does not
/// bend the pitch. It is slow, and leaves a rate that is far off to the CardRateMeter.
class DriftLoop {
 public:
  /// The card's next frame is taken to be at `now`. What is known of its rate is kept.
  void restart(TrueTime now) {
    origin_ = now;
    position_ = 0;
    shift(0);
  }

  void set_drift(double drift) { drift_ = drift; }

  /// The card has slipped by so many seconds. To take that for drift would keep it samples out for half a minute.
  void shift(double lag) {
    position_ += lag;
    earliest_ = {};
    smoothed_ = 0;
  }

  /// Of the card's next frame behind `now`, in seconds.
  double lag(TrueTime now) const { return seconds(now - origin_) - position_; }

  /// The same for the earliest periods lately, so without the host's jitter.
  double steady_lag() const { return earliest_.least_of_two(); }

  /// For a period that begins at `now` and by the card lasts `span` seconds: how much of the crystal's time passes in
  /// each of those.
  double pace(TrueTime now, double span) {
    earliest_.add(lag(now), span, kFewestPeriods);
    smoothed_ += (earliest_.last() - smoothed_) * std::min(8 * kBandwidth * span, 1.0);
    const double correction = 2 * kBandwidth * smoothed_;
    if (std::abs(correction) < kFastestCorrection) drift_ += kBandwidth * kBandwidth * smoothed_ * span;
    return move_on(now, span, drift_ + std::clamp(correction, -kFastestCorrection, kFastestCorrection));
  }

  /// The same while the card may have slipped. It learns nothing from that period.
  double coast(TrueTime now, double span) { return move_on(now, span, drift_); }

  /// How much faster the crystal runs than the card.
  double drift_ppm() const { return drift_ * 1e6; }

 private:
  double move_on(TrueTime now, double span, double drift) {
    const double pace = 1 + drift;
    position_ += span * pace - seconds(now - std::exchange(origin_, now));
    return pace;
  }

  static constexpr double kBandwidth = 0.25;  // radians a second
  static constexpr int kFewestPeriods = 20;   // in a window

  /// It is under two cents of pitch.
  static constexpr double kFastestCorrection = 1e-3;

  TrueTime origin_;
  double position_ = 0;  ///< seconds after the origin
  EarliestLag earliest_;
  double smoothed_ = 0;
  double drift_ = 0;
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
    age_ += span;
    return gain;
  }

  /// How far its rate may still be from that of a crystal that is as poor as can be followed.
  double doubt() const { return kWidest * (1 + kBandwidth * age_) * std::exp(-kBandwidth * age_); }

  double rate_ppm() const { return rate_ * 1e6; }

 private:
  static constexpr double kBandwidth = 4;  // radians a second
  static constexpr double kWidest = 1e-3;  // twice the fastest slew

  Duration origin_{};
  double position_ = 0;
  double rate_ = 0;
  double age_ = 0;
};

}  // namespace corvane::native
