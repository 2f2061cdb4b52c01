#include "timing/estimate.hpp"

#include <algorithm>
#include <cmath>

namespace corvane::timing {
namespace {

constexpr double kDeviations = 5;

/// The fastest drift that a show declares stands out of the stamps' noise after about this long.
constexpr Duration kUnnoticed = 400ms;

/// What a leader can have done to show time, unheard, in `age`. It changes its rate once in each interval.
double steering(const Uncertainty& error, Duration age) {
  const double span = seconds(std::max(age, Duration{}));
  return error.steered ? kSteeringPpb * span * (span + seconds(kInterval)) / 2 : 0;
}

/// A surprise covers the next few pulses. It came with a change of rate, which tells if the estimate is kept for
/// longer.
double grown_surprise(const Uncertainty& error, Duration age) {
  return error.surprise * std::max(seconds(age - kLockWarrant) / seconds(kInterval), 1.0);
}

}  // namespace

double drift(Duration age, double drift_ppb) {
  return drift_ppb * square(seconds(std::max(age, Duration{}) + kUnnoticed)) / 2;
}

double Uncertainty::distance(Duration age) const {
  return doubt + kDeviations * (std::sqrt(offset_variance) + std::sqrt(rate_variance) * std::abs(seconds(age)));
}

double Uncertainty::distance_at(LocalTime time, double drift_ppb) const {
  return distance(time - as_of) + drift(time - as_of, drift_ppb) + steering(*this, time - as_of);
}

double Uncertainty::rate_distance_at(LocalTime time, double drift_ppb) const {
  const double age = seconds(std::max(time - as_of, Duration{}) + kUnnoticed);
  return kDeviations * std::sqrt(rate_variance) + (drift_ppb + (steered ? kSteeringPpb : 0)) * age;
}

double Estimate::rival_margin(LocalTime time, Duration grace) const {
  // A successor drops what it inherited early only when that is within kAdoptedNs, and so may its own successor.
  if (time - confirmed_at > kHoldoverWarrant + grace) return kUnknownNs;
  return time - confirmed_at > kLockWarrant + grace ? 2 * kAdoptedNs : 0;
}

double Estimate::bound(LocalTime time, const Profile& profile) const {
  return uncertainty.distance_at(time, profile.drift_ppb) + uncertainty.inherited + uncertainty.dispute +
         grown_surprise(uncertainty, time - uncertainty.as_of) + rival_margin(time, profile.grace);
}

double Estimate::bound_from_leader(LocalTime time, double drift_ppb) const {
  const Duration age = time - uncertainty.linked_at;
  return uncertainty.distance(age) + drift(age, drift_ppb) + steering(uncertainty, age) + uncertainty.dispute +
         uncertainty.surprise;
}

}  // namespace corvane::timing
