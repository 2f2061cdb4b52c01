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
  state_ = {{first.at, first.offset, 0, first.variance, kUnknownRateVariance}};
  wander_ = calm_wander_;
}

/// Innovations that keep to one side mean that a rate is moving faster than wander explains.
void Kalman::add(const Measurement& measurement) {
  const double elapsed = seconds(measurement.at - fit().at);
  const double deviations = state_.predict(measurement, wander_);
  if (std::abs(deviations) > kCertainInnovation || std::abs(state_.trend) > kCertainTrend) {
    let_go(measurement.offset - fit().offset, elapsed);
  } else if (std::abs(state_.trend) > kSuspectTrend) {
    wander_ = std::max({calm_wander_, 0.85 * wander_, std::min(3 * wander_, loosest_wander_)});
  } else {
    wander_ = std::max(calm_wander_, 0.85 * wander_);
  }
  state_.correct(measurement);
}

void Kalman::expect_shift(double shift) { state_.fit.offset_variance += square(shift); }

void Kalman::doubt_rate(double ppb) { state_.fit.rate_variance += square(ppb); }

void Kalman::expect_noise(double ratio) {
  const double scale = std::min(ratio, kUnknownRateVariance / std::max(fit().rate_variance, 1.0));
  state_.fit.offset_variance *= ratio;
  state_.fit.rate_variance *= scale;
  state_.covariance *= scale;
  state_.trend = 0;
  wander_ = calm_wander_;
}

double Kalman::lag() const { return std::max(std::abs(state_.trend) - kUsualTrend, 0.0); }

void Kalman::let_go(double innovation, double elapsed) {
  const double span = std::max(elapsed / 2, 2 * seconds(kInterval));
  const double rate_variance = std::min(square(innovation / span), kUnknownRateVariance);
  state_.fit.offset_variance += square(innovation);
  state_.covariance += std::abs(innovation) * std::sqrt(rate_variance);
  state_.fit.rate_variance += rate_variance;
  state_.trend = 0;
  wander_ = std::max(wander_, std::min(rate_variance, square(1000)));
}

double Kalman::State::predict(const Measurement& measurement, double wander) {
  const double t = seconds(measurement.at - fit.at);
  fit.offset = fit.offset_at(measurement.at);
  fit.offset_variance += t * (2 * covariance + t * (fit.rate_variance + t * wander / 3));
  covariance += t * (fit.rate_variance + t * wander / 2);
  fit.rate_variance += t * wander;
  fit.at = measurement.at;
  const double deviations = (measurement.offset - fit.offset) / std::sqrt(fit.offset_variance + measurement.variance);
  trend += kTrendGain * (deviations - trend);
  return deviations;
}

void Kalman::State::correct(const Measurement& measurement) {
  const double innovation = measurement.offset - fit.offset;
  const double total = fit.offset_variance + measurement.variance;
  fit.offset += innovation * fit.offset_variance / total;
  fit.rate = std::clamp(fit.rate + innovation * covariance / total, -kWidestRate * 1e9, kWidestRate * 1e9);
  fit.rate_variance = std::max(fit.rate_variance - square(covariance) / total, 0.0);
  fit.offset_variance *= measurement.variance / total;
  covariance *= measurement.variance / total;
}

}  // namespace corvane::timing
