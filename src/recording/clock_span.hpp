// A stretch of true time over which a steered clock ran straight.
#pragma once

#include "base/time.hpp"
#include "evidence/true_time.hpp"

namespace corvane::recording {

struct ClockSpan {
  TrueTime began;
  ShowTime first;
  TrueTime ended;
  ShowTime last;

  /// When the clock showed `reading`.
  TrueTime when(ShowTime reading) const {
    if (last == first) return began;
    return began + from_seconds(seconds(reading - first) * seconds(ended - began) / seconds(last - first));
  }
};

}  // namespace corvane::recording
