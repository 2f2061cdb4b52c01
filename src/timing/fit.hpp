// A reading of a neighbour's oscillator against ours, and the straight line that is fitted to such readings.
#pragma once

#include <cmath>

#include "timing/limits.hpp"

namespace corvane::timing {

/// How far the neighbour's oscillator was ahead of ours, from some fixed origin.
struct Measurement {
  LocalTime at;
  double offset = 0;    ///< ns
  double variance = 0;  ///< ns²
};

struct Fit {
  LocalTime at;
  double offset = 0;           ///< ns
  double rate = 0;             ///< ns gained each second, which is ppb
  double offset_variance = 0;  ///< ns²
  double rate_variance = 0;    ///< ppb²

  double offset_at(LocalTime time) const { return offset + rate * seconds(time - at); }

  /// The variance of offset_at(), if both oscillators have only wandered since `at`.
  double coasting_variance(LocalTime time, double wander_ppb) const {
    const double age = seconds(time - at);
    const double known = std::sqrt(offset_variance) + std::sqrt(rate_variance) * age;
    return square(known) + 2 * square(wander_ppb) * age * age * age / 3;
  }
};

/// The variance of the rate between two oscillators of which nothing is known yet.
inline constexpr double kUnknownRateVariance = 20'000.0 * 20'000.0;

}  // namespace corvane::timing
