#include "native/shared_wake.hpp"

#include <gtest/gtest.h>

namespace corvane::native {
namespace {

TEST(ControlsSleep, EndsWithALanesUnlessItIsShortOrThatLaneHasLongBeenStill) {
  constexpr TrueTime kLane = TrueTime{} + 1h + 700us;
  EXPECT_EQ(with_lane(kLane + 20'001us, kLane + 1ms, kLane), kLane + 21ms);
  EXPECT_EQ(with_lane(kLane + 21ms, kLane + 1ms, kLane), kLane + 21ms);
  EXPECT_EQ(with_lane(kLane + 5'100us, kLane + 1ms, kLane), kLane + 5'100us);
  EXPECT_EQ(with_lane(kLane + 1s + 20'001us, kLane + 1s, kLane), kLane + 1s + 20'001us);
}

TEST(ControlsSleep, EndsOnTheMachinesGridUnlessItIsShort) {
  constexpr TrueTime kInstant = TrueTime{} + 1h;
  EXPECT_EQ(on_wake_grid(kInstant + 17ms, kInstant + 1ms, 8ms), kInstant + 24ms);
  EXPECT_EQ(on_wake_grid(kInstant + 24ms, kInstant + 1ms, 8ms), kInstant + 24ms);
  EXPECT_EQ(on_wake_grid(kInstant + 13ms, kInstant + 1ms, 8ms), kInstant + 13ms);
}

}  // namespace
}  // namespace corvane::native
