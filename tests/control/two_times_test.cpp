// A controller that hears devices on two times.
#include <gtest/gtest.h>

#include "control/leader/show_time_estimator.hpp"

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

TEST(TwoTimes, TheSurerOfTwoUnlockedDevicesGivesTheTimeWhicheverIsAheadOrHeardFirst) {
  using enum timing::Reason;
  const std::pair<timing::Reason, timing::Reason> pairs[] = {{bound_too_wide, provisional_time},
                                                             {bound_too_wide, no_majority},
                                                             {slewing, no_source},
                                                             {no_majority, provisional_time},
                                                             {no_source, no_grandmaster}};
  for (const auto& [sure, unsure] : pairs) {
    for (const Duration ahead : {-120s, 120s}) {
      ShowTimeEstimator teller;
      for (Duration now{}; now < 10s; now += 1s) {
        for (const Life device : {1, 2}) {
          Status status = status_of(device, kNoon + now + (device == 1 ? ahead : 0s), timing::LockState::unlocked);
          status.health.clock.reason = device == 1 ? unsure : sure;
          teller.hear(status, LocalTime{} + now);
          if (now == 0s && device == 1) continue;
          EXPECT_EQ(teller.time_despite_slow_reports(LocalTime{} + now), kNoon + now);
        }
      }
    }
  }
}

TEST(TwoTimes, ALockedDeviceAtOnceDisplacesASurvivorThatIsAhead) {
  ShowTimeEstimator teller;
  teller.hear(status_of(1, kNoon + 9s, timing::LockState::unlocked), {});
  teller.hear(status_of(2, kNoon, timing::LockState::locked), {});
  teller.hear(status_of(1, kNoon + 9s, timing::LockState::unlocked), {});
  EXPECT_EQ(teller.show_time({}), kNoon);
}

TEST(TwoTimes, TheEstimateGoesBackAtOnceWithTheDeviceThatGaveIt) {
  ShowTimeEstimator teller;
  const Status before = status_of(1, kNoon + 3s, timing::LockState::locked);
  teller.hear(before, {});
  teller.hear_answer(before, {});
  teller.hear(status_of(1, kNoon, timing::LockState::locked), LocalTime{} + 10ms);
  EXPECT_EQ(teller.time_despite_slow_reports(LocalTime{} + 10ms), kNoon);
}

}  // namespace
}  // namespace corvane::control
