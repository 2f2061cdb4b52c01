// The simulator's model of kernel stamps: how much longer than the cable a stamped message seems to take.
#pragma once

#include <cmath>

#include "base/random.hpp"
#include "evidence/true_time.hpp"

namespace corvane::physics {

/// Fitted to the quickest of a train's probes on a busy virtual machine (journal/kernel-stamps.md). The delay is all
/// the sender's: a floor, a spell in which its core is slow, a spread, and now and then a whole train that is late.
class KernelNoise {
 public:
  explicit KernelNoise(Random random) : random_(random) {}

  Duration draw(TrueTime at) {
    if (at >= spell_ends_) {
      spell_ends_ = at + from_seconds(exponential(kSpellSeconds));
      spell_ns_ = random_.uniform(0, kSlowestSpellNs);
    }
    const double late = random_.chance(kLateShare) ? exponential(kLateNs) : 0;
    return Duration{std::llround(kFloorNs + spell_ns_ + exponential(kSpreadNs) + late)};
  }

 private:
  static constexpr double kFloorNs = 85;
  static constexpr double kSlowestSpellNs = 50;
  static constexpr double kSpellSeconds = 2;
  static constexpr double kSpreadNs = 30;
  static constexpr double kLateShare = 0.04;
  static constexpr double kLateNs = 180;

  double exponential(double mean) { return -mean * std::log(1 - random_.uniform()); }

  Random random_;
  TrueTime spell_ends_;
  double spell_ns_ = 0;
};

}  // namespace corvane::physics
