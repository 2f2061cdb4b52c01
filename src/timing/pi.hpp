// The usual proportional-integral servo, run on a model of the neighbour's oscillator. It is kept for comparison.
#pragma once

#include "timing/estimator.hpp"

namespace corvane::timing {

class Pi final : public Estimator {
 public:
  /// Only where delayed exchanges are filtered out can it take a large error for heat or a gap, and `adapt` to that.
  explicit Pi(bool adapts) : adapts_(adapts) {}

  void restart(const Measurement& first) override;
  void add(const Measurement& measurement) override;
  void expect_shift(double shift) override { shifted_ = shifted_ || shift != 0; }
  const Fit& fit() const override { return fit_; }

 private:
  bool adapts_;
  Fit fit_;
  double error_variance_ = 0;  ///< a running mean, as the loop has no model of its own error
  double trend_ = 0;           ///< a short average of the errors
  double fast_ = 0;            ///< from 0 to 1: how much of the rate still comes from the fast gains, which are noisy
  bool seeded_ = false;
  bool shifted_ = false;
};

}  // namespace corvane::timing
