// True time in the rig: the host's monotonic clock, counted from the instant at which the run began.
#pragma once

#include <ctime>

#include "evidence/true_time.hpp"

namespace corvane::rig {

/// The same in every process of one machine.
using HostTime = Instant<struct HostBase>;

inline HostTime host_now() {
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC, &now);
  return {now.tv_sec * 1'000'000'000 + now.tv_nsec};
}

/// A signal may end the sleep early.
inline void sleep_until(HostTime time) {
  const timespec until{time.ns / 1'000'000'000, time.ns % 1'000'000'000};
  clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &until, nullptr);
}

/// Nothing else in the rig converts between the two, so a time agreed between machines would replace only this.
class RigClock {
 public:
  explicit RigClock(HostTime epoch) : epoch_(epoch) {}

  TrueTime now() const { return {(host_now() - epoch_).count()}; }
  void sleep_until(TrueTime time) const { rig::sleep_until(epoch_ + Duration{time.ns}); }

 private:
  HostTime epoch_;
};

/// The first multiple of `period` after `time`. Processes that sleep until it share one timer interrupt.
template <class Base>
constexpr Instant<Base> next_tick(Instant<Base> time, Duration period) {
  return {(time.ns / period.count() + 1) * period.count()};
}

}  // namespace corvane::rig
