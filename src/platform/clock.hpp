// A node's oscillator, its steerable clock, and the sample clock that drives its converters.
#pragma once

#include <optional>

#include "base/timeline.hpp"
#include "timing/status.hpp"

namespace corvane::platform {

class Clock {
 public:
  virtual ~Clock() = default;

  /// The instant of the present turn. It does not advance within a turn.
  virtual LocalTime now() const = 0;

  /// The battery-backed time of day. It may be wrong by any amount, and serves only to found show time.
  virtual ShowTime calendar() const = 0;

  /// What the hardware of a port does to its stamps. A host's may change before any run().
  virtual timing::StampQuality stamp_quality(PortId /*port*/) const { return {}; }

  /// A fresh reading of the node's outside reference. Empty if it has none, or if that is lost.
  virtual std::optional<timing::ReferenceReading> read_reference() { return std::nullopt; }

  /// Runs the clock along `timeline` from now() on. Unless that continues the last one, the clock steps.
  virtual void steer(const Timeline& timeline) = 0;

  /// The same for the sample clock, which is the clock until it is given a `count` of its own, and again once it is
  /// given none. Show time is its count plus `renumbering`.
  virtual void steer_samples(const std::optional<Timeline>& count, Duration renumbering) = 0;
};

}  // namespace corvane::platform
