// A crystal: wrong by up to 20 ppm, wandering at random, and moved by heat.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <vector>

#include "base/random.hpp"
#include "physics/orders.hpp"

namespace corvane::physics {

inline constexpr double kMaxErrorPpm = 20;

/// Its rate is constant within each stretch of 67 ms. The last 68 s are kept, because stamps can be asked for late.
class Oscillator {
 public:
  /// `crystal` is the same in each of a node's lives, and `life` is not.
  Oscillator(const show::Oscillator& spec, Random crystal, Random life, TrueTime power_up);

  /// Reading ahead settles the rate up to `at`, so that later heat cannot change it.
  LocalTime read(TrueTime at) {
    if (at >= latest_.begins + kStretch) extend_to(at);
    return (at >= latest_.begins ? latest_ : stretch_at(at)).read(at);
  }

  /// The first instant at which it reads `reading` or more. For the future, that is if the present rate lasts.
  TrueTime when(LocalTime reading) const;

  void begin_heat(const BeginHeat& order);
  void end_heat(evidence::FaultId id, TrueTime now);

 private:
  static constexpr Duration kStretch{1 << 26};
  static constexpr std::int64_t kHistory = 1024;

  struct Stretch {
    TrueTime begins;
    LocalTime origin;
    double fraction = 0;  ///< of a nanosecond, beyond the origin
    double error = 0;     ///< +1e-6 runs 1 ppm fast

    LocalTime read(TrueTime at) const {
      const Duration elapsed = at - begins;
      return origin + elapsed + Duration{floor_of(fraction + error * static_cast<double>(elapsed.count()))};
    }
  };
  struct Heating {
    BeginHeat order;
    TrueTime ended = TrueTime::never();

    double ppm_at(TrueTime at) const;
  };

  /// std::floor is a call into the maths library unless the compiler may assume SSE4.
  static std::int64_t floor_of(double value) {
    const auto whole = static_cast<std::int64_t>(value);
    return whole - (value < static_cast<double>(whole));
  }
  void extend_to(TrueTime at);
  const Stretch& stretch_at(TrueTime at) const;
  std::int64_t oldest_kept() const { return std::max<std::int64_t>(0, stretches_ - kHistory); }

  Stretch latest_;
  Random random_;
  double unheated_ppm_;
  double limit_ppm_;
  double wander_ppm_;  ///< for each stretch
  std::int64_t stretches_ = 1;
  std::vector<Heating> heatings_;
  std::vector<Stretch> history_;
};

}  // namespace corvane::physics
