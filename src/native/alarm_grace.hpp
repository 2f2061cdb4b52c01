// How late a resting first lane may be before its switches wake the standby. See journal/cheap-turns.md.
#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace corvane::native {

/// A lane that shares its core waits behind the others after each rest. To wake the standby for that would do the work
/// twice, so the grace follows the worst that has lately been usual.
class AlarmGrace {
 public:
  static constexpr Duration kLeast = 250us;

  /// A turn has ended so long after it was to begin.
  void note(Duration late, Duration latency) {
    most_ = std::max(latency / 10, kLeast);
    least_ = std::max(most_ / 2 - kLeast, kLeast);
    peak_ = std::max(std::min(late, most_), peak_ - peak_ / kTurnsToForget);
  }

  Duration get() const { return std::min(least_ + peak_, most_); }

 private:
  static constexpr int kTurnsToForget = 64;

  Duration peak_{};
  Duration least_ = kLeast;
  Duration most_ = kLeast;
};

}  // namespace corvane::native
