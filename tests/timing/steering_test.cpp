// The clock is set once, and after that it only slews.
#include "timing/steering.hpp"

#include <gtest/gtest.h>

#include "timing/limits.hpp"

namespace corvane::timing {
namespace {

TEST(Steering, SlewsALargeErrorAwayAt500PpmWithoutAStepOrAnOvershoot) {
  Steering steering;
  LocalTime now;
  steering.steer({.rate = 20e-6}, now);
  const Timeline target{.reading = ShowTime{} + 3ms, .rate = 20e-6};
  for (; now < LocalTime{} + 6100ms; now = std::min(now + kInterval, steering.arrives_at())) {
    const ShowTime before = steering.timeline()->show_time(now);
    steering.steer(target, now);
    ASSERT_EQ(steering.timeline()->show_time(now), before);
    ASSERT_LE(std::abs(steering.timeline()->rate - target.rate), kFastestSlew * 1.000001);
    ASSERT_LE(before, target.show_time(now) + 5ns);
  }
  EXPECT_LT(abs(steering.timeline()->show_time(now) - target.show_time(now)), 5ns);
  EXPECT_NEAR(steering.timeline()->rate, target.rate, 10e-9);
}

TEST(Steering, ASlewEndsByItselfIfTheClockIsNotSteeredAgain) {
  for (const Duration error : {Duration{20ns}, Duration{-350ns}, Duration{1ms}}) {
    Steering steering;
    steering.steer({.rate = 20e-6}, {});
    const Timeline target{.reading = ShowTime{} + error, .rate = 20e-6};
    steering.steer(target, LocalTime{} + 1s);
    const LocalTime later = LocalTime{} + 10s;
    EXPECT_LE(abs(steering.timeline()->show_time(later) - target.show_time(later)), 2ns);
    EXPECT_LE(abs(steering.timeline()->local_time(target.show_time(later)) - later), 2ns);
  }
}

TEST(Steering, ACautiousSlewGivesWayToAFasterOneToTheSameTarget) {
  Steering steering;
  steering.steer({}, {});
  const Timeline target{.reading = ShowTime{} + 40us};
  steering.steer_at(20e-6, target, LocalTime{} + 1s);
  steering.steer(target, LocalTime{} + 1100ms);
  const LocalTime soon = LocalTime{} + 1100ms + kInterval;
  EXPECT_LE(abs(steering.timeline()->show_time(soon) - target.show_time(soon)), 2ns);
}

TEST(Steering, ALeaderThatIsYearsAwayIsStillOnlySlewedTowards) {
  Steering steering;
  steering.steer({}, {});
  steering.steer({{}, ShowTime{} + 24h * 3650}, LocalTime{} + 1s);
  EXPECT_DOUBLE_EQ(steering.timeline()->rate, kFastestSlew);
}

}  // namespace
}  // namespace corvane::timing
