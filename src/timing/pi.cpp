#include "timing/pi.hpp"

#include <algorithm>

#include "timing/limits.hpp"

namespace corvane::timing {
namespace {

// The gains that linuxptp chooses for hardware stamps at eight Syncs a second.
constexpr double kProportional = 1.31;
constexpr double kIntegral = 0.131;

constexpr Duration kLongestRefusal = 1s;

}  // namespace

void Pi::restart(const Measurement& first) {
  fit_ = {first.at, first.offset, 0, first.variance, kUnknownRateVariance};
  seeded_ = shifted_ = false;
}

void Pi::add(const Measurement& measurement) {
  // Two exchanges that come a moment apart say next to nothing of the rate.
  if (!seeded_ && measurement.at - fit_.at < kInterval / 2) return;
  const double elapsed = std::max(seconds(measurement.at - fit_.at), seconds(kInterval) / 8);
  const double error = measurement.offset - fit_.offset_at(measurement.at);
  // The loop cannot weigh a measurement, so it can only refuse it. Its variances say nothing of a long time without
  // one.
  if (seeded_ && measurement.variance > 16 * error_variance_ && measurement.at - fit_.at < kLongestRefusal) return;
  fit_.offset = fit_.offset_at(measurement.at);
  fit_.at = measurement.at;
  if (!seeded_) {
    fit_.offset += error;
    fit_.rate = error / elapsed;
    error_variance_ = 2 * measurement.variance;
  } else if (shifted_) {
    fit_.offset += error;
  } else {
    fit_.offset += kProportional * seconds(kInterval) * error;
    fit_.rate += kIntegral * error * std::min(1.0, seconds(kInterval) / elapsed);
    error_variance_ = std::max(error_variance_ + (square(error) - error_variance_) / 8, measurement.variance / 4);
  }
  seeded_ = true;
  shifted_ = false;
  fit_.rate = std::clamp(fit_.rate, -kWidestRate * 1e9, kWidestRate * 1e9);
  fit_.offset_variance = error_variance_ / 4;
  fit_.rate_variance = error_variance_ / 4;
}

}  // namespace corvane::timing
