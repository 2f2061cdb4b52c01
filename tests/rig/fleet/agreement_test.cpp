#include <gtest/gtest.h>

#include "base/random.hpp"
#include "rig/fleet/agreed_events.hpp"
#include "rig/fleet/rig_time.hpp"

namespace corvane::fleet {
namespace {

/// Machines whose clocks are hours and up to 160 ppm apart, on jittery paths that are slower one way round the loop.
struct Clocks {
  static constexpr show::MachineId kCount = 5;

  Clocks() {
    for (show::MachineId id = 0; id < kCount; ++id) times[id].begin(own(id), {});
  }

  MachineTime own(show::MachineId id) const {
    return MachineTime{} + id * 1h + elapsed + from_seconds(seconds(elapsed) * (id - 2) * 40e-6);
  }
  TrueTime reading(show::MachineId id) const { return times[id].at(own(id)); }

  void pass(Duration span) {
    for (const Duration until = elapsed + span; elapsed < until; elapsed += 50ms) {
      for (show::MachineId id = first_alive; id < kCount; ++id) {
        for (show::MachineId other = first_alive; other < kCount; ++other) {
          const Duration there = 500us + Duration{random.below(2'000'000)} + (other == (id + 1) % kCount ? 300us : 0us);
          const Duration back = 500us + Duration{random.below(2'000'000)} + (id == (other + 1) % kCount ? 300us : 0us);
          if (other != id) times[id].hear(other, {own(id), reading(other) + (there - back) / 2, there + back});
        }
        const TrueTime before = reading(id);
        times[id].steer(own(id));
        ASSERT_EQ(reading(id), before);
      }
    }
  }

  Duration spread() const {
    Duration widest{};
    for (show::MachineId id = first_alive; id < kCount; ++id) {
      for (show::MachineId other = first_alive; other < kCount; ++other)
        widest = std::max(widest, reading(id) - reading(other));
    }
    return widest;
  }

  std::vector<RigTime> times{kCount, RigTime(kCount)};
  Random random{3};
  Duration elapsed{};
  show::MachineId first_alive = 0;
};

TEST(RigTime, StaysTogetherWithoutAStepAsMachinesAreLostOneByOne) {
  Clocks clocks;
  for (; clocks.first_alive < Clocks::kCount - 1; ++clocks.first_alive) {
    for (int second = 0; second < 60; ++second) {
      clocks.pass(1s);
      ASSERT_LT(clocks.spread(), 1ms);
    }
    EXPECT_LT(clocks.spread(), 400us);
  }
}

TEST(RigTime, DoesNotRunAwayOnAsymmetricPaths) {
  Clocks clocks;
  clocks.pass(1h);
  const TrueTime before = clocks.reading(0);
  clocks.pass(100s);
  EXPECT_NEAR(seconds(clocks.reading(0) - before), 100, 100 * 150e-6);
}

TEST(AgreedEvents, AgreeWhateverTheOrderInWhichTheyAreHeard) {
  const TrueTime event = TrueTime{} + 5s;
  AgreedEvents first, second, latecomer;
  const std::string from_first = first.propose(event, 0, 11);
  const std::string from_second = second.propose(event, 1, 12) + second.call({event, {"cut", "link=x"}});
  EXPECT_NE(first.digest(), second.digest());
  first.merge(from_second + "junk\n");
  second.merge(from_first);
  for (const std::string& page : second.pages()) latecomer.merge(page);
  for (const AgreedEvents* each : {&first, &second, &latecomer}) {
    EXPECT_EQ(each->grandmaster_at(event), 11);
    EXPECT_EQ(each->calls().size(), 1);
    EXPECT_EQ(each->digest(), first.digest());
  }
}

}  // namespace
}  // namespace corvane::fleet
