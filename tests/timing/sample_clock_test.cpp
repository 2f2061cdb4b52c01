#include "timing/sample_clock.hpp"

#include <gtest/gtest.h>

namespace corvane::timing {
namespace {

constexpr Timeline kClock{{}, ShowTime{1'800'000'000'000'000'000}};

Timeline ahead_by(Duration span) { return {{}, kClock.reading + span}; }

TEST(SampleClock, IsTheClockWhileTheBestTimeIsNearOrTooUncertainToJumpTo) {
  SampleClock samples;
  samples.follow(kClock, {ahead_by(500us)}, {});
  samples.follow(kClock, {ahead_by(3ms), 3ms}, {});
  EXPECT_FALSE(samples.is_separate());
  EXPECT_EQ(samples.show_time(), kClock);
}

TEST(SampleClock, TakesWholeMillisecondsAtOnceAndSlewsTheRestWithinASecond) {
  SampleClock samples;
  samples.follow(kClock, {kClock}, {});
  const Timeline best = ahead_by(-1h - 400us);
  samples.follow(kClock, {best}, {});
  EXPECT_EQ(samples.renumbering(), -1h);
  EXPECT_EQ(samples.count()->show_time({}), kClock.reading);
  EXPECT_TRUE(samples.is_off_course({}));
  const LocalTime arrival = samples.arrives_at();
  EXPECT_LE(arrival, LocalTime{} + 1s);
  EXPECT_LE(abs(samples.show_time()->show_time(arrival) - best.show_time(arrival)), 2ns);
}

TEST(SampleClock, RunsOnAProvisionalTimeAndJoinsTheClockThatIsSetByIt) {
  SampleClock samples;
  samples.follow(std::nullopt, {kClock}, {});
  EXPECT_TRUE(samples.count() && samples.is_separate());
  samples.follow(kClock, {kClock}, LocalTime{} + 1s);
  EXPECT_FALSE(samples.is_separate());
}

}  // namespace
}  // namespace corvane::timing
