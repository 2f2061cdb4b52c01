// The hardware that a node keeps time by. A rack has its machine's; a rehearsal hands in models through its Probe.
#pragma once

#include <optional>

#include "base/forecast.hpp"
#include "base/ids.hpp"
#include "evidence/true_time.hpp"
#include "timing/status.hpp"

namespace corvane::native {

/// A node's oscillator, as a function of machine_now(). Control and the lanes call it at once, so both methods must be
/// safe on every thread and in real time. All threads must get the same reading for the same instant.
class Crystal {
 public:
  virtual ~Crystal() = default;

  /// Never decreases as `at` grows. `at` is not in the future, and may be as old as the oldest unread frame.
  virtual LocalTime read(TrueTime at) const = 0;

  /// The instant at which it reads `reading`.
  virtual TrueTime when(LocalTime reading) const = 0;

  virtual void forecast(Forecast& forecast) const { forecast.will_use(*this, kCacheLineBytes); }
};

/// How a memory port stamps PTP's event messages. A frame's time in the ring is the same number at both ends of its
/// cable, so a real port's stamps are exact, and this base class leaves them so. Only control calls it.
class PortStamps {
 public:
  virtual ~PortStamps() = default;

  /// `exact` is the crystal's reading when the frame's first bit passed the port.
  virtual LocalTime stamp(Leg /*leg*/, LocalTime exact) { return exact; }

  virtual timing::StampQuality quality(Leg /*leg*/) const { return {}; }
};

/// A grandmaster's outside reference. Only control calls it.
class Reference {
 public:
  struct Reading {
    TrueTime at;
    ShowTime time;
    Duration error{};
  };

  virtual ~Reference() = default;

  /// Empty while the reference is lost.
  virtual std::optional<Reading> read() = 0;
};

}  // namespace corvane::native
