#include "native/wake_interval.hpp"

#include <gtest/gtest.h>

namespace corvane::native {
namespace {

TEST(AWakeInterval, TakesATwelfthOfTheShortestLatencyAtMost) {
  EXPECT_EQ(choose_wake_interval(2s, {2s, 2s}), 8ms);
  EXPECT_EQ(choose_wake_interval(95ms, {2s, 2s}), 4ms);
  EXPECT_EQ(choose_wake_interval(24ms, {2s, 2s}), 2ms);
  EXPECT_EQ(choose_wake_interval(23ms, {2s, 2s}), 0ms);
}

TEST(AWakeInterval, IsNoLongerThanEverySwitchThatIsPluggedInHasRoomFor) {
  EXPECT_EQ(choose_wake_interval(2s, {2s, 50ms}), 4ms);
  EXPECT_EQ(choose_wake_interval(2s, {0ms, 2s}), 0ms) << "red may lead to another maker's receiver";
  EXPECT_EQ(choose_wake_interval(2s, {std::nullopt, 2s}), 8ms);
  EXPECT_EQ(choose_wake_interval(2s, {}), 0ms);
}

TEST(TheShortestLatency, ShrinksAtOnceAndGrowsOnlyAfterTheReceiversHaveChanged) {
  ShortestLatency shortest;
  const auto at = [&](Duration since, Duration told) { return shortest.update(TrueTime{} + 1h + since, told); };
  EXPECT_EQ(at(0s, 100ms), 0ms);
  EXPECT_EQ(at(2s, 100ms), 100ms);
  EXPECT_EQ(at(3s, 30ms), 30ms);
  EXPECT_EQ(at(9s, 100ms), 30ms);
  EXPECT_EQ(at(10s, 100ms), 30ms);
  EXPECT_EQ(at(11s, 100ms), 100ms);
}

}  // namespace
}  // namespace corvane::native
