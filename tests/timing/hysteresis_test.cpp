// A lock whose bound is at the limit must not flicker.
#include <gtest/gtest.h>

#include "timing/limits.hpp"
#include "timing/lock.hpp"

namespace corvane::timing {
namespace {

TEST(Hysteresis, ALockThatNeverLastsUntilTheNextPulseIsGivenUpUntilItWould) {
  Hysteresis hysteresis;
  LocalTime now = LocalTime{} + 1h;
  int late_locks = 0;
  for (int pulse = 0; pulse < 200; ++pulse, now += kInterval) {
    const LockState state = hysteresis.apply(LockState::locked, 1.4 * kLockedNs, now, now);
    late_locks += pulse >= 24 && state == LockState::locked;
    hysteresis.apply(LockState::holdover, 1.4 * kLockedNs, now, now + kInterval / 2);
  }
  EXPECT_EQ(late_locks, 0);
  EXPECT_EQ(hysteresis.apply(LockState::locked, 0.5 * kLockedNs, now, now), LockState::locked);
}

TEST(Hysteresis, AFirstLockWaitsBrieflyUntilItWouldLastUntilTheNextPulse) {
  const LocalTime now = LocalTime{} + 1h;
  for (const auto& [ahead, wait] : {std::pair<double, Duration>(0.9, kInterval), {1.4, 1s}}) {
    Hysteresis hysteresis;
    EXPECT_EQ(hysteresis.apply(LockState::locked, 1.4 * kLockedNs, now, now), LockState::holdover);
    EXPECT_EQ(hysteresis.apply(LockState::locked, ahead * kLockedNs, now + wait, now + wait), LockState::locked);
  }
}

}  // namespace
}  // namespace corvane::timing
