// Chooses the interval of a device's platform::WakeGrid, from the show's latencies and from what its switches allow.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/ids.hpp"
#include "evidence/true_time.hpp"
#include "platform/wake_grid.hpp"

namespace corvane::native {

/// The shortest latency that a receiver may still have. A device learns of a longer one before they change to it.
class ShortestLatency {
 public:
  static constexpr Duration kBeforeGrowing = 2s;

  /// Zero for the first kBeforeGrowing.
  Duration update(TrueTime now, Duration told) {
    if (std::exchange(told_, told) != told) told_since_ = now;
    if (told < settled_ || now - told_since_ >= kBeforeGrowing) settled_ = told;
    return settled_;
  }

 private:
  Duration settled_{};
  Duration told_{};
  TrueTime told_since_;
};

/// `of_switches` has the latency for which each leg's switch takes packets in bursts: zero if it takes none, and empty
/// if the leg is not plugged in.
inline Duration choose_wake_interval(Duration shortest_latency, PerLeg<std::optional<Duration>> of_switches) {
  Duration latency = of_switches.red || of_switches.blue ? shortest_latency : 0ns;
  for (const Leg leg : kLegs) latency = std::min(latency, of_switches[leg].value_or(latency));
  return platform::wake_interval_for(latency);
}

}  // namespace corvane::native
