// The simulator's model of kernel stamps: how much longer than the cable a stamped message seems to take.
#pragma once

#include <cmath>

#include "base/random.hpp"
#include "evidence/true_time.hpp"

namespace corvane::physics {

/// Harsher throughout than the rig's round trips on a busy machine (journal/kernel-stamps.md). The delay is all the
/// sender's: a floor, and spells of a second or so in which its core is slow, or in which whole trains are often late.
class KernelNoise {
 public:
  /// The median of the draws, as a node of the rig would measure it.
  static constexpr Duration kUsual = 105ns;

  explicit KernelNoise(Random random) : random_(random) {}

  Duration draw(TrueTime at) {
    if (at >= spell_ends_) {
      spell_ends_ = at + from_seconds(exponential(1));
      slow_ns_ = random_.chance(0.15) ? random_.uniform(0, 90) : 0;
      late_share_ = random_.chance(0.06) ? 0.5 : 0.045;
    }
    const double late_ns = random_.chance(late_share_) ? random_.uniform(30, 450) : 0;
    return Duration{std::llround(kFloorNs + slow_ns_ + late_ns + exponential(24))};
  }

 private:
  static constexpr double kFloorNs = 85;

  double exponential(double mean) { return -mean * std::log(1 - random_.uniform()); }

  Random random_;
  TrueTime spell_ends_;
  double slow_ns_ = 0;
  double late_share_ = 0;
};

}  // namespace corvane::physics
