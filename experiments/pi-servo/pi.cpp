#include "timing/pi.hpp"

#include <algorithm>
#include <cmath>

#include "timing/limits.hpp"

namespace corvane::timing {
namespace {

// The gains that linuxptp chooses for hardware stamps at eight Syncs a second.
constexpr double kProportional = 1.31;
constexpr double kIntegral = 0.131;

// Those lag a second's worth of heat. These take over while the errors keep to one side by more than the stamps' noise.
constexpr double kFastProportional = 4.8;
constexpr double kFastIntegral = 2;
constexpr double kPlainTrend = 1.5;

constexpr Duration kLongestRefusal = 1s;

}  // namespace

void Pi::restart(const Measurement& first) {
  check_.restart(first);
  start_loop(first);
  check_loop();
}

void Pi::add(const Measurement& measurement) {
  check_.add(measurement);
  run_loop(measurement);
  check_loop();
}

void Pi::expect_shift(double shift) {
  check_.expect_shift(shift);
  shift_ += std::abs(shift);
  check_loop();
}

void Pi::doubt_rate(double ppb) {
  check_.doubt_rate(ppb);
  check_loop();
}

void Pi::expect_noise(double ratio) {
  check_.expect_noise(ratio);
  check_loop();
}

void Pi::check_loop() {
  const auto covering = [](double variance, double distance) {
    return square(std::sqrt(variance) + std::abs(distance) / 5);  // a bound has five deviations
  };
  const Fit& check = check_.fit();
  const double offset = loop_.offset_at(check.at);
  fit_ = {check.at, offset, loop_.rate,
          std::max(loop_.offset_variance, covering(check.offset_variance, offset - check.offset)),
          std::max(loop_.rate_variance, covering(check.rate_variance, loop_.rate - check.rate))};
}

void Pi::start_loop(const Measurement& first) {
  loop_ = {first.at, first.offset, 0, first.variance, kUnknownRateVariance};
  trend_ = fast_ = shift_ = 0;
  seeded_ = false;
}

void Pi::run_loop(const Measurement& measurement) {
  // Two exchanges that come a moment apart say next to nothing of the rate.
  if (!seeded_ && measurement.at - loop_.at < kInterval / 2) return;
  const double elapsed = std::max(seconds(measurement.at - loop_.at), seconds(kInterval) / 8);
  const double error = measurement.offset - loop_.offset_at(measurement.at);
  // The loop cannot weigh a measurement, so it can only refuse it. Its variances say nothing of a long time without
  // one.
  if (seeded_ && measurement.variance > 16 * error_variance_ && measurement.at - loop_.at < kLongestRefusal) return;
  // The loop would take a quarter of a minute to work off what a long gap or a spell of jitter has left.
  const double left = std::max(shift_ > 0 ? 0 : square(error), error_variance_);
  if (adapts_ && seeded_ && left > std::max(square(kAdoptedNs), 100 * measurement.variance))
    return start_loop(measurement);
  loop_.offset = loop_.offset_at(measurement.at);
  loop_.at = measurement.at;
  if (!seeded_) {
    loop_.offset += error;
    loop_.rate = error / elapsed;
    error_variance_ = 2 * measurement.variance;
  } else if (shift_ > 0) {
    loop_.offset += error;
  } else {
    trend_ += (error - trend_) / 4;
    const bool fast = adapts_ && std::abs(trend_) > kPlainTrend * std::sqrt(measurement.variance);
    const double gain = (fast ? kFastProportional : kProportional) * seconds(kInterval);
    loop_.offset += gain * error;
    loop_.rate += (fast ? kFastIntegral : kIntegral) * error * std::min(1.0, seconds(kInterval) / elapsed);
    fast_ = fast ? 1 : fast_ * 7 / 8;
    error_variance_ = std::max(error_variance_ + (square(error) - error_variance_) / 8, measurement.variance / 4);
  }
  seeded_ = true;
  shift_ = 0;
  loop_.rate = std::clamp(loop_.rate, -kWidestRate * 1e9, kWidestRate * 1e9);
  loop_.offset_variance = error_variance_ / 4;
  loop_.rate_variance = error_variance_ * (0.25 + 4 * fast_);
}

}  // namespace corvane::timing
