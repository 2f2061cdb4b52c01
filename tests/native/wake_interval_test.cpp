#include "native/wake_interval.hpp"

#include <gtest/gtest.h>

namespace corvane::native {
namespace {

constexpr TrueTime kStart = TrueTime{} + 1h;

Duration settled(Duration shortest, PerLeg<std::optional<Duration>> of_switches) {
  WakeInterval interval;
  interval.update(kStart, shortest, of_switches);
  return interval.update(kStart + 1min, shortest, of_switches);
}

TEST(AWakeInterval, TakesATwelfthOfTheShortestLatencyAtMost) {
  EXPECT_EQ(settled(2s, {2s, 2s}), 8ms);
  EXPECT_EQ(settled(95ms, {2s, 2s}), 4ms);
  EXPECT_EQ(settled(24ms, {2s, 2s}), 2ms);
  EXPECT_EQ(settled(23ms, {2s, 2s}), 0ms);
}

TEST(AWakeInterval, IsNoLongerThanEverySwitchThatIsPluggedInHasRoomFor) {
  EXPECT_EQ(settled(2s, {2s, 50ms}), 4ms);
  EXPECT_EQ(settled(2s, {0ms, 2s}), 0ms) << "red may lead to another maker's receiver";
  EXPECT_EQ(settled(2s, {std::nullopt, 2s}), 8ms);
  EXPECT_EQ(settled(2s, {}), 0ms);
}

TEST(AWakeInterval, ShrinksAtOnceAndGrowsOnlyAfterTheReceiversHaveChanged) {
  WakeInterval interval;
  const auto at = [&](Duration since, Duration latency) { return interval.update(kStart + since, latency, {2s, 2s}); };
  EXPECT_EQ(at(0s, 100ms), 0ms);
  EXPECT_EQ(at(2s, 100ms), 8ms);
  EXPECT_EQ(at(3s, 30ms), 2ms);
  EXPECT_EQ(at(9s, 100ms), 2ms);
  EXPECT_EQ(at(10s, 100ms), 2ms);
  EXPECT_EQ(at(11s, 100ms), 8ms);
}

}  // namespace
}  // namespace corvane::native
