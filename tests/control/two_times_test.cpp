// A controller that hears devices on two times.
#include <gtest/gtest.h>

#include "control/leader/show_time_estimator.hpp"
#include "control/table/table.hpp"

namespace corvane::control {
namespace {

constexpr ShowTime kNoon{1'800'000'000'000'000'000};

Status status_of(Life device, ShowTime time, timing::LockState state) {
  Status status;
  status.device = device;
  status.time = time;
  status.health.clock.state = state;
  return status;
}

TEST(TwoTimes, ALockedDeviceAtOnceDisplacesASurvivorThatIsAhead) {
  ShowTimeEstimator teller;
  teller.hear(status_of(1, kNoon + 9s, timing::LockState::unlocked), {});
  teller.hear(status_of(2, kNoon, timing::LockState::locked), {});
  teller.hear(status_of(1, kNoon + 9s, timing::LockState::unlocked), {});
  EXPECT_EQ(teller.show_time({}), kNoon);
}

TEST(TwoTimes, ACueThatIsTooFarAheadTakesTheNearerOnesWithItButNotThoseForAGivenTime) {
  Table table;
  table.cues = {{.at = media::sample_at(kNoon + 5s), .scheduled = true, .request = 1, .change = {}},
                {.at = media::sample_at(kNoon + kLongestLead - 100ms), .request = 2, .change = {}},
                {.at = media::sample_at(kNoon + kLongestLead + 100ms), .request = 3, .change = {}}};
  table.fold_cues(media::sample_at(kNoon));
  ASSERT_EQ(table.cues.size(), 1);
  EXPECT_EQ(table.cues.front().request, 1);
}

}  // namespace
}  // namespace corvane::control
