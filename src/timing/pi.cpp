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
  fit_ = {first.at, first.offset, 0, first.variance, kUnknownRateVariance};
  trend_ = fast_ = shift_ = shift_variance_ = 0;
  seeded_ = false;
}

void Pi::add(const Measurement& measurement) {
  // Two exchanges that come a moment apart say next to nothing of the rate.
  if (!seeded_ && measurement.at - fit_.at < kInterval / 2) return;
  const double elapsed = std::max(seconds(measurement.at - fit_.at), seconds(kInterval) / 8);
  const double error = measurement.offset - fit_.offset_at(measurement.at);
  // The loop cannot weigh a measurement, so it can only refuse it. Its variances say nothing of a long time without
  // one.
  if (seeded_ && measurement.variance > 16 * error_variance_ && measurement.at - fit_.at < kLongestRefusal) return;
  // The loop would take a quarter of a minute to work off what a long gap or a spell of jitter has left.
  const double left = std::max(shift_ > 0 ? 0 : square(error), error_variance_);
  if (adapts_ && seeded_ && left > std::max(square(kAdoptedNs), 100 * measurement.variance))
    return restart(measurement);
  fit_.offset = fit_.offset_at(measurement.at);
  fit_.at = measurement.at;
  if (!seeded_) {
    fit_.offset += error;
    fit_.rate = error / elapsed;
    error_variance_ = 2 * measurement.variance;
  } else if (shift_ > 0) {
    // The offset now rests on this one measurement. Whatever the shift does not explain may be a bad stamp.
    fit_.offset += error;
    shift_variance_ = measurement.variance + square(std::max(std::abs(error) - shift_, 0.0) / 4);
  } else {
    trend_ += (error - trend_) / 4;
    const bool fast = adapts_ && std::abs(trend_) > kPlainTrend * std::sqrt(measurement.variance);
    const double gain = (fast ? kFastProportional : kProportional) * seconds(kInterval);
    fit_.offset += gain * error;
    shift_variance_ *= square(1 - gain);
    fit_.rate += (fast ? kFastIntegral : kIntegral) * error * std::min(1.0, seconds(kInterval) / elapsed);
    fast_ = fast ? 1 : fast_ * 7 / 8;
    error_variance_ = std::max(error_variance_ + (square(error) - error_variance_) / 8, measurement.variance / 4);
  }
  seeded_ = true;
  shift_ = 0;
  fit_.rate = std::clamp(fit_.rate, -kWidestRate * 1e9, kWidestRate * 1e9);
  fit_.offset_variance = std::max(error_variance_ / 4, shift_variance_);
  fit_.rate_variance = error_variance_ * (0.25 + 4 * fast_);
}

}  // namespace corvane::timing
