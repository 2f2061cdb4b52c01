// Brings a clock onto the estimate of show time: set once, and then only slewed.
#pragma once

#include <optional>

#include "base/timeline.hpp"

namespace corvane::timing {

class Steering {
 public:
  Steering() = default;

  /// A clock that is set already.
  explicit Steering(const Timeline& timeline) : timeline_(timeline) {}

  /// Sets the clock if it has never been set, and otherwise changes its rate if that is due. True when it did either.
  bool steer(const Timeline& target, LocalTime now);

  const std::optional<Timeline>& timeline() const { return timeline_; }

  /// When a slew will have arrived, and must be ended.
  LocalTime arrives_at() const { return arrives_at_; }

 private:
  std::optional<Timeline> timeline_;
  LocalTime arrives_at_ = LocalTime::never();
};

}  // namespace corvane::timing
