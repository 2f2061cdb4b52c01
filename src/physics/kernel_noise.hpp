// The simulator's model of kernel stamps: how much longer than the cable a stamped message seems to take.
#pragma once

#include <cmath>

#include "base/random.hpp"
#include "evidence/true_time.hpp"

namespace corvane::physics {

/// Fitted to the rig's round trips on a busy virtual machine (journal/kernel-stamps.md). The delay is all the sender's:
/// a floor, and spells of a second or so in which its core is slow, or in which whole trains are often late.
class KernelNoise {
 public:
  explicit KernelNoise(Random random) : random_(random) {}

  Duration draw(TrueTime at) {
    if (at >= spell_ends_) {
      spell_ends_ = at + from_seconds(exponential(1));
      slow_ns_ = random_.chance(0.35) ? random_.uniform(0, 100) : 0;
      late_share_ = random_.chance(0.08) ? 0.6 : 0.025;
    }
    const double late_ns = random_.chance(late_share_) ? random_.uniform(50, 550) : 0;
    return Duration{std::llround(kFloorNs + slow_ns_ + late_ns + exponential(6))};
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
