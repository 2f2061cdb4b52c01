// When a native device rests from its media.
#include "native/pacer.hpp"

#include <gtest/gtest.h>

namespace corvane::native {
namespace {

constexpr LocalTime kNow{1'000'000'000};

TEST(APacer, NeverHoldsUpADeviceWithFewStreams) {
  Pacer pacer(4ms);
  for (LocalTime now = kNow; now < kNow + 20ms; now += 1ms) {
    pacer.note(now, 8, true);
    EXPECT_EQ(pacer.rest_ends(now), LocalTime::never());
  }
}

TEST(APacer, RestsABusyDeviceForASixteenthOfTheLatencyButNotWhilePacketsWait) {
  Pacer pacer(4ms);
  pacer.note(kNow, 512, false);
  EXPECT_EQ(pacer.rest_ends(kNow), LocalTime::never());
  pacer.note(kNow + 100us, 3, true);
  EXPECT_EQ(pacer.rest_ends(kNow + 100us), kNow + 250us);
  EXPECT_EQ(pacer.rest_ends(kNow + 250us), LocalTime::never());
}

}  // namespace
}  // namespace corvane::native
