#include "native/alarm_grace.hpp"

#include <gtest/gtest.h>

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
  grace.note(50ms, 100ms);
  EXPECT_EQ(grace.get(), 10ms);
}

}  // namespace
}  // namespace corvane::native
