// Each bug that a swarm has found in the clocks, cut down to the faults that it needs.
#include <gmock/gmock.h>

#include "plant/timing/witness.hpp"

namespace corvane::test {
namespace {

using enum checker::Promise;
using testing::ElementsAre;

TEST(TheSwarmFound, AHandoverDownALongChainNeverLosesItsWarrant) {
  for (const char* at : {"6.02s", "6.06s", "6.10s"}) {
    const Rehearsal run(silenced(load_show("shows/towers.toml")), fmt::format(R"(
      duration = "9s"
      event = [{{ at = "{}", do = "take-over", role = "backup" }}])",
                                                                              at));
    for (const ClockStatus& said : statuses(run, "amp-01-01", 6s, 9s)) EXPECT_LT(said.bound, 1us) << at;
  }
}

TEST(TheSwarmFound, ALeaderHeardOnlyInSnatchesIsReplacedOnce) {
  const Rehearsal run(kTwoRooms, R"(
    duration = "25s"
    event = [{ at = "6s", do = "flap", node = "gm-main", direction = "up", down = "352ms", up = "152ms" }])");
  EXPECT_TRUE(run.holds());
  EXPECT_THAT(leaders(run, "far-1", 5s, 25s), ElementsAre(identity(run, "gm-main"), identity(run, "gm-backup")));
}

TEST(TheSwarmFound, ALongSoundPathIsPreferredToAShortOneThatKeepsFailing) {
  const Rehearsal run(kTwoRooms, R"(
    duration = "40s"
    event = [
      { at = "5s", do = "cut", link = ["far-1.blue", "gm-backup.*"], traffic = "timing" },
      { at = "6s", do = "jitter", link = "far-red.up", direction = "down", traffic = "timing", by = "500ns" },
    ])");
  EXPECT_TRUE(stayed(run, "far-1", LockState::locked, 8s, 40s));
  for (const ClockStatus& said : statuses(run, "far-red", 8s, 40s)) EXPECT_NE(said.source, 0);
}

TEST(TheSwarmFound, OneSurvivorOfAPowerCutStopsASecondFounding) {
  const Rehearsal run(kTwoRooms, R"(
    duration = "12s"
    event = [{ at = "6s", for = "50ms", do = "power-off", node = "*", except = "far-2", clock_error = "1h" }])");
  EXPECT_TRUE(run.holds());
  EXPECT_LT(bump(run, "far-2", 6s, 11s), 1us);
  EXPECT_TRUE(run.report().clocks.all_locked_at_end);
}

TEST(TheSwarmFound, ASurvivorThatIsBackBeforeTheFirstLockKeepsItsTime) {
  const Rehearsal run(kTwoRooms, R"(
    duration = "18s"
    event = [
      { at = "6s", for = "3s", do = "cut", node = "far-2" },
      { at = "6s", for = "1s", do = "power-off", node = "*", except = "far-2", clock_error = "-20ms" },
    ])");
  EXPECT_TRUE(run.holds({play}));
  EXPECT_LT(bump(run, "far-2", 6s, 17s), 1us);
  EXPECT_TRUE(run.report().clocks.all_locked_at_end);
}

TEST(TheSwarmFound, ASurvivorThatIsCutOffForLongerLosesNoSoundAndIsAlignedWhileItSlews) {
  const Rehearsal run(kTwoRooms, R"(
    duration = "70s"
    event = [
      { at = "6s", for = "7s", do = "cut", node = "far-2" },
      { at = "6s", for = "1s", do = "power-off", node = "*", except = "far-2", clock_error = "-20ms" },
    ])");
  EXPECT_TRUE(run.holds({play, align, slew}));
  EXPECT_EQ(run.report().media.avoidable_gaps, 0);
  EXPECT_TRUE(run.report().clocks.all_locked_at_end);
}

TEST(TheSwarmFound, AMissingVoterDoesNotDelayTheLockThoughTheLeaderChanges) {
  const Rehearsal run(kTwoRooms, R"(
    duration = "12s"
    event = [
      { at = "0s", do = "power-off", node = ["far-2", "gm-main"] },
      { at = "4s", do = "power-on", node = "gm-main" },
      { at = "4.5s", do = "power-off", node = "gm-backup" },
    ])");
  EXPECT_TRUE(run.holds({status}));
  EXPECT_EQ(status_at(run, "near-2", 3500ms).state, LockState::locked);
  EXPECT_TRUE(stayed(run, "near-2", LockState::locked, 6s, 12s));
}

TEST(TheSwarmFound, AMajorityThatComesLateLocksSoonAfter) {
  const Rehearsal run(kTwoRooms, R"(
    duration = "10s"
    event = [
      { at = "0s", do = "power-off", node = ["far-2", "near-3"] },
      { at = "0s", for = "5s", do = "cut", link = "far-*.up" },
    ])");
  EXPECT_TRUE(stayed(run, "near-2", LockState::locked, 9s, 10s));
}

TEST(TheSwarmFound, ALongChainRalliesToOneProposal) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    const Rehearsal run(silenced(load_show("shows/towers.toml")), R"(duration = "4s")", {.seed = seed});
    EXPECT_TRUE(run.report().clocks.all_locked_at_end) << seed;
  }
}

TEST(TheSwarmFound, ClocksThatFirstMeetUnderADelayBehindATransparentSwitchDoNotLock) {
  show::Show show = load_show(kTwoRooms);
  for (show::Node& node : show.nodes) {
    if (node.role == show::Role::network_switch) node.ptp = timing::SwitchKind::transparent;
  }
  const Rehearsal run(show, R"(
    duration = "24s"
    event = [
      { at = "5s", for = "12s", do = "delay", link = "far-*.up", direction = "up", traffic = "timing", by = "5us" },
      { at = "7s", do = "power-off", node = "gm-main" },
    ])");
  EXPECT_TRUE(run.holds({time}));
  EXPECT_EQ(run.report().clocks.bounds_exceeded, 0);
  EXPECT_NE(status_at(run, "near-2", 16s).state, LockState::locked);
  EXPECT_TRUE(run.report().clocks.all_locked_at_end);
}

TEST(TheSwarmFound, AProposalDoesNotOutrunTheNewsOfARunningShowAsSwitchesComeBack) {
  const Rehearsal run(kTwoRooms, R"(
    duration = "16s"
    event = [
      { at = "6s", for = "100ms", do = "power-off", node = ["gm-main", "near-{1..3}"], clock_error = "1h" },
      { at = "6s", for = "4s", do = "power-off", node = ["near-red", "near-blue"] },
      { at = "6s", for = "4200ms", do = "cut", link = "far-*.up" },
    ])");
  EXPECT_LT(bump(run, "far-2", 6s, 15s), 1us);
  EXPECT_TRUE(run.report().clocks.all_locked_at_end);
}

TEST(TheSwarmFound, AGrandmasterThatSucceedsAnActingLeaderGivesALockThatLasts) {
  const Rehearsal run(silenced(load_show("shows/towers.toml")), R"(
    duration = "14s"
    event = [{ at = "5s", for = "4s", do = "power-off", role = "candidate" }])");
  const auto said = statuses(run, "amp-10-01", 8s, 14s);
  const auto lock = std::ranges::find(said, LockState::locked, &ClockStatus::state);
  ASSERT_NE(lock, said.end());
  EXPECT_TRUE(std::all_of(lock, said.end(), [](const auto& later) { return later.state == LockState::locked; }));
}

TEST(TheSwarmFound, JitterOnOneLegCastsNoDoubtOnTheOther) {
  const Rehearsal run(silenced(load_show(kTwoRooms)), R"(
    duration = "20m"
    event = [{ at = "5s", do = "jitter", link = ["far-blue.up", "far-1.blue"], by = "800ns" }])");
  EXPECT_TRUE(stayed(run, "far-1", LockState::locked, 5s, 20min));
}

TEST(TheSwarmFound, APreferredGrandmasterThatFlapsDoesNotHoldUpTheFounding) {
  for (const char* down : {"49ms", "430ms"}) {
    const Rehearsal run(kTwoRooms, fmt::format(R"(
      duration = "8s"
      event = [{{ at = "0s", do = "flap", node = "gm-main", down = "{}", up = "100ms", carrier_down = true }}])",
                                               down));
    EXPECT_EQ(status_at(run, "near-2", 7s).state, LockState::locked) << down;
  }
}

TEST(TheSwarmFound, AFoundingThatMostVotersNeverHearOfSetsNoClock) {
  for (int cut_ms = 640; cut_ms <= 1100; cut_ms += 40) {
    const Rehearsal run(kTwoRooms, fmt::format(R"(
      duration = "10s"
      event = [
        {{ at = "0s", for = "300ms", do = "power-off", node = "gm-main", clock_error = "9h" }},
        {{ at = "{}ms", for = "3s", do = "cut", link = ["near-{{2..3}}.*", "far-*.up"] }},
      ])",
                                               cut_ms));
    EXPECT_TRUE(run.report().clocks.all_locked_at_end) << cut_ms;
  }
}

TEST(TheSwarmFound, ALockThatReturnsAfterJitterStays) {
  const Rehearsal run(kTwoRooms, R"(
    duration = "14s"
    event = [{ at = "3s", for = "3s", do = "jitter", link = ["near-{1..3}.*", "far-{1..2}.*"], traffic = "timing", by = "30us" }])");
  for (const std::string& node : kAmplifiers) {
    const auto said = statuses(run, node, 6s, 14s);
    const auto is_locked = [](const ClockStatus& status) { return status.state == LockState::locked; };
    EXPECT_TRUE(is_locked(said.back()) && std::ranges::is_sorted(said, {}, is_locked)) << node;
  }
}

TEST(TheSwarmFound, AHandoverOrderedInAColdStartIsNotLeftUntilTheFirstLock) {
  const Rehearsal run(kTwoRooms, R"(
    duration = "6s"
    event = [
      { at = "0s", do = "power-off", node = "far-2" },
      { at = "1.2s", do = "take-over", node = "gm-backup" },
    ])");
  EXPECT_EQ(status_at(run, "near-2", 2s).grandmaster, identity(run, "gm-backup"));
  EXPECT_TRUE(stayed(run, "near-2", LockState::locked, 4s, 6s));
}

TEST(TheSwarmFound, BehindTransparentSwitchesANeighbourRelaysTimeWhileThePathToTheMasterFails) {
  for (const char* fault : {R"(do = "jitter", by = "500us")", R"(do = "cut", direction = "up")",
                            R"(do = "delay", direction = "down", by = "100us", ramp = "8s")"}) {
    const Rehearsal run(kTwoRooms + "defaults.switch.ptp = 'transparent'", fmt::format(R"(
      duration = "32s"
      event = [
        {{ at = "3s", do = "cut", link = "far-1.blue", traffic = "timing" }},
        {{ at = "4s", for = "12s", link = "far-red.up", traffic = "timing", {} }},
      ])",
                                                                                       fault));
    EXPECT_TRUE(run.holds({status, time})) << fault;
    EXPECT_TRUE(stayed(run, "far-1", LockState::locked, 7s, 32s)) << fault;
    EXPECT_EQ(status_at(run, "far-1", 32s).steps_removed, 1) << "it should have gone back to the master";
  }
}

TEST(TheSwarmFound, ALockedClockNamesItsGrandmasterEvenAfterThatHasDied) {
  const Rehearsal run(kTwoRooms, R"(
    duration = "6s"
    event = [{ at = "4s", do = "power-off", node = "gm-*" }])");
  for (const ClockStatus& said : statuses(run, "far-1", 3s, 6s))
    EXPECT_TRUE(said.state != LockState::locked || said.grandmaster == identity(run, "gm-main"));
}

TEST(TheSwarmFound, BoundsAreTrueOfTheTimeThatANewLeaderServesWhileItsOwnClockStillSlews) {
  const Rehearsal run(kTwoRooms, R"(
    duration = "30s"
    event = [
      { at = "5s", for = "20s", do = "cut", node = "gm-backup" },
      { at = "5s", do = "heat", node = "gm-backup", ppm = 8, ramp = "16s" },
      { at = "25.12s", do = "take-over", node = "gm-backup" },
    ])");
  EXPECT_EQ(status_at(run, "far-1", 25300ms).grandmaster, identity(run, "gm-backup"));
  EXPECT_GT(spread(run, {"gm-backup", "far-1"}, 25250ms), 10us);
  EXPECT_LT(bump(run, "far-1", 25s, 25300ms), 500ns);
  EXPECT_EQ(run.report().clocks.bounds_exceeded, 0);
}

TEST(TheSwarmFound, ReplayedSyncsDoNotCrowdOutLiveOnes) {
  const Rehearsal run(kTwoRooms, R"(
    duration = "25s"
    event = [{ at = "5s", do = "replay", node = "far-1", traffic = "timing", after = "3498.5ms", share = 0.7 }])");
  EXPECT_TRUE(stayed(run, "far-1", LockState::locked, 5s, 25s));
}

TEST(TheSwarmFound, AClockIsNotSetOverAPathThatWouldTakeMinutesToSlewAway) {
  const Rehearsal run(kTwoRooms, R"(
    duration = "14s"
    event = [
      { at = "5s", for = "5s", do = "delay", node = "far-1", direction = "up", traffic = "timing", by = "220ms" },
      { at = "5s", for = "200ms", do = "power-off", node = "far-1" },
    ])");
  for (const auto& reading : run.facts<evidence::ClockReading>("far-1"))
    EXPECT_TRUE(reading.when <= TrueTime{} + 5s || reading.when > TrueTime{} + 10s);
  EXPECT_TRUE(run.report().clocks.all_locked_at_end);
}

TEST(TheSwarmFound, AGrandmasterThatReturnsOverAHopelessPathDoesNotLeadWithItsGuess) {
  for (const char* by : {"20ms", "220ms", "438ms"}) {
    const Rehearsal run(kTwoRooms, fmt::format(R"(
      duration = "20s"
      event = [
        {{ at = "5s", do = "power-off", node = "gm-backup" }},
        {{ at = "5s", for = "2s", do = "power-off", node = "gm-main" }},
        {{ at = "5s", for = "6s", do = "delay", node = "gm-main", direction = "up", traffic = "timing", by = "{}" }},
      ])",
                                               by));
    EXPECT_TRUE(run.report().clocks.all_locked_at_end) << by;
    EXPECT_LT(bump(run, "far-1", 5s, 19s), 10us) << by;
  }
}

TEST(TheSwarmFound, AGoodClockIsNotSteeredByAPathThatMayHideMilliseconds) {
  const Rehearsal run(kTwoRooms, R"(
    duration = "25s"
    event = [
      { at = "6s", do = "delay", node = "far-1", direction = "up", traffic = "timing", by = "9ms" },
      { at = "8s", for = "500ms", do = "power-off", node = ["far-red", "far-blue"] },
    ])");
  EXPECT_TRUE(run.holds({play}));
  EXPECT_LT(spread(run, kAmplifiers, 24s), 1us);
}

/// A whole night, kept as the swarm drew it.
Rehearsal replayed(std::uint64_t seed, show::Voters voters = show::Voters::devices) {
  return {load_show(fmt::format("tests/cases/swarm/{}-show.toml", seed), 4ms, voters),
          fmt::format("tests/cases/swarm/{}-scenario.toml", seed), worlds::RunOptions{.seed = seed}};
}

TEST(TheSwarmFound, AColdStartThatLosesItsLeadersLocksInTime) { EXPECT_TRUE(replayed(40595861).holds({status})); }

TEST(TheSwarmFound, AnOutputThatBeginsInTheOldPlaceLeavesItWithTheOthers) {
  EXPECT_TRUE(replayed(1300100158).holds({align}));
}

TEST(TheSwarmFound, ACourseOfANearFormerTimeDoesNotDrawANodeBack) {
  EXPECT_TRUE(replayed(1401400253, show::Voters::few).holds({align}));
}

TEST(TheSwarmFound, TheLastPulsesOfAProvisionalLeaderDrawNobodyBack) {
  EXPECT_TRUE(replayed(1300101643, show::Voters::few).holds({align}));
}

TEST(TheSwarmFound, NeighboursThatHeardAProvisionalTimeTogetherBeginTogether) {
  for (const std::uint64_t seed : {1500400237, 1502400257})
    EXPECT_TRUE(replayed(seed, show::Voters::few).holds({play})) << seed;
}

TEST(TheSwarmFound, ANodeBeginsWithNeighboursThatAreSlewingToANewCourse) {
  EXPECT_EQ(replayed(99501056, show::Voters::few).report().verdict(align), checker::Verdict::held);
}

TEST(TheSwarmFound, ANodeDoesNotBeginOnASlewFromACourseThatNobodyPlayed) {
  EXPECT_EQ(replayed(543000079, show::Voters::few).report().verdict(align), checker::Verdict::held);
}

TEST(TheSwarmFound, AnAgedGoodEstimateDoesNotDisplaceABetterPoorOne) {
  EXPECT_TRUE(replayed(641000404).holds({align}));
}

TEST(TheSwarmFound, ACourseCrossesASoundLinkThatAFlapElsewhereHasStarved) {
  EXPECT_TRUE(replayed(580000697, show::Voters::few).holds({align}));
}

TEST(TheSwarmFound, AFormerLeaderDoesNotDrawNeighboursFromItsSuccessorsTime) {
  const Rehearsal run = replayed(5200115, show::Voters::few);
  EXPECT_NE(run.report().verdict(align), checker::Verdict::broken);
  for (const char* node : {"amp-3", "amp-4"})
    EXPECT_GT(run.facts<evidence::Played>(node).back().when, TrueTime{} + 19s) << node;
}

TEST(TheSwarmFound, ABackupBehindALongDelayContinuesAProvisionalTime) {
  const Rehearsal run(kTwoRooms, R"(
    duration = "8s"
    event = [
      { at = "0s", do = "power-off", node = ["near-{2..3}", "far-{1..2}"] },
      { at = "0s", do = "delay", node = "gm-backup", traffic = "timing", by = "1.3ms" },
      { at = "5s", do = "power-off", node = "gm-main" },
    ])");
  EXPECT_EQ(status_at(run, "near-1", 7s).reason, Reason::provisional_time);
  EXPECT_TRUE(run.holds({election}));
}

TEST(TheSwarmFound, AGrandmasterWithAnOldCourseKeepsTheLeadThatItTakesFromASwitch) {
  for (const std::uint64_t seed : {31410160, 77400233}) EXPECT_TRUE(replayed(seed).holds({election})) << seed;
}

TEST(TheSwarmFound, ADelayBothWaysCostsNoLockOnOtherPaths) {
  EXPECT_TRUE(replayed(1301200202, show::Voters::few).holds({status}));
}

TEST(TheSwarmFound, JitterOnHalfOfAMixedPlantLeavesTheSoundPathsLocked) {
  EXPECT_TRUE(replayed(880000546).holds({status}));
}

TEST(TheSwarmFound, AGrandmasterDoesNotLeadWithARateFromOneExchange) {
  for (int dies_ms = 6000; dies_ms <= 6250; dies_ms += 50) {
    const Rehearsal run(kTwoRooms, fmt::format(R"(
      duration = "10s"
      event = [{{ at = "5s", for = "1s", do = "power-off", node = "gm-backup" }},
               {{ at = "{}ms", do = "power-off", node = "gm-main" }}])",
                                               dies_ms));
    EXPECT_LT(bump(run, "far-1", 6s, 9s), 2us) << dies_ms;
  }
}

TEST(TheSwarmFound, ADeviceThatRestartsBehindAHopelessPathTakesItsNeighboursCourse) {
  const Rehearsal run(kTwoRooms, R"(
    duration = "20s"
    event = [
      { at = "5s", do = "power-off", node = "gm-backup" },
      { at = "6s", do = "jitter", node = "gm-main", traffic = "timing", by = "1ms" },
      { at = "10s", for = "200ms", do = "power-off", node = "far-1" },
    ])");
  EXPECT_TRUE(run.holds({align}));
  EXPECT_LT(spread(run, kAmplifiers, 18s), 2us);
}

TEST(TheSwarmFound, AGoodClockIsNotSteeredByALinkThatWasLastMeasuredLongAgo) {
  EXPECT_TRUE(replayed(6100032).holds({align}));
}

TEST(TheSwarmFound, AnEarlyStampOnADelayedLinkMovesNoClock) {
  EXPECT_TRUE(replayed(6100739, show::Voters::few).holds({align}));
}

TEST(TheSwarmFound, ARackThatIsFrozenUntilItsPowerCutOwesNoReport) {
  EXPECT_TRUE(replayed(20620190, show::Voters::few).holds({gaps}));
}

TEST(TheSwarmFound, ACourseKeptThroughAPoorLeadersTermGivesNoHoldoverAtOnce) {
  const Rehearsal run(load_show("tests/cases/swarm/1700200140-show.toml", 4ms, show::Voters::few),
                      "tests/cases/swarm/1700200140-scenario.toml", {.seed = 30});
  EXPECT_EQ(run.report().clocks.bounds_exceeded, 0);

  // The same night with nothing but timing in it, so that no change to another protocol moves its losses.
  const show::Show clocks = load_show("tests/cases/swarm/poor-leader-show.toml", 4ms, show::Voters::few);
  for (const auto& [seed, amplifier, from, until] : {std::tuple(547U, "amp-2", 5750ms, 6800ms),
                                                     {1066U, "amp-2", 5200ms, 5500ms},
                                                     {1175U, "amp-4", 4550ms, 5000ms}}) {
    const Rehearsal night(clocks, "tests/cases/swarm/poor-leader-scenario.toml", {.seed = seed});
    EXPECT_TRUE(stayed(night, amplifier, LockState::unlocked, from, until)) << seed;
    EXPECT_TRUE(stayed(night, amplifier, LockState::locked, 7s, 8s)) << seed;
    EXPECT_TRUE(seed != 547 || stayed(night, "amp-5", LockState::holdover, from, until))
        << "it follows the poor leader";
  }
}

TEST(TheSwarmFound, ALinkFirstMeasuredUnderADelayRecoversWhenTheDelayEnds) {
  EXPECT_TRUE(replayed(6300031, show::Voters::few).holds({status}));
}

TEST(TheSwarmFound, ADeviceThatRestartsOnAnEarlierTimeIsJudgedByTheMarksOfItsNewLife) {
  EXPECT_TRUE(replayed(80131372, show::Voters::few).holds({align}));
}

TEST(TheSwarmFound, BoundsHoldUnderALeaderThatDiesJustAfterItsSlew) {
  EXPECT_EQ(replayed(80122918, show::Voters::few).report().clocks.bounds_exceeded, 0);
}

TEST(TheSwarmFound, ASuccessorGoesOnWithTheWaitForTheFirstLock) {
  const Rehearsal run(kTwoRooms, R"(
    duration = "5s"
    event = [{ at = "0s", do = "power-off", node = "far-2" }, { at = "2.2s", do = "power-off", node = "gm-main" }])");
  EXPECT_TRUE(run.holds({election}));
  EXPECT_TRUE(stayed(run, "near-2", LockState::locked, 3300ms, 5s));
}

TEST(AnOrderToTakeOver, IsNotSpentOnAnEstimateFromBeforeALongCut) {
  for (std::uint64_t seed = 1; seed <= 16; ++seed) {
    const Rehearsal run(silenced(load_show("shows/club.toml")), R"(
      duration = "28s"
      event = [
        { at = "5s", for = "20s", do = "cut", node = "gm-backup" },
        { at = "5s", do = "heat", node = "gm-backup", ppm = 24, ramp = "16s" },
        { at = "25.12s", do = "take-over", node = "gm-backup" },
      ])",
                        {.seed = seed});
    // The order may lapse, since such heat can leave no good estimate in time. But a lead that is taken is kept.
    // The backup has led itself during the cut, so the list begins with it, and then has gm-main.
    const auto followed = leaders(run, "gm-backup", 24900ms, 28s);
    EXPECT_LE(followed.size(), 3) << seed;
    EXPECT_EQ(status_at(run, "camera", 27s).grandmaster, followed.back()) << seed;
  }
}

}  // namespace
}  // namespace corvane::test
