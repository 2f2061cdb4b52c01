// True time in the rig: the host's monotonic clock, counted from the instant at which the run began.
#pragma once

#include <sys/syscall.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <ctime>

#include "evidence/true_time.hpp"
#include "rig/correction.hpp"
#include "rig/forecast.hpp"
#include "rig/lockstep.hpp"

namespace corvane::rig {

inline HostTime host_now() {
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC, &now);
  return {now.tv_sec * 1'000'000'000 + now.tv_nsec};
}

/// A preloaded library, such as the tests' fake clock, sees only the calls that go through the C library.
inline const bool kLibraryIsPreloaded = std::getenv("LD_PRELOAD") != nullptr;

/// A signal may end the sleep early.
[[gnu::always_inline]] inline void sleep_until(HostTime time) {
  const timespec until{time.ns / 1'000'000'000, time.ns % 1'000'000'000};
#if defined(__x86_64__)
  // Waking in the C library would cost three more cold pages, before a Forecast could ask for them.
  if (!kLibraryIsPreloaded) {
    long call = SYS_clock_nanosleep;
    asm volatile("xor %%r10d, %%r10d; syscall"
                 : "+a"(call)
                 : "D"(long{CLOCK_MONOTONIC}), "S"(long{TIMER_ABSTIME}), "d"(&until)
                 : "rcx", "r10", "r11", "cc", "memory");
    return;
  }
#endif
  clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &until, nullptr);
}

/// Nothing else in the rig converts between the two. Each thread needs its own copy.
class RigClock {
 public:
  explicit RigClock(HostTime epoch, const Correction* correction = nullptr) : epoch_(epoch), correction_(correction) {}

  /// In lockstep, true time is whatever the launcher last set, and nobody sleeps by this clock.
  explicit RigClock(const Lockstep& lockstep) : stepped_(&lockstep.time()) {}

  /// It never goes back.
  TrueTime now() const {
    if (stepped_) return stepped_->load(std::memory_order_relaxed);
    return latest_ = std::max(latest_, at(host_now()));
  }
  TrueTime at(HostTime host) const { return TrueTime{} + (host - epoch_) + correction(host); }
  void sleep_until(TrueTime time) const {
    const HostTime nearly = epoch_ + Duration{time.ns};
    rig::sleep_until(nearly - correction(nearly - correction(nearly)));
  }

  void foresee(Forecast& forecast) const { forecast.will_read(correction_); }

  HostTime epoch() const { return epoch_; }

 private:
  Duration correction(HostTime host) const { return correction_ ? correction_->at(host) : 0ns; }

  HostTime epoch_;
  const Correction* correction_ = nullptr;
  const std::atomic<TrueTime>* stepped_ = nullptr;
  mutable TrueTime latest_{-TrueTime::never().ns};
};

/// The first multiple of `period` after `time`. Processes that sleep until it share one timer interrupt.
template <class Base>
constexpr Instant<Base> next_tick(Instant<Base> time, Duration period) {
  return {(time.ns / period.count() + 1) * period.count()};
}

}  // namespace corvane::rig
