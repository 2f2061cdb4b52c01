// The usual proportional-integral servo, run on a model of the neighbour's oscillator. It is kept for comparison.
#pragma once

#include <utility>

#include "timing/kalman.hpp"

namespace corvane::timing {

/// The loop has no model of its own error. So a Kalman filter takes the same measurements, and the loop's variances
/// cover that filter's and the distance between the two.
class Pi final : public Estimator {
 public:
  /// Only where delayed exchanges are filtered out can it take a large error for heat or a gap, and `adapt` to that.
  Pi(bool adapts, Kalman check) : adapts_(adapts), check_(std::move(check)) {}

  void restart(const Measurement& first) override;
  void add(const Measurement& measurement) override;
  void expect_shift(double shift) override;
  void doubt_rate(double ppb) override;
  void expect_noise(double ratio) override;
  double lag() const override { return check_.lag(); }
  const Fit& fit() const override { return fit_; }

 private:
  void start_loop(const Measurement& first);
  void run_loop(const Measurement& measurement);
  void check_loop();

  bool adapts_;
  Kalman check_;
  Fit loop_;
  Fit fit_;                    ///< the loop's, with the checked variances
  double error_variance_ = 0;  ///< a running mean
  double trend_ = 0;           ///< a short average of the errors
  double fast_ = 0;            ///< from 0 to 1: how much of the rate still comes from the fast gains, which are noisy
  double shift_ = 0;           ///< by how much the next measurement is expected to be shifted, at most
  bool seeded_ = false;
};

}  // namespace corvane::timing
