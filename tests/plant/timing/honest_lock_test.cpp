// A clock says locked only when it is, and is locked whenever some path allows: partitions, freezes and asymmetry.
#include "plant/timing/witness.hpp"

namespace corvane::test {
namespace {

using enum checker::Promise;

TEST(BothNetworks, ShareOneTimeThroughADeviceThatIsOnBoth) {
  const Rehearsal run(kTwoRooms, R"(
    duration = "22s"
    event = [
      { at = "6s", do = "cut", role = "candidate", network = "blue", traffic = "timing" },
      { at = "6s", do = "cut", node = "far-*", except = ["far-red", "far-blue"], network = "red", traffic = "timing" },
    ])");
  EXPECT_TRUE(run.holds({status}));
  EXPECT_TRUE(stayed(run, "far-1", LockState::locked, 5s, 22s));
  EXPECT_EQ(status_at(run, "far-1", 20s).source, port_of(Leg::blue));
  EXPECT_LT(spread(run, kAmplifiers, 20s), 100ns);
}

TEST(AnIsland, PlaysOnInStepWithItselfUnlockedAndThenSlewsBackIn) {
  const Rehearsal run(kTwoRooms, R"(
    duration = "62s"
    event = [
      { at = "6s", for = "40s", do = "cut", link = "far-*.up", traffic = "timing" },
      { at = "7s", do = "heat", node = "gm-backup", ppm = 5, ramp = "20s" },
    ])");
  EXPECT_TRUE(run.holds({align, slew, play}));
  EXPECT_TRUE(stayed(run, "near-2", LockState::locked, 5s, 62s));
  EXPECT_TRUE(stayed(run, "far-1", LockState::unlocked, 9s, 46s));
  EXPECT_EQ(status_at(run, "far-1", 30s).reason, Reason::no_majority);
  EXPECT_LT(spread(run, {"far-1", "far-2"}, 45s), 100ns);
  EXPECT_GT(spread(run, {"far-1", "near-2"}, 45s), 100us);
  EXPECT_TRUE(stayed(run, "far-1", LockState::locked, 48s, 62s));
}

TEST(AnIsland, MarksEveryBlockThatItPlaysUnlockedAndNoOther) {
  const Rehearsal run(kTwoRooms, R"(
    duration = "20s"
    event = [{ at = "6s", for = "8s", do = "cut", link = "far-*.up", traffic = "timing" }])");
  ASSERT_TRUE(stayed(run, "far-1", LockState::unlocked, 9s, 14s));
  std::map<bool, std::int64_t> samples;
  for (const auto& played : run.facts<evidence::Played>("far-1")) {
    const Duration middle = media::time_of(played.fire + played.samples / 2) - run.show().start;
    EXPECT_EQ(played.unlocked, status_at(run, "far-1", middle).state == LockState::unlocked) << seconds(middle) << " s";
    samples[played.unlocked] += played.samples;
  }
  EXPECT_GT(samples[true], 5 * media::kSampleRate);
  EXPECT_GT(samples[false], 5 * media::kSampleRate);
}

TEST(AnIsland, WithExactlyHalfOfTheVotersHasNoMajority) {
  show::Show show = load_show(kTwoRooms);
  for (show::Node& node : show.nodes) node.voter = node.role == show::Role::device && node.name != "near-3";
  const Rehearsal run(show, R"(
    duration = "16s"
    event = [{ at = "6s", do = "cut", link = "far-*.up", traffic = "timing" }])");
  for (const std::string node : {"near-2", "far-1"}) {
    EXPECT_EQ(status_at(run, node, 5s).state, LockState::locked) << node;
    for (const ClockStatus& said : statuses(run, node, 8s, 16s)) EXPECT_NE(said.state, LockState::locked) << node;
  }
}

TEST(AnIsland, ThatKeepsTheGrandmasterButNotTheVotersLosesItsLockToTheOtherSide) {
  const Rehearsal run(kTwoRooms, R"(
    duration = "30s"
    event = [
      { at = "5s", do = "take-over", node = "gm-backup" },
      { at = "9s", do = "heat", node = "gm-backup", ppm = 5, ramp = "10s" },
      { at = "10s", do = "cut", link = "far-*.up", traffic = "timing" },
    ])");
  EXPECT_TRUE(run.holds({time, align}));
  EXPECT_NE(status_at(run, "far-1", 11s).state, LockState::locked);
  EXPECT_TRUE(stayed(run, "near-2", LockState::locked, 11s, 30s));
}

TEST(Holdover, KeepsOscillators40PpmApartWithinAMicrosecondThroughTwoSecondsWithoutAnySource) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    const Rehearsal run(kTwoRooms, R"(
      duration = "9s"
      event = [{ at = "5s", for = "2s", do = "cut", link = "*", traffic = "timing" }])",
                        seed);
    EXPECT_TRUE(run.holds());
    EXPECT_EQ(status_at(run, "far-1", 6s).reason, Reason::no_source);
    EXPECT_LT(spread(run, kAmplifiers, 7s), 1us);
  }
}

TEST(AFrozenDevice, EndsTheSlewThatItHadBegun) {
  const Rehearsal run(silenced(load_show(kTwoRooms)), R"(
    duration = "32s"
    event = [
      { at = "5s", for = "22s", do = "cut", node = "far-1" },
      { at = "5s", do = "heat", node = "far-1", ppm = 20, ramp = "1s" },
      { at = "27.7s", for = "3s", do = "freeze", node = "far-1" },
    ])");
  EXPECT_GT(spread(run, {"far-1", "far-2"}, 27700ms), 50us);
  for (Duration at = 28700ms; at < 30700ms; at += 50ms) ASSERT_LT(spread(run, {"far-1", "far-2"}, at), 10us);
}

TEST(AFrozenDevice, DoesNotSayLockedOnWakingUntilItHasMeasuredAgain) {
  const Rehearsal run(kTwoRooms, R"(
    duration = "24s"
    event = [
      { at = "6s", for = "12s", do = "freeze", node = "far-1" },
      { at = "6s", do = "heat", node = "far-1", ppm = 2, ramp = "5s" },
    ])");
  EXPECT_TRUE(run.holds({time}));
  EXPECT_GT(spread(run, {"far-1", "far-2"}, 18s), 10us);
  EXPECT_EQ(status_at(run, "far-1", 20s).state, LockState::locked);
}

class ANewAsymmetry : public testing::TestWithParam<const char*> {};

TEST_P(ANewAsymmetry, OnOneLegCostsNoLock) {
  const Rehearsal run(kTwoRooms, fmt::format(R"(
    duration = "22s"
    event = [{{ at = "6s", for = "12s", link = "far-red.up", direction = "down", traffic = "timing", {} }}])",
                                             GetParam()));
  EXPECT_TRUE(run.holds({time}));
  EXPECT_TRUE(stayed(run, "far-1", LockState::locked, 5s, 22s));
  EXPECT_LT(run.report().clocks.spread, 200ns);
}

TEST_P(ANewAsymmetry, OnBothLegsAlikeDeceivesNobody) {
  const Rehearsal run(kTwoRooms, fmt::format(R"(
    duration = "22s"
    event = [{{ at = "6s", for = "12s", link = "far-*.up", direction = "down", traffic = "timing", {} }}])",
                                             GetParam()));
  EXPECT_TRUE(run.holds({time, play}));
  EXPECT_EQ(run.report().clocks.bounds_exceeded, 0);
  EXPECT_TRUE(run.report().clocks.all_locked_at_end);
}

INSTANTIATE_TEST_SUITE_P(OfEachShape, ANewAsymmetry,
                         testing::Values(R"(do = "delay", by = "50us")", R"(do = "delay", by = "2500ns")",
                                         R"(do = "delay", by = "4us", ramp = "12s")",
                                         R"(do = "delay", by = "2ms", ramp = "3s")", R"(do = "jitter", by = "30us")"));

TEST(ASuddenDelay, IsMeasuredAgainstTheOscillatorsSoThatTheOnlyPathStaysInStepWithNoLock) {
  const Rehearsal run(kTwoRooms, R"(
    duration = "20s"
    event = [{ at = "6s", do = "delay", link = "far-*.up", direction = "down", traffic = "timing", by = "2ms" }])");
  EXPECT_TRUE(never_locked(run, "far-1", 7s, 20s));
  EXPECT_LT(spread(run, kAmplifiers, 19s), 150ns);
}

TEST(ASuddenDelay, IsStillKnownToADeviceThatRebootsUnderIt) {
  const Rehearsal run(kTwoRooms, R"(
    duration = "15s"
    event = [
      { at = "6s", do = "delay", node = "far-1", direction = "up", traffic = "timing", by = "6us" },
      { at = "8s", for = "1s", do = "power-off", node = "far-1" },
    ])");
  EXPECT_TRUE(run.holds({time}));
  EXPECT_TRUE(stayed(run, "far-1", LockState::holdover, 11s, 15s));
}

std::string with_link(const std::string& keys) { return kTwoRooms + "link = [{ " + keys + " }]"; }

TEST(AFixedAsymmetry, IsTakenOutByCalibration) {
  const Rehearsal run(with_link(R"(name = "far-*.up", asymmetry = "7us", calibration = "7us")"), R"(duration = "15s")");
  EXPECT_TRUE(run.holds({time, status}));
  EXPECT_LT(run.report().clocks.spread_settled, 50ns);
}

TEST(AFixedAsymmetry, ThatIsDeclaredButNotCalibratedWidensTheBound) {
  const Rehearsal run("uncalibrated = \"3us\"\n" + with_link(R"(name = "far-*.up", asymmetry = "3us")"),
                      R"(duration = "6s")");
  EXPECT_EQ(status_at(run, "far-1", 5s).state, LockState::holdover);
  EXPECT_GT(status_at(run, "far-1", 5s).bound, spread(run, {"far-1", "gm-main"}, 5s));
}

TEST(AFixedAsymmetry, ThatSetsTheLegsApartIsAdmittedWhenEitherCouldBeToBlame) {
  const Rehearsal run(with_link(R"(name = "far-red.up", asymmetry = "4us")"), R"(
    duration = "6s"
    event = [{ at = "2s", do = "accept-cable", node = "far-red" }])");
  EXPECT_EQ(run.report().verdict(time), checker::Verdict::held);
  EXPECT_EQ(status_at(run, "far-1", 5s).reason, Reason::legs_disagree);
}

TEST(AFixedAsymmetry, IsBlamedOnOneLegWhenTheOtherIsTooShortToHideIt) {
  const Rehearsal run(kTwoRooms, R"(
    duration = "15s"
    event = [{ at = "0s", do = "delay", link = "far-red.up", direction = "down", traffic = "timing", by = "50us" }])");
  EXPECT_TRUE(run.holds({time, status}));
  EXPECT_EQ(status_at(run, "far-1", 14s).source, port_of(Leg::blue));
}

TEST(AStalledClock, KeepsItsOldRateThroughTheFirstExchangeOfANewLink) {
  for (int ms = 50; ms <= 230; ms += 30) {
    const Rehearsal run(silenced(load_show("shows/club.toml")), fmt::format(R"(
      duration = "25s"
      event = [
        {{ at = "5s", do = "cut", link = "field-blue.up", traffic = "timing" }},
        {{ at = "5s", for = "15s", do = "power-off", node = "core-red" }},
        {{ at = "{}ms", for = "4s", do = "freeze", node = "field-sub-2" }},
      ])",
                                                                            20'000 + ms));
    EXPECT_LT(spread(run, {"field-sub-2", "gm-main"}, 24s), 5us) << ms;
  }
}

TEST(Heat, AtTheDeclaredRateNeverTakesAClockBeyondItsBound) {
  const Rehearsal run(kTwoRooms, R"(
    duration = "60s"
    event = [
      { at = "6s", for = "10s", do = "heat", node = "gm-main", ppm = 5, ramp = "10s" },
      { at = "30s", for = "10s", do = "heat", node = ["far-1", "near-red", "near-blue"], ppm = -5, ramp = "10s" },
    ])");
  EXPECT_TRUE(run.holds({time, status}));
  EXPECT_EQ(run.report().clocks.bounds_exceeded, 0);
  EXPECT_TRUE(stayed(run, "far-1", LockState::locked, 5s, 60s));
}

TEST(Heat, FarBeyondTheDeclaredRateIsAdmittedAtTheNextMeasurement) {
  for (const char* heat : {R"(ppm = 10, ramp = "1s")", R"(ppm = 4, ramp = "0s")"}) {
    const Rehearsal run(kTwoRooms, fmt::format(R"(
      duration = "30s"
      event = [{{ at = "12s", for = "12s", do = "heat", node = "far-1", {} }}])",
                                               heat));
    EXPECT_TRUE(run.holds({time, status})) << heat;
  }
}

}  // namespace
}  // namespace corvane::test
