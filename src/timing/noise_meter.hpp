// Learns how much noisier a link's stamps are than the show declares.
//
// Noise in the stamps shows in both directions of a link alike. A queue or a single bad stamp shows in one, and a queue
// also puts the offset out. So each direction is measured apart, and the quieter one is believed.
#pragma once

#include <array>
#include <cstddef>

#include "base/time.hpp"

namespace corvane::timing {

class NoiseMeter {
 public:
  /// One message: our stamp of it, and how far the neighbour's stamp was ahead, in ns from any fixed origin.
  struct Point {
    LocalTime at;
    double ahead = 0;
  };

  /// `variance` is what the show declares of one stamp, in ns². Heat bends the readings by up to `drift_ppb` a second.
  NoiseMeter(double variance, double drift_ppb) : variance_(2 * variance), drift_ppb_(drift_ppb) {}

  void add(Point inward, Point outward);

  /// The next points have a new origin.
  void forget_origin() { inward_.points = outward_.points = 0; }

  /// What to allow, in ns, for noise that so few points may not have shown yet.
  double unmeasured() const;

  /// The variance of the stamps, as a multiple of the declared one. Never under 1.
  double ratio() const;

  /// True when the latest points are far out in both directions, which neither the noise nor one bad stamp explains.
  bool is_disturbed() const { return inward_.surprised && outward_.surprised; }

  /// True when both directions have lately been well over the noise that has been learned.
  bool is_rising() const { return std::min(inward_.lately, outward_.lately) > 3 * ratio(); }

  /// True when the noise that has been learned has stopped, though it takes two seconds or more to unlearn.
  bool has_ended() const { return ratio() > 1 && std::min(inward_.quiet, outward_.quiet) >= kQuietErrors; }

 private:
  static constexpr int kQuietErrors = 4;

  struct Direction {
    std::array<Point, 2> before;
    int points = 0;
    std::array<double, 9> latest{};  ///< squared errors, as multiples of the declared variance
    std::size_t errors = 0;
    double ratio = 1;
    double lately = 1;       ///< a much shorter average
    bool surprised = false;  ///< by the latest error
    int quiet = 0;           ///< how many errors in a row were far under the noise, and within the declared one
  };

  void add(Direction& direction, Point point) const;
  static void learn(Direction& direction, double error);

  double variance_;  ///< of a point, which has a stamp from each end
  double drift_ppb_;
  Direction inward_;
  Direction outward_;
};

}  // namespace corvane::timing
