#include "native/alarm_grace.hpp"

#include <gtest/gtest.h>

#include "platform/lane_schedule.hpp"

namespace corvane::native {
namespace {

TEST(AlarmGrace, CoversALanesUsualLatenessAndSoonForgetsAStall) {
  AlarmGrace grace;
  const auto take_turns = [&](int turns, Duration late) {
    for (int turn = 0; turn < turns; ++turn) grace.note(late, 10ms);
  };
  take_turns(10, 300us);
  EXPECT_EQ(grace.get(), 300us + AlarmGrace::kLeast);
  take_turns(1, 50ms);
  EXPECT_EQ(grace.get(), 1ms);
  take_turns(100, 300us);
  EXPECT_EQ(grace.get(), 300us + AlarmGrace::kLeast);
}

TEST(AlarmGrace, IsLongerWhereTheLatencyHasRoom) {
  AlarmGrace grace;
  grace.note(0ns, 100ms);
  EXPECT_GT(grace.get(), 4ms);
  grace.note(25ms, 100ms);
  EXPECT_GT(grace.get(), 25ms);
}

TEST(AlarmGrace, LeavesTheStandbyTimeAfterTheLongestRest) {
  for (Duration latency = 10ms; latency <= 2s; latency += 1ms) {
    AlarmGrace grace;
    grace.note(10s, latency);
    EXPECT_GE(latency - platform::longest_rest(latency) - grace.get(), 4ms + latency / 4) << latency.count();
  }
}

}  // namespace
}  // namespace corvane::native
