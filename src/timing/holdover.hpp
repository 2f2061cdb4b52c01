// Keeps a clock on its last good course while all that it is offered is worse than its own memory.
#pragma once

#include <cmath>
#include <optional>

#include "timing/estimate.hpp"

namespace corvane::timing {

class Holdover {
 public:
  explicit Holdover(double drift_ppb) : drift_ppb_(drift_ppb) {}

  /// What to steer by. A path that may hide a millisecond cannot correct a clock that has drifted by microseconds.
  Timeline course(const Estimate& estimate, LocalTime now) {
    if (estimate.uncertainty.distance(kInterval) <= kAdoptedNs) good_ = estimate;
    return better_than(estimate, now).value_or(estimate).timeline;
  }

  /// The last good estimate, if it is still better than `estimate`.
  std::optional<Estimate> better_than(const Estimate& estimate, LocalTime now) const {
    const double offered = estimate.uncertainty.distance(kInterval);
    if (offered <= kAdoptedNs || !good_) return std::nullopt;
    const double held = good_->uncertainty.distance_at(now, drift_ppb_);
    const bool contradicted = std::abs(apart(*good_, estimate, now)) > held + offered;
    return held < offered && !contradicted ? good_ : std::nullopt;
  }

 private:
  double drift_ppb_;
  std::optional<Estimate> good_;
};

}  // namespace corvane::timing
