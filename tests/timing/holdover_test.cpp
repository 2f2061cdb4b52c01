#include "timing/holdover.hpp"

#include <gtest/gtest.h>

namespace corvane::timing {
namespace {

Estimate estimate_at(LocalTime time, Duration offset, double doubt_ns) {
  Estimate estimate;
  estimate.timeline = {LocalTime{}, ShowTime{} + 1h + offset};
  estimate.uncertainty.doubt = doubt_ns;
  estimate.uncertainty.as_of = estimate.uncertainty.linked_at = time;
  return estimate;
}

TEST(Holdover, ACourseThatIsKeptThroughAPoorLeadersTermTakesOnThatLeadersError) {
  const LocalTime first = LocalTime{} + 1s;
  const LocalTime later = first + 500ms;
  const Estimate good = estimate_at(first, 0us, 100);
  Estimate poor = estimate_at(later, 100us, 200'000);
  poor.uncertainty.inherited = 150'000;
  Holdover holdover(100);
  holdover.course(good, first);
  ASSERT_EQ(holdover.course(poor, later).show_time(later), good.timeline.show_time(later));
  const Estimate continued = holdover.to_lead_with(poor, later);
  EXPECT_EQ(continued.timeline.show_time(later), good.timeline.show_time(later));
  EXPECT_GE(continued.uncertainty.inherited, 150'000);
}

TEST(Holdover, GoesBackToARecentPoorEstimateAndNotToAGoodOneThatHasAgedMore) {
  const LocalTime first = LocalTime{} + 1s;
  const LocalTime later = first + 30s;
  const Estimate recent = estimate_at(later, 20us, 15'000);
  Holdover holdover(100);
  holdover.course(estimate_at(first, 0us, 100), first);
  ASSERT_EQ(holdover.course(recent, later), recent.timeline);
  EXPECT_EQ(holdover.course(estimate_at(later + kInterval, 70us, 100'000), later + kInterval), recent.timeline);
}

}  // namespace
}  // namespace corvane::timing
