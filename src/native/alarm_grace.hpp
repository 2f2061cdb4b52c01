// How late a resting first lane may be before its switches wake the standby. See journal/one-slow-core.md.
#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace corvane::native {

/// A lane that shares its core waits behind the others after each rest. To wake the standby for that would do the work
/// twice, just when the machine has no time for it. So the grace follows the worst that has lately been usual.
class AlarmGrace {
 public:
  static constexpr Duration kLeast = 250us;

  /// A turn has ended so long after it was to begin.
  void note(Duration late, Duration latency) {
    least_ = std::max(latency / 20 - kLeast, kLeast);
    most_ = std::max({(latency - kShortestPath) / 3, latency / 10, kLeast});
    peak_ = std::max(std::min(late, most_), peak_ - peak_ / kTurnsToForget);
  }

  Duration get() const { return std::min(least_ + peak_, most_); }

 private:
  static constexpr int kTurnsToForget = 64;

  /// A packet, the skew window, the switches and the standby's turn. Of the rest, the lane's rest takes a third too.
  static constexpr Duration kShortestPath = 7ms;

  Duration peak_{};
  Duration least_ = kLeast;
  Duration most_ = kLeast;
};

}  // namespace corvane::native
