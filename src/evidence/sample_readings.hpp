// Picks the readings of a node's sample clock out of its records.
#pragma once

#include <optional>
#include <utility>

#include "evidence/records.hpp"

namespace corvane::evidence {

/// A reading of the clock is one of the sample clock too, unless it follows one of the sample clock's own.
class SampleReadings {
 public:
  /// Give it every record of the node, in order.
  std::optional<ShowTime> take(const Fact& fact) {
    if (std::holds_alternative<Boot>(fact)) separate_ = false;
    if (const auto* samples = std::get_if<SampleClockReading>(&fact)) {
      separate_ = true;
      return samples->count;
    }
    const auto* clock = std::get_if<ClockReading>(&fact);
    return clock && !std::exchange(separate_, false) ? std::optional(clock->reading) : std::nullopt;
  }

 private:
  bool separate_ = false;
};

}  // namespace corvane::evidence
