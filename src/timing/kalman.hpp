// A Kalman filter of offset and rate, which averages for seconds while oscillators are calm and lets go under heat.
#pragma once

#include "timing/estimator.hpp"

namespace corvane::timing {

class Kalman final : public Estimator {
 public:
  /// Both oscillators wander by `wander_ppb` for each √s. A mere suspicion of heat loosens that to `loosest_ppb` at
  /// most.
  Kalman(double wander_ppb, double loosest_ppb)
      : calm_wander_(2 * wander_ppb * wander_ppb), loosest_wander_(loosest_ppb * loosest_ppb), wander_(calm_wander_) {}

  void restart(const Measurement& first) override;
  void add(const Measurement& measurement) override;
  void expect_shift(double shift) override { fit_.offset_variance += shift * shift; }
  void doubt_rate(double ppb) override { fit_.rate_variance += ppb * ppb; }
  void expect_noise(double ratio) override;
  double lag() const override;
  const Fit& fit() const override { return fit_; }

 private:
  void predict(LocalTime to);
  void adapt(double innovation, double variance, double elapsed);

  Fit fit_;
  double covariance_ = 0;  ///< of offset and rate
  double calm_wander_;     ///< ppb² a second
  double loosest_wander_;
  double wander_;
  double trend_ = 0;  ///< a short average of the innovations, in standard deviations
};

}  // namespace corvane::timing
