#include "timing/kalman.hpp"

#include <algorithm>
#include <cmath>

#include "timing/limits.hpp"

namespace corvane::timing {
namespace {

// Noise alone gives the trend a standard deviation of 0.38.
constexpr double kTrendGain = 0.25;
constexpr double kUsualTrend = 0.6;
constexpr double kSuspectTrend = 1.1;
constexpr double kCertainTrend = 2.0;
constexpr double kCertainInnovation = 5;

}  // namespace

void Kalman::restart(const Measurement& first) {
  fit_ = {first.at, first.offset, 0, first.variance, kUnknownRateVariance};
  covariance_ = trend_ = 0;
  wander_ = calm_wander_;
}

void Kalman::add(const Measurement& measurement) {
  const double elapsed = seconds(measurement.at - fit_.at);
  predict(measurement.at);
  const double innovation = measurement.offset - fit_.offset;
  adapt(innovation, fit_.offset_variance + measurement.variance, elapsed);

  const double total = fit_.offset_variance + measurement.variance;
  fit_.offset += innovation * fit_.offset_variance / total;
  fit_.rate = std::clamp(fit_.rate + innovation * covariance_ / total, -kWidestRate * 1e9, kWidestRate * 1e9);
  fit_.rate_variance = std::max(fit_.rate_variance - square(covariance_) / total, 0.0);
  fit_.offset_variance *= measurement.variance / total;
  covariance_ *= measurement.variance / total;
}

void Kalman::expect_noise(double ratio) {
  const double scale = std::min(ratio, kUnknownRateVariance / std::max(fit_.rate_variance, 1.0));
  fit_.offset_variance *= ratio;
  fit_.rate_variance *= scale;
  covariance_ *= scale;
  wander_ = calm_wander_;
  trend_ = 0;
}

double Kalman::lag() const { return std::max(std::abs(trend_) - kUsualTrend, 0.0); }

void Kalman::predict(LocalTime to) {
  const double t = seconds(to - fit_.at);
  fit_.offset = fit_.offset_at(to);
  fit_.offset_variance += t * (2 * covariance_ + t * (fit_.rate_variance + t * wander_ / 3));
  covariance_ += t * (fit_.rate_variance + t * wander_ / 2);
  fit_.rate_variance += t * wander_;
  fit_.at = to;
}

/// Innovations that keep to one side mean that a rate is moving faster than wander explains.
void Kalman::adapt(double innovation, double variance, double elapsed) {
  const double deviations = innovation / std::sqrt(variance);
  trend_ += kTrendGain * (deviations - trend_);
  if (std::abs(deviations) > kCertainInnovation || std::abs(trend_) > kCertainTrend) {
    const double span = std::max(elapsed / 2, 2 * seconds(kInterval));
    const double rate_variance = std::min(square(innovation / span), kUnknownRateVariance);
    fit_.offset_variance += square(innovation);
    covariance_ += std::abs(innovation) * std::sqrt(rate_variance);
    fit_.rate_variance += rate_variance;
    wander_ = std::max(wander_, std::min(rate_variance, square(1000)));
    trend_ = 0;
  } else {
    const double raised = std::abs(trend_) > kSuspectTrend ? std::min(3 * wander_, loosest_wander_) : 0;
    wander_ = std::max({calm_wander_, 0.85 * wander_, raised});
  }
}

}  // namespace corvane::timing
