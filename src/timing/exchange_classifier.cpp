#include "timing/exchange_classifier.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace corvane::timing {
namespace {

/// Stamps come in ticks of 8 ns.
constexpr double kTickError = 4;
constexpr Duration kHeatLag = 270ms;

/// Each switch between stamps a message twice more. Their errors are independent, but no longer stop at a limit.
double error_of_stamp(Duration noise, int switches_between) {
  const double each = nanoseconds(noise) + kTickError;
  return switches_between == 0 ? each : 1.2 * std::sqrt(switches_between + 1) * each;
}

double offset_variance(Duration noise, int switches_between) {
  return (switches_between + 1) * (square(nanoseconds(noise)) + square(kTickError)) / 3;
}

/// Heat moves an offset by the square of the time, until that stands out of noise with `ratio` times the variance.
Duration heat_lag_under(double ratio) { return from_seconds(seconds(kHeatLag) * (std::sqrt(std::sqrt(ratio)) - 1)); }

}  // namespace

ExchangeClassifier::ExchangeClassifier(Duration noise, int switches_between, FilterKind filter, double drift_ppb)
    : declared_error_(error_of_stamp(noise, switches_between)),
      declared_variance_(offset_variance(noise, switches_between)),
      stamp_error_(declared_error_),
      variance_(declared_variance_),
      drift_ppb_(drift_ppb),
      noise_(declared_variance_, drift_ppb),
      delay_(declared_error_, filter) {}

void ExchangeClassifier::declare_noise(Duration noise, int switches_between) {
  stamp_error_ = declared_error_ = error_of_stamp(noise, switches_between);
  variance_ = declared_variance_ = offset_variance(noise, switches_between);
  restart_noise_meter();
}

Classification ExchangeClassifier::classify(const LinkSample& sample) {
  const bool voids_earlier = delay_.add(sample.round_trip, sample.slack);
  const double excess = std::max(delay_.excess(sample.round_trip) - sample.slack, 0.0);
  const auto as = [&](ExchangeKind kind) { return Classification{kind, excess, voids_earlier}; };
  if (is_short(sample)) return as(ExchangeKind::too_short);
  if (delay_.kind() == FilterKind::lucky) return as(ExchangeKind::weighted);
  if (delay_.kind() == FilterKind::none) return as(ExchangeKind::unfiltered);
  return as(excess <= 2 * delay_.tolerance() ? ExchangeKind::direct : ExchangeKind::delayed);
}

std::optional<double> ExchangeClassifier::learn_noise(const LinkSample& sample, const LinkSample* last) {
  noise_.add(sample.inward, sample.outward);
  std::optional<double> growth;
  if (noise_.ratio() > 2 * ratio_told_) growth = noise_.ratio() / ratio_told_;
  if (growth || noise_.ratio() < ratio_told_ / 3) ratio_told_ = noise_.ratio();
  const double step = last ? std::min(std::abs(sample.round_trip - last->round_trip), 8 * delay_.tolerance()) : 0;
  scatter_ += (square(step) / 8 - scatter_) / 3;
  const double louder = std::sqrt(noise_.ratio());
  stamp_error_ = declared_error_ * louder;
  variance_ = declared_variance_ * noise_.ratio();
  delay_.set_stamp_error(stamp_error_);
  // The average took in no more than this under the noise of its time, which may have been far greater.
  scatter_ = std::min(scatter_, 8 * square(delay_.tolerance()));
  heat_lag_ = heat_lag_under(noise_.ratio());
  return growth;
}

/// New noise takes a second or two to learn, and would pass for heat meanwhile. But heat does not scatter round trips.
double ExchangeClassifier::unlearned_variance() const {
  return scatter_ > 3 * variance_ && noise_.is_rising() ? scatter_ : 0;
}

/// Scatter fades within a second or so, and the lag under noise that has been learned may cover that time already.
Duration ExchangeClassifier::unlearned_heat_lag() const {
  return std::max(heat_lag_under(unlearned_variance() / variance_) - heat_lag_, Duration{});
}

/// Until the rate is known, the slack can hide a delay. It puts the offset out by half of itself at the very most.
double ExchangeClassifier::variance_of(const LinkSample& sample) const {
  const double variance = std::max(variance_, unlearned_variance());
  if (!delay_.shortest() || sample.slack <= delay_.tolerance() / 2) return variance;
  const double hidden = std::min(delay_.excess(sample.round_trip + sample.slack), 2 * sample.slack);
  return variance + square(hidden / 2 / 3);
}

}  // namespace corvane::timing
