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

TEST(SampleClock, EndsANeighboursSlewThoughNoFurtherCourseComes) {
  const LocalTime now = LocalTime{} + 1h;
  const Timeline course{now, ShowTime{} + 10h, 400e-6, now + 100ms, 0};
  SampleClock samples;
  samples.begin_on(course.slewed(now, 0));
  samples.follow_neighbour(course, {course}, now);
  EXPECT_LE(samples.arrives_at(), course.slew_ends);
  EXPECT_LT(abs(samples.show_time()->show_time(now + 400ms) - course.show_time(now + 400ms)), 1us);
}

}  // namespace
}  // namespace corvane::timing
