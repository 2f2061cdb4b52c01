// When the nodes stay awake between their turns.
#include "rig/vigil.hpp"

#include <gtest/gtest.h>

namespace corvane::rig {
namespace {

constexpr TrueTime kStart{1'000'000'000};

TEST(AVigil, OutlastsTheRestBetweenTwoLooksAndEndsSoonAfterTheLastSign) {
  Vigil vigil;
  EXPECT_FALSE(vigil.is_kept(kStart));
  vigil.note_dear_timers(kStart);
  EXPECT_TRUE(vigil.is_kept(kStart + 2 * Vigil::kRest));
  EXPECT_FALSE(vigil.is_kept(kStart + Vigil::kLasts));
}

TEST(AVigil, IsGivenUpOnAHostWhoseTimersAreAlwaysDear) {
  Vigil vigil;
  TrueTime now = kStart;
  for (; now < kStart + 10s; now = now + Vigil::kRest) {
    vigil.note_dear_timers(now);
    EXPECT_TRUE(now < kStart + Vigil::kLongest + Vigil::kLasts || !vigil.is_kept(now));
  }
  vigil.note_dear_timers(now + 1s);
  EXPECT_TRUE(vigil.is_kept(now + 1s)) << "a new spell";
}

}  // namespace
}  // namespace corvane::rig
