// A Kalman filter of offset and rate, which averages for seconds while oscillators are calm and lets go under heat.
#pragma once

#include <optional>

#include "timing/fit.hpp"

namespace corvane::timing {

class Kalman {
 public:
  /// Both oscillators wander by `wander_ppb` for each √s. A mere suspicion of heat loosens that to `loosest_ppb` at
  /// most.
  Kalman(double wander_ppb, double loosest_ppb)
      : calm_wander_(2 * wander_ppb * wander_ppb), loosest_wander_(loosest_ppb * loosest_ppb), wander_(calm_wander_) {}

  /// Forgets everything but `first`.
  void restart(const Measurement& first);

  /// Measurements come in order of time, and any of them may be missing.
  void add(const Measurement& measurement);

  /// The next measurements may be shifted by `shift` ns for a known reason, which is not a change of rate.
  void expect_shift(double shift);

  /// The rate may be out by `ppb` more than the measurements show.
  void doubt_rate(double ppb);

  /// The latest measurements had `ratio` times the variance that they claimed. What looked like heat in them was noise.
  void expect_noise(double ratio);

  /// How far the latest measurements have kept to one side, in standard deviations, beyond what chance often does.
  double lag() const;

  const Fit& fit() const { return state_.fit; }

 private:
  struct State {
    Fit fit;
    double covariance = 0;  ///< of offset and rate
    double trend = 0;       ///< a short average of the innovations, in standard deviations

    /// Moves on to the time of `measurement`, and returns its innovation in standard deviations.
    double predict(const Measurement& measurement, double wander);
    void correct(const Measurement& measurement);
  };

  void let_go(double innovation, double elapsed);

  State state_;
  double calm_wander_;  ///< ppb² a second
  double loosest_wander_;
  double wander_;
};

}  // namespace corvane::timing
