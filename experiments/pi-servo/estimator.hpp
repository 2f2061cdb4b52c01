// What turns noisy readings of a neighbour's oscillator into a straight line. It steers nothing.
#pragma once

#include <memory>

#include "base/time.hpp"
#include "timing/settings.hpp"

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
};

class Estimator {
 public:
  virtual ~Estimator() = default;

  /// Forgets everything but `first`.
  virtual void restart(const Measurement& first) = 0;

  /// Measurements come in order of time, and any of them may be missing.
  virtual void add(const Measurement& measurement) = 0;

  /// The next measurements may be shifted by `shift` ns for a known reason, which is not a change of rate.
  virtual void expect_shift(double shift) = 0;

  /// The rate may be out by `ppb` more than the measurements show.
  virtual void doubt_rate(double /*ppb*/) {}

  /// The latest measurements had `ratio` times the variance that they claimed. What looked like heat in them was noise.
  virtual void expect_noise(double /*ratio*/) {}

  /// How far the latest measurements have kept to one side, in standard deviations, beyond what chance often does.
  virtual double lag() const { return 0; }

  virtual const Fit& fit() const = 0;
};

/// The variance of the rate between two oscillators of which nothing is known yet.
inline constexpr double kUnknownRateVariance = 20'000.0 * 20'000.0;

std::unique_ptr<Estimator> make_estimator(const Profile& profile);

}  // namespace corvane::timing
