// The usual proportional-integral servo, run on a model of the neighbour's oscillator. It is kept for comparison.
#pragma once

#include <cmath>

#include "timing/estimator.hpp"

namespace corvane::timing {

class Pi final : public Estimator {
 public:
  /// Only where delayed exchanges are filtered out can it take a large error for heat or a gap, and `adapt` to that.
  explicit Pi(bool adapts) : adapts_(adapts) {}

  void restart(const Measurement& first) override;
  void add(const Measurement& measurement) override;
  void expect_shift(double shift) override { shift_ += std::abs(shift); }
  const Fit& fit() const override { return fit_; }

 private:
  bool adapts_;
  Fit fit_;
  double error_variance_ = 0;  ///< a running mean, as the loop has no model of its own error
  double trend_ = 0;           ///< a short average of the errors
  double fast_ = 0;            ///< from 0 to 1: how much of the rate still comes from the fast gains, which are noisy
  double shift_ = 0;           ///< by how much the next measurement is expected to be shifted, at most
  double shift_variance_ = 0;  ///< what is left in the offset of the one measurement that a shift was taken from
  bool seeded_ = false;
};

}  // namespace corvane::timing
