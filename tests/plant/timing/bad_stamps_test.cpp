// Stamps that are worse than the show declares: a few that are far out, or all of them a little.
#include <fmt/core.h>

#include "plant/timing/witness.hpp"

namespace corvane::test {
namespace {

using enum checker::Promise;

/// Of the devices' time, after the cold start of a plant whose stamps are good.
double locked_share(const Rehearsal& run) {
  const checker::ClockFigures& clocks = run.report().clocks;
  const auto devices = std::ranges::count(run.show().nodes, show::Role::device, &show::Node::role);
  return seconds(clocks.locked) / seconds(clocks.awake - devices * 3s);
}

class BadStamps : public testing::TestWithParam<const char*> {};

TEST_P(BadStamps, OnEveryNodeLeaveDevicesLockedNinetyNinePercentOfTheTime) {
  const Rehearsal run(silenced(load_show("shows/club.toml")), fmt::format(R"(
    duration = "120s"
    event = [{{ at = "0s", do = "bad-stamps", node = "*", {} }}])",
                                                                          GetParam()));
  EXPECT_TRUE(run.holds({time, status}));
  EXPECT_GE(locked_share(run), 0.99);
  EXPECT_EQ(run.report().clocks.bounds_exceeded, 0);
}

TEST_P(BadStamps, ThatComeAndGoAmidHeatTakeNoClockBeyondItsBound) {
  const Rehearsal run(silenced(load_show(kTwoRooms)), fmt::format(R"(
    duration = "70s"
    event = [
      {{ at = "10s", for = "40s", do = "bad-stamps", node = "*", {} }},
      {{ at = "20s", for = "15s", do = "heat", node = "far-1", ppm = 2 }},
      {{ at = "20s", for = "15s", do = "heat", node = "gm-main", ppm = -2 }},
    ])",
                                                                  GetParam()));
  EXPECT_TRUE(run.holds({time, status}));
  EXPECT_EQ(run.report().clocks.bounds_exceeded, 0);
  EXPECT_TRUE(stayed(run, "far-1", LockState::locked, 53s, 70s));
}

INSTANTIATE_TEST_SUITE_P(OfEachSize, BadStamps,
                         testing::Values(R"(by = "100ns")", R"(by = "400ns", share = 0.001)",
                                         R"(by = "20us", share = 0.001)", R"(by = "1s", share = 0.001)"));

TEST(StampsThatAreUselessForAWhile, CostTheLockButLeaveNoFalseMemory) {
  for (const char* keys : {R"(by = "5us")", R"(by = "50us", share = 0.2)", R"(by = "10ms", share = 0.05)"}) {
    const Rehearsal run(silenced(load_show(kTwoRooms)), fmt::format(R"(
      duration = "40s"
      event = [{{ at = "6s", for = "20s", do = "bad-stamps", node = "far-*", {} }}])",
                                                                    keys));
    EXPECT_TRUE(run.holds({time, status})) << keys;
    EXPECT_EQ(run.report().clocks.bounds_exceeded, 0) << keys;
    EXPECT_TRUE(stayed(run, "far-1", LockState::locked, 32s, 40s)) << keys;
  }
}

TEST(ABurstOfBadStamps, HidesNoHeatFromTheBound) {
  for (std::uint64_t seed = 1; seed <= 80; ++seed) {
    const Rehearsal run(silenced(load_show("name = 'two'\n" + kTwoRooms, 4ms, show::Voters::few)), R"(
      duration = "12s"
      event = [{ at = "8243ms", for = "599ms", do = "bad-stamps", node = "gm-*", by = "2520ns", share = 0.2 },
               { at = "7730ms", do = "heat", node = "gm-main", ppm = 0.62 }])",
                        {.seed = seed, .threads = 1});
    EXPECT_EQ(run.report().clocks.bounds_exceeded, 0) << seed;
  }
}

// Found by the swarm. The first leg's delay was near the size at which an exchange counts as delayed.
TEST(ASmallDelayOneWay, OnOneLegCostsNoLockBesideAnAcceptedDelayBothWaysOnTheOther) {
  for (int by = 140; by <= 260; by += 15) {
    const Rehearsal run(silenced(load_show(kTwoRooms)), fmt::format(R"(
      duration = "24s"
      event = [
        {{ at = "5.3s", do = "delay", link = "far-1.blue", traffic = "timing", by = "17us" }},
        {{ at = "5.46s", do = "delay", link = "far-1.red", traffic = "timing", direction = "down", by = "{}ns" }},
        {{ at = "6.4s", do = "accept-cable", node = "far-blue" }},
      ])",
                                                                    by));
    EXPECT_TRUE(stayed(run, "far-1", LockState::locked, 8s, 24s)) << by;
  }
}

TEST(AClockWithAGoodEstimate, IsNotMovedByTheDifferenceBetweenTwoBadLegs) {
  for (std::uint64_t seed = 1; seed <= 15; ++seed) {
    const Rehearsal run(kTwoRooms, R"(
      duration = "7s"
      event = [
        { at = "4.1s", do = "freeze", role = "grandmaster" },
        { at = "4.3s", do = "jitter", node = "near-2", traffic = "timing", by = "5ms" },
      ])",
                        seed);
    EXPECT_TRUE(run.holds({checker::Promise::align})) << seed;
    for (Duration at = 4300ms; at < 6s; at += 100ms) EXPECT_LT(spread(run, {"near-2", "near-3"}, at), 1us) << seed;
  }
}

TEST(TheServo, GivesNoFalseLockWhenALongSpellOfBadStampsEnds) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    const Rehearsal run(silenced(load_show("defaults.switch.ptp = 'transparent'\n" + kTwoRooms)), R"(
      duration = "16s"
      event = [
        { at = "0.763s", do = "delay", link = "gm-main.red", traffic = "timing", direction = "down", by = "50us" },
        { at = "1.422s", for = "9.292s", do = "bad-stamps", node = "near-blue", by = "30us" },
      ])",
                        {.seed = seed, .threads = 1});
    EXPECT_NE(run.report().verdict(checker::Promise::time), checker::Verdict::broken) << seed;
  }
}

TEST(TheServo, GivesNoFalseLockAsTheLeadersStampsGoBad) {
  const show::Show show = load_show(R"(
    stamp_noise = "60ns"
    defaults.switch.ptp = "transparent"
    switch = [{ name = "core" }]
    grandmaster = [{ name = "gm-{1,2}", switch = "core" }]
    device = [{ name = "amp-{1..7}", switch = "core", kind = "amplifier" }])");
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    const Rehearsal run(show, R"(
      duration = "10s"
      event = [{ at = "8s", do = "bad-stamps", role = "grandmaster", by = "2us" }])",
                        {.seed = seed, .threads = 1});
    EXPECT_EQ(run.report().verdict(checker::Promise::time), checker::Verdict::held) << seed;
  }
}

const std::string kEastAndWest = R"(
  name = "East and west"
  switch = [{ name = "east", zone = "east" }, { name = "west", zone = "west", uplink = "east", link = { length_m = 2000 } }]
  grandmaster = [{ name = "gm-main", switch = "east", priority1 = 100 }, { name = "gm-backup", switch = "west" }]
  controller = [{ name = "controller", switch = "west" }]
  device = [
    { name = "west-desk", kind = "console", switch = "west", voter = true },
    { name = "east-{1..2}", kind = "amplifier", switch = "east" },
    { name = "west-{1..2}", kind = "amplifier", switch = "west" },
  ])";

TEST(TheServo, GivesNoFalseLockUnderWildStampsFromPowerUp) {
  const show::Show show = load_show(kEastAndWest, 4ms, show::Voters::few);
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    const Rehearsal run(show, R"(
      duration = "9s"
      event = [
        { at = "0s", do = "bad-stamps", node = "*", by = "39us", share = 0.06 },
        { at = "4.77s", for = "0.3s", do = "power-off", node = ["*-1", "*-2"] },
      ])",
                        {.seed = seed, .threads = 1});
    EXPECT_NE(run.report().verdict(checker::Promise::time), checker::Verdict::broken) << seed;
  }
}

TEST(TheLuckyFilter, LocksBehindTransparentSwitchesAndALongTrunk) {
  const Rehearsal run(load_show("delay_filter = 'lucky'\ndefaults.switch.ptp = 'transparent'" + kEastAndWest),
                      "duration = '20s'");
  EXPECT_TRUE(stayed(run, "west-1", LockState::locked, 5s, 20s));
  EXPECT_EQ(run.report().clocks.bounds_exceeded, 0);
}

TEST(TheLuckyFilter, GivesNoFalseLockWhenStampsGoBad) {
  for (const std::string kind : {"boundary", "transparent"}) {
    const show::Show show = load_show("delay_filter = 'lucky'\ndefaults.switch.ptp = '" + kind + "'" + kEastAndWest);
    for (std::uint64_t seed = 1; seed <= 10; ++seed) {
      const Rehearsal run(show, R"(
        duration = "20s"
        event = [{ at = "5s", do = "bad-stamps", node = "*", by = "300ns" }])",
                          {.seed = seed, .threads = 1});
      EXPECT_TRUE(run.holds({checker::Promise::time})) << kind << seed;
      EXPECT_EQ(run.report().clocks.bounds_exceeded, 0) << kind << seed;
    }
  }
}

TEST(TheServo, KeepsItsLockUnderHeat) {
  const Rehearsal run(silenced(load_show(kTwoRooms)), R"(
    duration = "20s"
    event = [{ at = "5s", for = "7s", do = "heat", role = "grandmaster", ppm = 1, ramp = "4s" }])");
  EXPECT_TRUE(stayed(run, "far-1", LockState::locked, 4s, 20s));
  EXPECT_EQ(run.report().clocks.bounds_exceeded, 0);
}

TEST(TheServo, LocksSoonAfterALongCut) {
  const Rehearsal run(silenced(load_show(kTwoRooms)), R"(
    duration = "112s"
    event = [
      { at = "5s", for = "100s", do = "cut", node = "far-1" },
      { at = "6s", do = "heat", node = "far-1", ppm = 3, ramp = "20s" },
    ])");
  EXPECT_TRUE(stayed(run, "far-1", LockState::locked, 109s, 112s));
}

}  // namespace
}  // namespace corvane::test
