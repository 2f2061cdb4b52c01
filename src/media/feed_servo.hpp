// Moves the lag at which a feed is read towards its estimate, so gently that the pitch does not wander.
#pragma once

#include <algorithm>
#include <cmath>

namespace corvane::media {

/// Times are in seconds. Against a sine of 1 kHz over 100 ms, a rate that changes by 4 ppm each second errs by -100 dB.
class FeedServo {
 public:
  /// The lag through one span: `lag + rate * t + acceleration * t * t / 2`.
  struct Course {
    double lag = 0;
    double rate = 0;
    double acceleration = 0;
  };

  FeedServo() = default;
  FeedServo(double lag, double rate) : lag_(lag), rate_(rate) {}

  /// At the start of the next span.
  double lag() const { return lag_; }

  /// Plans the next `span`, at whose start the estimate has that `lag` and `rate`.
  Course steer(double lag, double rate, double span) {
    const double before = rate_ + slew_;
    follow_rate(rate - rate_, lag - lag_, span);
    follow_lag(lag - lag_, span);
    const Course course{lag_, before, (rate_ + slew_ - before) / span};
    lag_ += (before + rate_ + slew_) / 2 * span;
    return course;
  }

  /// Passes over spans that were never planned.
  void coast(double time) {
    slew_ = 0;
    lag_ += rate_ * time;
  }

 private:
  static constexpr double kRateGain = 0.2;             // in each second
  static constexpr double kCalmAcceleration = 2.5e-6;  // likewise
  static constexpr double kCalmRateError = 45e-6;      // which that takes 0.4 ms of lag to remove
  static constexpr double kCalmLagError = 400e-6;
  static constexpr double kHurriedLag = 200e-6;   // that a larger error may take
  static constexpr double kLagGain = 0.03;        // in each second, for a small error
  static constexpr double kCalmSlewing = 1.2e-6;  // the acceleration that such an error may cause
  static constexpr double kLargeLagError = 1e-3;
  static constexpr double kFastestSlew = 1e-3;  // under two cents of pitch

  /// A busy sender can mislead the estimate of the rate for a moment, so it hurries only once the lag suffers too.
  void follow_rate(double error, double lag_error, double span) {
    if (std::abs(error) > kCalmRateError && std::copysign(1, error) * lag_error > kCalmLagError)
      hurry_ = std::max(hurry_, error * error / (2 * kHurriedLag));
    const double acceleration = hurry_ > 0 ? hurry_ : std::min(kRateGain * std::abs(error), kCalmAcceleration);
    if (acceleration * span >= std::abs(error)) hurry_ = 0;
    rate_ += std::clamp(error, -acceleration * span, acceleration * span);
  }

  /// The loop is critically damped at every size of error.
  void follow_lag(double error, double span) {
    const double size = error * error / (kLargeLagError * kLargeLagError);
    const double wanted = std::clamp(kLagGain * error * (1 + size / 3), -kFastestSlew, kFastestSlew);
    const double braking = 3 * std::abs(slew_) / std::max(std::abs(error), kLargeLagError);  // or a glide overshoots
    const double to_stop = braking * std::abs(slew_);
    const double gain = std::max(4 * kLagGain * (1 + size), braking);
    const double most = std::max(kCalmSlewing * std::max(size * size, 1.0), to_stop) * span;
    slew_ += std::clamp((wanted - slew_) * std::min(gain * span, 0.25), -most, most);
  }

  double lag_ = 0;
  double rate_ = 0;
  double slew_ = 0;   ///< added to the rate, to remove an error of the lag
  double hurry_ = 0;  ///< the acceleration until a large error of the rate is gone, or zero
};

}  // namespace corvane::media
