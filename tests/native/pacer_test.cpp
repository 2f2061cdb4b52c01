// When a native device rests from its media.
#include "native/pacer.hpp"

#include <gtest/gtest.h>

namespace corvane::native {
namespace {

constexpr LocalTime kNow{1'000'000'000};

TEST(Pacer, AtALongLatencyOnePacketBeginsARest) {
  Pacer pacer(96ms);
  pacer.note(LocalTime{} + 1s, 1, true);
  EXPECT_EQ(pacer.rest_ends(LocalTime{} + 1s), LocalTime{} + 1006ms);
}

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

TEST(APacerWhoseRestGatheredABurst, RestsFromTheNextPacketUntilTheBurstsEnd) {
  Pacer pacer(16ms);
  const LocalTime start{1'000'000'000};
  pacer.expect_bursts();
  pacer.note(start, 16, true);
  pacer.note(start + 1ms, 6, true);
  EXPECT_EQ(pacer.rest_ends(start + 1ms), LocalTime::never());
  pacer.note(start + 2ms, 1, true);
  EXPECT_EQ(pacer.rest_ends(start + 2ms), start + 3ms);
  pacer.note(start + 3ms, 1, true);
  pacer.note(start + 4ms, 1, true);
  EXPECT_EQ(pacer.rest_ends(start + 4ms), LocalTime::never()) << "that rest gathered too few";
}

}  // namespace
}  // namespace corvane::native
