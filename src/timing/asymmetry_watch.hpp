// Bounds how much of a steady delay may have passed from one direction of a link to the other.
//
// That leaves the round trip as it was, and moves the offset just as heat does.
#pragma once

#include <optional>

#include "timing/estimate.hpp"
#include "timing/fit.hpp"

namespace corvane::timing {

class AsymmetryWatch {
 public:
  /// `fit` is the link's model as the delay first holds still.
  AsymmetryWatch(const Fit& fit, double wander_ppb) : wander_ppb_(wander_ppb), older_(fit), newer_(fit) {}

  /// Takes the model before each exchange; it `is_current` if it took in the last. Returns how much more may have
  /// passed, in ns.
  double further_shift(const Fit& now, bool is_current);

  /// Adds to `path` how far the model has strayed within what wander explains.
  void add_straying(Uncertainty& path, LocalTime fitted_at) const;

  /// The first model under the delay.
  const std::optional<Fit>& first() const { return first_; }

 private:
  double wander_ppb_;
  std::optional<Fit> first_;
  Fit older_;              ///< the model one to two spans ago
  Fit newer_;              ///< the model up to one span ago
  bool departed_ = false;  ///< the model has left `older_` by more than wander explains, or is too loose to tell
  bool expired_ = false;   ///< wander alone may by now have hidden too much
  double shift_ = 0;       ///< the most that may have passed, in ns
  double uncounted_ = 0;   ///< how far the model has strayed from `first_`, with its sign, beyond what `shift_` counts
};

}  // namespace corvane::timing
