// Finds how fast a sound card's frames must be paced to keep step with the machine's crystal, and with show time.
#pragma once

#include <algorithm>
#include <cmath>
#include <optional>
#include <utility>

#include "evidence/true_time.hpp"

namespace corvane::native {

/// A critically damped phase-locked loop. A period is only ever noticed late, so it steers by the earliest of several,
/// smoothed, and a busy machine does not bend the pitch.
class DriftLoop {
 public:
  /// The card's next frame is taken to be at `now`. What is known of its rate is kept.
  void restart(TrueTime now) {
    origin_ = now;
    position_ = earliest_ = smoothed_ = age_ = watched_ = 0;
    is_first_window_ = true;
  }

  /// The card may have lost time. Pacing would take a thousand times as long to make that up, out of step all the
  /// while.
  void doubt() {
    doubting_ = true;
    watched_ = -kStumble;
  }

  /// True from doubt() until the card has proved to be in step, or its slip has been taken.
  bool is_in_doubt() const { return doubting_ || slip_; }

  /// Where the card's next frame really is, once a doubt has proved right.
  std::optional<TrueTime> take_slip() {
    const std::optional<double> slip = std::exchange(slip_, {});
    return slip ? std::optional(origin_ + from_seconds(position_ + *slip)) : std::nullopt;
  }

  /// In seconds: by how much the first window showed the start to have been misjudged. The loop has left that out,
  /// since to take it for drift would keep the card samples out for half a minute.
  double take_correction() { return std::exchange(correction_, 0); }

  /// Of the card's next frame behind `now`, in seconds.
  double lag(TrueTime now) const { return seconds(now - origin_) - position_; }

  /// For a period that begins at `now` and by the card lasts `span` seconds: how much of the crystal's time passes in
  /// each of those.
  double pace(TrueTime now, double span) {
    const double bandwidth = std::max(kQuick / (1 + age_ / 2), kCalm);
    watch(lag(now), span);
    smoothed_ += (earliest_ - smoothed_) * std::min(8 * bandwidth * span, 1.0);
    const double wanted = drift_ + 2 * bandwidth * smoothed_;
    if (std::abs(wanted) < kWidest) drift_ += bandwidth * bandwidth * smoothed_ * span;
    const double pace = 1 + std::clamp(wanted, -kWidest, kWidest);

    position_ += span * pace - seconds(now - origin_);
    origin_ = now;
    age_ += span;
    return pace;
  }

  /// How much faster the crystal runs than the card.
  double drift_ppm() const { return drift_ * 1e6; }

 private:
  void watch(double lag, double span) {
    least_ = watched_ <= 0 ? lag : std::min(least_, lag);
    watched_ += span;
    if (watched_ < kWindow) return;
    watched_ = 0;
    if (std::exchange(doubting_, false) && std::abs(least_ - smoothed_) > kLeastSlip) {
      slip_ = least_;
    } else if (std::exchange(is_first_window_, false)) {
      position_ += correction_ = least_;
    } else {
      earliest_ = least_;
    }
  }

  static constexpr double kWindow = 0.2;
  static constexpr double kLeastSlip = 40e-6;  // two samples

  /// A server hurries its first period after an xrun, which would pass for the earliest.
  static constexpr double kStumble = 0.05;

  // In radians a second: at first, and once it has settled.
  static constexpr double kQuick = 1;
  static constexpr double kCalm = 0.25;

  /// Room for two poor crystals. It is under two cents of pitch.
  static constexpr double kWidest = 1e-3;

  TrueTime origin_;
  double position_ = 0;  ///< seconds after the origin
  double least_ = 0;     ///< lag, in this window so far
  double earliest_ = 0;  ///< and in the last whole one
  double watched_ = 0;
  double smoothed_ = 0;
  double drift_ = 0;
  double age_ = 0;
  double correction_ = 0;
  bool is_first_window_ = true;
  bool doubting_ = false;
  std::optional<double> slip_;
};

/// Follows how far show time is ahead of the crystal. That is known without noise, so this loop can be quick, and a
/// slewing clock is not left to the slow DriftLoop, which would be samples out for half a minute.
class OffsetLoop {
 public:
  void restart(Duration ahead) {
    origin_ = ahead;
    position_ = 0;
  }

  /// Steers this many seconds away too.
  void add_lag(double lag) { position_ -= lag; }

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

/// Gives a card exactly one sample for each frame, for as long as the loops find that it keeps to show time. Each
/// change is a slide of a fraction of a sample, which is not heard.
class WordClockLock {
 public:
  /// How many samples a period of `frames` is to cover, where the loops ask for `wanted`. The period begins `fraction`
  /// after a whole sample.
  double advance(double wanted, double frames, double fraction) {
    gained_ += wanted - frames;
    watched_ += frames;
    if (std::abs(gained_) > kSteady) gained_ = watched_ = 0;
    is_locked_ = std::abs(error_) < kMostError && (is_locked_ || (watched_ > kProof && std::abs(error_) < kSteady));

    const auto slide = [&](double by) { return std::clamp(by, -kSlide * frames, kSlide * frames); };
    const double samples = is_locked_ ? frames + slide(std::rint(fraction) - fraction) : wanted - slide(error_);
    error_ += samples - wanted;
    locked_for_ = is_locked_ ? locked_for_ + frames : 0;
    return samples;
  }

  /// True once a lock's slide is surely over.
  bool is_exact() const { return locked_for_ * kSlide > 1; }

 private:
  static constexpr double kSteady = 0.25;   ///< samples that the card may gain or lose
  static constexpr double kProof = 96'000;  ///< in this many frames
  static constexpr double kMostError = 2;   ///< samples. The loops' own noise is about one
  static constexpr double kSlide = 1e-4;

  double gained_ = 0;
  double watched_ = 0;
  double error_ = 0;  ///< samples ahead of the loops
  double locked_for_ = 0;
  bool is_locked_ = false;
};

}  // namespace corvane::native
