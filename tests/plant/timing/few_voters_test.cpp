// With the usual few voters, any part of a plant plays, and at most one part locks.
#include "plant/timing/witness.hpp"

namespace corvane::test {
namespace {

using enum checker::Promise;

show::Show with_few_voters(const std::string& text_or_path) { return load_show(text_or_path, 4ms, show::Voters::few); }

show::Show two_fields() { return with_few_voters("tests/cases/two-fields.toml"); }

show::Show all_transparent(show::Show show) {
  for (show::Node& node : show.nodes) {
    if (node.role == show::Role::network_switch) node.ptp = timing::SwitchKind::transparent;
  }
  return show;
}

/// Keeps only the announcements, which reach every loudspeaker. Stenholt's other streams would take minutes.
show::Show with_one_stream(show::Show show) {
  std::erase_if(show.routes, [&](const show::Route& route) {
    return show.streams[route.media.stream.id].name != "announcements" ||
           !show.nodes[route.receiver].name.starts_with("concourse");
  });
  return show;
}

/// gm-main, its switches, the desk and the near amplifiers: one voter of three.
const std::string kOnlyOneVoterIsOn = R"({ at = "0s", for = "20s", do = "power-off", node = ["gm-backup", "far-*"] })";

TEST(FewVoters, KeepTheLockWhenMostDevicesAreSwitchedOff) {
  const Rehearsal run(two_fields(), "tests/cases/most-switched-off.toml");
  EXPECT_TRUE(run.holds({play, time, status}));
  for (const char* node : {"desk", "far-amp-1", "far-box"}) EXPECT_TRUE(stayed(run, node, LockState::locked, 4s, 60s));
}

TEST(FewVoters, KeepTheLockWhenTheWitnessIsOffToo) {
  const Rehearsal run(two_fields(), R"(
    duration = "10s"
    event = [{ at = "5s", do = "power-off", role = "device", except = "near-amp-1" }])");
  EXPECT_TRUE(stayed(run, "near-amp-1", LockState::locked, 4s, 10s));
}

TEST(TheOnlyVoter, ThatComesBackBeforeItsTrunksTakesThePlantsTime) {
  const show::Show show = with_few_voters(R"(
    switch = [{ name = "core" }, { name = "stage", uplink = "core" }]
    grandmaster = [{ name = "gm", switch = "core" }]
    device = [{ name = "amp-{1..2}", kind = "amplifier", switch = "stage" }])");
  const Rehearsal run(show, R"(
    duration = "30s"
    event = [
      { at = "6s", for = "2s", do = "power-off", node = ["gm", "core-*"], clock_error = "1s" },
      { at = "6s", for = "12s", do = "cut", link = "stage-*.up" },
    ])");
  EXPECT_TRUE(stayed(run, "amp-1", LockState::locked, 24s, 30s));
}

TEST(FewVoters, LockAgainAfterLosingTheLeaderOneNetworkAndTheControllerTogether) {
  for (const char* venue : {"shows/club.toml", "shows/towers.toml", "tests/cases/two-fields.toml"}) {
    for (const char* network : {"red", "blue"}) {
      const Rehearsal run(silenced(with_few_voters(venue)), fmt::format(R"(
        duration = "9s"
        event = [{{ at = "5s", do = "power-off", role = "grandmaster" }},
                 {{ at = "5s", do = "power-off", node = ["controller", "*-{}"] }}])",
                                                                        network));
      EXPECT_TRUE(run.holds({election})) << venue;
      EXPECT_TRUE(run.report().clocks.all_locked_at_end) << venue << " without " << network;
    }
  }
}

TEST(FewVoters, LockAWholePlantWithinASecondAndAHalfOfPowerUp) {
  for (const char* venue : {"shows/club.toml", "shows/towers.toml"}) {
    const Rehearsal run(silenced(with_few_voters(venue)), R"(duration = "1.5s")");
    EXPECT_TRUE(run.report().clocks.all_locked_at_end) << venue;
  }
}

TEST(FewVoters, CostADeepPlantNoLockAtATakeover) {
  const Rehearsal run(silenced(with_few_voters("shows/towers.toml")), R"(
    duration = "8s"
    event = [{ at = "6s", do = "freeze", role = "grandmaster" }])");
  EXPECT_TRUE(stayed(run, "amp-01-01", LockState::locked, 4s, 8s));
}

TEST(FewVoters, CostTheClubNoLockAtATakeover) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    const Rehearsal run(silenced(with_few_voters("shows/club.toml")), "tests/cases/leader-dies.toml", {.seed = seed});
    EXPECT_LT(run.report().clocks.election, 200ms);
    EXPECT_LT(run.report().clocks.spread_settled, 50ns);
    EXPECT_TRUE(stayed(run, "field-array", LockState::locked, 4s, 40s)) << seed;
  }
}

TEST(FewVoters, LetOnlyOneSideOfAnySplitOfAChainLock) {
  for (int tower = 2; tower <= 10; tower += 2) {
    const Rehearsal run(silenced(with_few_voters("shows/towers.toml")), fmt::format(R"(
      duration = "12s"
      event = [{{ at = "4s", do = "cut", link = "tower-{:02}-*.up" }},
               {{ at = "4s", do = "heat", node = "gm-backup", ppm = 1 }}])",
                                                                                    tower));
    EXPECT_TRUE(run.holds({time})) << tower;
    EXPECT_GT(spread(run, {"amp-01-01", "amp-10-01"}, 11s), 2us);
    EXPECT_EQ(status_at(run, tower <= 5 ? "amp-10-01" : "amp-01-01", 11s).state, LockState::locked);
  }
}

TEST(FewVoters, DoNotFoundATimeAmongGrandmastersThatNoDeviceFollows) {
  const Rehearsal run(with_few_voters(R"(
    switch = [{ name = "core" }, { name = "stage", uplink = "core" }]
    grandmaster = [{ name = "gm-{main,backup}", switch = "core" }]
    device = [{ name = "amp-{1..3}", kind = "amplifier", switch = "stage" }])"),
                      R"(
    duration = "20s"
    event = [{ at = "5s", for = "2s", do = "power-off", node = ["gm-*", "core-*"], clock_error = "1h" },
             { at = "5s", for = "10s", do = "cut", link = "stage-*.up" }])");
  EXPECT_LT(bump(run, "amp-1", 5s, 19s), 1us);
  EXPECT_TRUE(run.report().clocks.all_locked_at_end);
}

TEST(ASoundcheck, OnOneStageIsPlayingAndLockedWithinFiveSeconds) {
  show::Show show = with_few_voters("shows/stenholt.toml");
  std::erase_if(show.routes,
                [&](const auto& route) { return show.streams[route.media.stream.id].name != "main-subs"; });
  show::Scenario scenario = load_scenario("tests/cases/soundcheck.toml", show);
  scenario.duration = 6s;
  const Rehearsal run(show, scenario, {.threads = 2});
  EXPECT_TRUE(run.holds({play, time, align, status}));
  EXPECT_TRUE(run.report().clocks.all_locked_at_end);
  EXPECT_LT(run.report().cold_start.value(), 5s);
  EXPECT_TRUE(stayed(run, "main-sub-01", LockState::locked, 4s, 6s));
}

TEST(TransparentSwitches, AllOverStenholtLoseNoPacketAtAColdStartOrATakeover) {
  const Rehearsal run(with_one_stream(all_transparent(with_few_voters("shows/stenholt.toml"))), R"(
    duration = "6s"
    event = [{ at = "3.5s", do = "power-off", role = "grandmaster" }])",
                      {.threads = 2});
  EXPECT_TRUE(run.holds({play, time, election}));
  EXPECT_TRUE(run.report().clocks.all_locked_at_end);
}

TEST(APartWithNoQuorum, PlaysByAProvisionalTimeSetsNoClockAndLocksOnThatTimeWhenTheVotersCome) {
  const Rehearsal run(two_fields(), fmt::format("duration = '25s'\nevent = [{}]", kOnlyOneVoterIsOn));
  EXPECT_TRUE(run.holds({play, align, slew, status}));
  EXPECT_TRUE(stayed(run, "near-amp-1", LockState::unlocked, 1s, 20s));
  for (const ClockStatus& said : statuses(run, "near-amp-1", 2s, 20s)) ASSERT_EQ(said.reason, Reason::provisional_time);
  EXPECT_GT(run.facts<evidence::ClockReading>("near-amp-1").at(0).when, TrueTime{} + 20s);
  EXPECT_TRUE(run.report().clocks.all_locked_at_end);
}

TEST(ADeclaration, ThatTheMissingVotersAreOffGivesALock) {
  const Rehearsal run(two_fields(), fmt::format(R"(
    duration = "19s"
    event = [{}, {{ at = "4s", do = "declare-off", node = "desk" }}])",
                                                kOnlyOneVoterIsOn));
  EXPECT_TRUE(run.holds({play, time, status}));
  EXPECT_NE(status_at(run, "near-amp-1", 4s).state, LockState::locked);
  EXPECT_TRUE(stayed(run, "near-amp-1", LockState::locked, 8s, 19s));
}

TEST(ADeclaration, NoLongerCoversVotersThatHaveComeBack) {
  const Rehearsal run(two_fields(), fmt::format(R"(
    duration = "35s"
    event = [{}, {{ at = "4s", do = "declare-off", role = "grandmaster" }},
             {{ at = "25s", do = "cut", node = "gm-main" }}, {{ at = "25s", do = "heat", node = "gm-main", ppm = 2 }}])",
                                                kOnlyOneVoterIsOn));
  EXPECT_TRUE(run.holds({time, status}));
  EXPECT_EQ(status_at(run, "gm-main", 34s).state, LockState::unlocked);
  EXPECT_TRUE(stayed(run, "near-amp-1", LockState::locked, 27s, 35s));
}

TEST(ADeclaration, MustBeGivenAgainAfterARestartOfItsOnlyVoterWhichCostsNoSound) {
  const Rehearsal run(two_fields(), fmt::format(R"(
    duration = "23s"
    event = [{}, {{ at = "2s", do = "declare-off", node = "gm-main" }},
             {{ at = "8s", for = "1s", do = "power-off", node = "gm-main" }},
             {{ at = "14s", do = "declare-off", node = "gm-main" }}])",
                                                kOnlyOneVoterIsOn));
  EXPECT_TRUE(run.holds({play, status}));
  EXPECT_TRUE(never_locked(run, "near-amp-1", 9s, 14s));
  EXPECT_TRUE(stayed(run, "near-amp-1", LockState::locked, 19s, 23s));
}

TEST(ADeclaration, ThatIsFalseIsTheOnlyExcuseForTwoLockedIslands) {
  const Rehearsal run(silenced(with_few_voters("shows/towers.toml")), R"(
    duration = "16s"
    event = [{ at = "4s", do = "cut", link = "tower-08-*.up" }, { at = "4s", do = "heat", node = "gm-backup", ppm = 1 },
             { at = "6s", do = "declare-off", node = "gm-backup" }])");
  for (const char* node : {"amp-01-01", "amp-10-01"}) EXPECT_EQ(status_at(run, node, 15s).state, LockState::locked);
  EXPECT_GT(run.report().clocks.spread, 2us);
  EXPECT_EQ(run.report().verdict(time), checker::Verdict::held);
}

}  // namespace
}  // namespace corvane::test
