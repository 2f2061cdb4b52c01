// A grandmaster's outside reference on real gear: a card's clock or the system's, which something else disciplines.
#pragma once

#include <string>

#include "native/host_clock.hpp"

namespace corvane::native {

/// It is only ever read.
class ReferenceClock final : public Reference {
 public:
  /// `name` is "system", or the path of a card's clock that keeps TAI.
  static Result<ReferenceClock> open(const std::string& name, ClockCalls& calls = ClockCalls::of_kernel());

  /// Empty when the card has gone, or while the kernel says that nothing disciplines the system's clock.
  std::optional<Reading> read() override;

 private:
  ReferenceClock(StampClock clock, ClockCalls& calls) : clock_(std::move(clock)), calls_(&calls) {}

  StampClock clock_;
  ClockCalls* calls_;
};

}  // namespace corvane::native
