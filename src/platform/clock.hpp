// A node's oscillator, and the steerable clock that drives its converters.
#pragma once

#include "base/timeline.hpp"

namespace corvane::platform {

class Clock {
 public:
  virtual ~Clock() = default;

  /// The instant of the present turn. It does not advance within a turn.
  virtual LocalTime now() const = 0;

  /// The battery-backed time of day. It may be wrong by any amount, and serves only to found show time.
  virtual ShowTime calendar() const = 0;

  /// Runs the clock along `timeline` from now() on. Unless that continues the last one, the clock steps.
  virtual void steer(const Timeline& timeline) = 0;
};

}  // namespace corvane::platform
