// Chooses the interval of a device's platform::WakeGrid, from the show's latencies and from what its switches allow.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/ids.hpp"
#include "evidence/true_time.hpp"
#include "platform/wake_grid.hpp"

namespace corvane::native {

class WakeInterval {
 public:
  /// A device learns of a longer latency before its receivers have changed to it.
  static constexpr Duration kBeforeGrowing = 2s;

  /// `of_switches` has the latency for which each leg's switch takes packets in bursts: zero if it takes none, and
  /// empty if the leg is not plugged in.
  Duration update(TrueTime now, Duration shortest_latency, PerLeg<std::optional<Duration>> of_switches) {
    Duration latency = of_switches.red || of_switches.blue ? shortest_latency : 0ns;
    for (const Leg leg : kLegs) latency = std::min(latency, of_switches[leg].value_or(latency));
    const Duration allowed = platform::wake_interval_for(latency);
    if (std::exchange(allowed_, allowed) != allowed) allowed_since_ = now;
    if (allowed < interval_ || now - allowed_since_ >= kBeforeGrowing) interval_ = allowed;
    return interval_;
  }

 private:
  Duration interval_{};
  Duration allowed_{};
  TrueTime allowed_since_;
};

}  // namespace corvane::native
