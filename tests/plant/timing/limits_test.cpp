// The limits in docs/design/timing.md: how near to each a plant keeps its promises, and what it says beyond.
#include <fmt/core.h>

#include "plant/timing/witness.hpp"

namespace corvane::test {
namespace {

using enum checker::Promise;

TEST(Heat, ThatNamesNoRampComesAtTheDeclaredRateAndCostsNoLock) {
  const Rehearsal run(silenced(load_show(kTwoRooms)), R"(
    duration = "100s"
    event = [{ at = "8s", for = "45s", do = "heat", node = "far-1", ppm = 10 }])");
  EXPECT_TRUE(run.holds({time, status}));
  EXPECT_TRUE(stayed(run, "far-1", LockState::locked, 8s, 100s));
  EXPECT_EQ(run.report().clocks.bounds_exceeded, 0);
}

TEST(Heat, ThatIsAJumpIsAdmittedOnePulseLaterAndCostsNoSound) {
  const Rehearsal run(kTwoRooms, R"(
    duration = "20s"
    event = [{ at = "8s", do = "heat", node = "far-1", ppm = 20, ramp = "0s" }])");
  EXPECT_FALSE(stayed(run, "far-1", LockState::locked, 8s, 8260ms));
  EXPECT_LT(run.report().clocks.spread, 3us) << "20 ppm for the 125 ms between two measurements, and the noise";
  EXPECT_EQ(run.report().media.gaps_true, 0);
  EXPECT_TRUE(run.report().clocks.all_locked_at_end);
}

TEST(ASuddenDelay, BothWaysOnBothLegsGivesTheStateThatItWouldIfItWereAllOneWay) {
  using enum LockState;
  for (const auto& [by, state] :
       {std::pair("150ns", locked), {"2us", holdover}, {"50us", unlocked}, {"2ms", unlocked}}) {
    const Rehearsal run(kTwoRooms, fmt::format(R"(
      duration = "30s"
      event = [{{ at = "8s", do = "delay", node = "far-1", traffic = "timing", by = "{}" }}])",
                                               by));
    EXPECT_TRUE(run.holds({play, time, align})) << by;
    EXPECT_TRUE(stayed(run, "far-1", std::max(state, holdover), 10s, 13s)) << by;
    EXPECT_TRUE(stayed(run, "far-1", state, 16s, 30s)) << by;
    EXPECT_EQ(run.report().media.gaps_true, 0) << by;
  }
}

TEST(ADelayBothWays, OnEveryLinkKeepsThePlantInStepAndItLocksAgainAfterwards) {
  for (const char* shape : {R"("260ns")", R"("2ms")", R"("25us", ramp = "2s")", R"("2ms", ramp = "5s")"}) {
    const Rehearsal run(silenced(load_show("shows/club.toml")), fmt::format(R"(
      duration = "32s"
      event = [{{ at = "6s", for = "19s", do = "delay", link = "*", by = {} }}])",
                                                                            shape));
    EXPECT_TRUE(run.holds({time, status})) << shape;
    EXPECT_LT(spread(run, {"field-array", "bar-amp"}, 24s), 1us) << shape;
    EXPECT_TRUE(stayed(run, "field-array", LockState::locked, 30s, 32s)) << shape;
    EXPECT_EQ(run.report().clocks.bounds_exceeded, 0) << shape;
  }
}

TEST(ADelayBothWays, HidesNoAsymmetryThatCreepsInBesideIt) {
  for (const char* from : {"5s", "6s", "12s"}) {
    const Rehearsal run(kTwoRooms, fmt::format(R"(
      duration = "30s"
      event = [
        {{ at = "6s", do = "delay", link = "far-*.up", traffic = "timing", by = "500us", ramp = "4s" }},
        {{ at = "{}", do = "delay", link = "far-*.up", traffic = "timing", direction = "up", by = "3us", ramp = "15s" }},
      ])",
                                               from));
    EXPECT_TRUE(run.holds({time})) << from;
    EXPECT_EQ(run.report().clocks.bounds_exceeded, 0) << from;
  }
}

TEST(ADelayOneWay, ThatWasAlwaysThereIsSeenInASurveyedShow) {
  const Rehearsal run("surveyed = true\n" + kTwoRooms, R"(
    duration = "16s"
    event = [{ at = "0s", for = "10s", do = "delay", node = "far-1", direction = "up", traffic = "timing", by = "3us" }])");
  EXPECT_TRUE(run.holds({time}));
  EXPECT_TRUE(stayed(run, "far-1", LockState::holdover, 4s, 10s));
  EXPECT_TRUE(stayed(run, "far-2", LockState::locked, 4s, 16s));
  EXPECT_TRUE(run.report().clocks.all_locked_at_end);
}

TEST(CopiesOfCopies, OnEveryLinkOfALongChainDoNotMultiply) {
  const Rehearsal run("shows/towers.toml", R"(
    duration = "5s"
    event = [
      { at = "4s", for = "50ms", do = "duplicate", link = "*" },
      { at = "4s", for = "50ms", do = "replay", link = "*", after = "2ms" },
    ])");
  EXPECT_TRUE(run.holds({play, time}));
}

/// All but far-2 lose power while it is cut off, and come back with calendars that are `error` ahead. The cut lasts for
/// longer than they can wait.
std::string second_founding(std::string_view error, std::string_view then = {}) {
  return fmt::format(R"(
    duration = "76s"
    event = [
      {{ at = "6s", for = "12s", do = "cut", node = "far-2" }},
      {{ at = "6s", for = "1s", do = "power-off", node = "*", except = "far-2", clock_error = "{}" }},
      {}
    ])",
                     error, then);
}

TEST(ASurvivorOfAnEarlierFounding, SaysThatItSlewsPlaysMeanwhileAndEndsLocked) {
  const Rehearsal run(kTwoRooms, second_founding("-20ms"));
  for (const checker::Promise promise : {play, gaps, time, align, slew, status}) {
    EXPECT_EQ(run.report().verdict(promise), checker::Verdict::held) << name(promise);
  }
  EXPECT_EQ(status_at(run, "far-2", 22s).reason, Reason::slewing);
  for (const auto& gap : run.facts<media::Gap>("far-2")) EXPECT_LT(gap.when, TrueTime{} + 20s);
  for (const auto& gap : run.facts<media::Gap>("far-1")) EXPECT_LT(gap.when, TrueTime{} + 18s);
  EXPECT_TRUE(run.report().clocks.all_locked_at_end);
}

TEST(ASurvivorOfAnEarlierFounding, PlaysAgainAsSoonAsItIsRestarted) {
  const Rehearsal run(kTwoRooms,
                      second_founding("-1h", R"({ at = "21s", for = "1s", do = "power-off", node = "far-2" })"));
  EXPECT_TRUE(stayed(run, "far-2", LockState::locked, 24s, 76s));
  EXPECT_GT(run.facts<evidence::Played>("far-2").back().when, TrueTime{} + 71s);
  for (const auto& gap : run.facts<media::Gap>("far-2")) EXPECT_LT(gap.when, TrueTime{} + 22s);
}

/// far-amp-1 sounds across a new founding, and learns at 12 s that it is 51 ms late.
Rehearsal with_a_late_output(const char* also) {
  return {load_show("tests/cases/two-fields.toml", 4ms, show::Voters::few), fmt::format(R"(
    duration = "18s"
    event = [
      {{ at = "4s", for = "8s", do = "cut", node = "far-amp-1", traffic = "timing" }},
      {}
    ])",
                                                                                        also)};
}

TEST(ALateOutput, FallsSilentIfItsPacketsHaveBeenSlowByJustItsLatenessAllAlong) {
  const Rehearsal run = with_a_late_output(R"(
    { at = "5s", for = "1s", do = "power-off", node = "*", except = ["far-amp-1", "controller"], clock_error = "50ms" },
    { at = "5.5s", do = "delay", node = "far-amp-1", traffic = "media", by = "52ms" },)");
  EXPECT_TRUE(run.holds({align}));
}

TEST(ALateOutput, FallsSilentBehindSlowPacketsThoughNoQuorumVouchesForItsTimeOrItsSenders) {
  for (const char* loss : {R"({ at = "9s", do = "cut", node = "desk", traffic = "timing" })",
                           R"({ at = "9s", do = "power-off", node = "gm-*" })",
                           R"({ at = "9s", do = "power-off", node = "gm-*" },
                              { at = "9s", do = "cut", node = "desk", traffic = "timing" })",
                           R"({ at = "9s", do = "cut", link = "far-*.up", traffic = "timing" })"}) {
    const Rehearsal run = with_a_late_output(fmt::format(R"(
      {{ at = "5s", for = "1s", do = "power-off", node = "*", except = ["far-amp-1", "controller"], clock_error = "50ms" }},
      {{ at = "5.5s", do = "delay", node = "far-amp-1", traffic = "media", by = "52ms" }}, {})",
                                                         loss)
                                                 .c_str());
    EXPECT_TRUE(run.holds({align})) << loss;
  }
}

TEST(ALateOutput, ThatHasDriftedFallsSilentBehindSlowPacketsThoughNoGrandmasterIsLeft) {
  const Rehearsal run(load_show("tests/cases/two-fields.toml", 4ms, show::Voters::few), R"(
    duration = "46s"
    event = [
      { at = "4s", for = "36s", do = "cut", node = "far-amp-1", traffic = "timing" },
      { at = "5s", do = "heat", node = "far-amp-1", ppm = -60, ramp = "1s" },
      { at = "9s", do = "power-off", node = "gm-*" },
      { at = "5s", do = "delay", node = "far-amp-1", traffic = "media", by = "4ms", ramp = "34s" },
    ])");
  EXPECT_TRUE(run.holds({align}));
}

// The two ends see the same in both nights: in one the packets grow slower, and in the other the sender drifts too.
TEST(ALateOutput, ThatHasDriftedFallsSilentThoughItsSenderHasNoTiming) {
  for (const char* cause :
       {R"({ at = "5s", do = "delay", node = "far-amp-1", traffic = "media", by = "4ms", ramp = "34s" })",
        R"({ at = "5s", do = "heat", node = "desk", ppm = -100, ramp = "1s" })"}) {
    const Rehearsal run(load_show("tests/cases/two-fields.toml", 4ms, show::Voters::few), fmt::format(R"(
      duration = "46s"
      event = [{{ at = "4s", for = "36s", do = "cut", node = "far-amp-1", traffic = "timing" }},
               {{ at = "5s", do = "heat", node = "far-amp-1", ppm = -100, ramp = "1s" }},
               {{ at = "4s", do = "cut", node = "desk", traffic = "timing" }}, {}])",
                                                                                                      cause));
    EXPECT_TRUE(run.holds({align, gaps})) << cause;
    const auto reported = run.facts<media::Gap>("far-amp-1");
    EXPECT_TRUE(!reported.empty() && reported.back().when > TrueTime{} + 45s) << cause;
  }
}

TEST(ALateOutput, PlaysOnIfItsSenderIsStillOnTheOldTimeAndTheNewOneHasLostItsGrandmasters) {
  const Rehearsal run = with_a_late_output(R"(
    { at = "4s", do = "cut", node = "desk", traffic = "timing" },
    { at = "5s", for = "1s", do = "power-off", node = "*", except = ["far-amp-1", "desk", "controller"], clock_error = "50ms" },
    { at = "9s", do = "power-off", node = "gm-*" },)");
  EXPECT_GT(run.facts<evidence::Played>("far-amp-1").back().when, TrueTime{} + 17s);
  for (const auto& gap : run.facts<media::Gap>("far-amp-1")) EXPECT_LT(gap.when, TrueTime{} + 12s);
}

TEST(ALateOutput, PlaysOnIfAStockElectionGaveItAnIslandsTimeAndItsSenderKeptTheQuorums) {
  const show::Show show = load_show(R"(
    election = "stock"
    switch = [{ name = "core" }, { name = "near", uplink = "core" }, { name = "far", uplink = "core" }]
    grandmaster = [{ name = "gm-main", switch = "core", priority1 = 100, error_ppm = 0 },
                   { name = "gm-near", switch = "near", priority1 = 105 },
                   { name = "gm-far", switch = "far", priority1 = 110, error_ppm = 0 }]
    device = [{ name = "desk", kind = "console", switch = "near" }, { name = "near-amp", kind = "amplifier", switch = "near" },
              { name = "far-amp", kind = "amplifier", switch = "far" }, { name = "far-box", kind = "stage-box", switch = "far" }]
    stream = [{ name = "main", from = "desk", channels = 1 }]
    route = [{ stream = "main", to = "*-amp" }])",
                                    4ms, show::Voters::few);
  const Rehearsal run(show, R"(
    duration = "22s"
    event = [
      { at = "6s", do = "cut", link = "far-*.up", traffic = "timing" },
      { at = "6s", for = "10s", do = "cut", node = "far-amp", traffic = "timing" },
      { at = "7s", for = "1s", do = "power-off", node = ["gm-far", "far-red", "far-blue", "far-box"], clock_error = "50ms" },
      { at = "12s", do = "found", node = "gm-far" },
    ])");
  EXPECT_TRUE(run.holds({play}));
  EXPECT_GT(run.facts<evidence::Played>("far-amp").back().when, TrueTime{} + 21s);
}

TEST(ALateOutput, PlaysOnIfItsSenderIsStillOnTheOldTime) {
  const Rehearsal run = with_a_late_output(R"(
    { at = "4s", do = "cut", node = "desk", traffic = "timing" },
    { at = "5s", for = "1s", do = "power-off", node = "*", except = ["far-amp-1", "desk", "controller"], clock_error = "50ms" },)");
  EXPECT_EQ(status_at(run, "far-amp-1", 17s).reason, Reason::slewing);
  for (const auto& gap : run.facts<media::Gap>("far-amp-1")) EXPECT_LT(gap.when, TrueTime{} + 12s);
}

TEST(ALateOutput, PlaysOnIfItsSenderHasLeftTheirTimeForOneWithAQuorum) {
  const show::Show show = load_show(R"(
    switch = [{ name = "east" }, { name = "west", uplink = "east" }]
    grandmaster = [{ name = "gm-east", switch = "east", priority1 = 100 }, { name = "gm-west", switch = "west" }]
    device = [{ name = "west-desk", kind = "console", switch = "west", voter = true },
              { name = "west-amp", kind = "amplifier", switch = "west" },
              { name = "east-{1..2}", kind = "amplifier", switch = "east" }]
    stream = [{ name = "main", from = "east-1", channels = 1 }]
    route = [{ stream = "main", to = "east-2" }])",
                                    4ms, show::Voters::few);
  for (const char* away : {"west-amp", "west-desk"}) {
    const Rehearsal run(show, fmt::format(R"(
      duration = "15s"
      event = [
        {{ at = "4s", for = "5s", do = "cut", link = "west-*.up", traffic = "timing" }},
        {{ at = "4s", for = "1s", do = "power-off", node = ["east*", "gm-east"], clock_error = "180ms" }},
        {{ at = "4s", for = "6.5s", do = "power-off", node = "{}" }},
        {{ at = "8s", do = "cut", node = "east-2", traffic = "timing" }},
      ])",
                                          away));
    ASSERT_EQ(run.facts<evidence::Renumbered>("east-1").size(), 1) << away;
    EXPECT_GT(run.facts<evidence::Played>("east-2").back().when, TrueTime{} + 14s) << away;
    for (const auto& gap : run.facts<media::Gap>("east-2")) EXPECT_LT(gap.when, TrueTime{} + 8s) << away;
  }
}

TEST(ADelayBothWays, ThatPassesToOneDirectionUnderASteadyRoundTripCostsTheLock) {
  for (const auto& [half, whole] : {std::pair("25us", "50us"), {"3us", "6us"}}) {
    const Rehearsal run(silenced(load_show(kTwoRooms)), fmt::format(R"(
      duration = "80s"
      event = [
        {{ at = "6s", for = "10s", do = "delay", link = "far-*.up", by = "{0}" }},
        {{ at = "16s", do = "delay", link = "far-*.up", direction = "down", from = "{0}", by = "0us", ramp = "60s" }},
        {{ at = "16s", do = "delay", link = "far-*.up", direction = "up", from = "{0}", by = "{1}", ramp = "60s" }},
      ])",
                                                                    half, whole));
    EXPECT_TRUE(run.holds({time})) << half;
    EXPECT_TRUE(never_locked(run, "far-1", 8s, 80s)) << half;
  }
}

TEST(ADelayBothWays, ThatEndsWhileItPassesToOneDirectionLeavesNoFalseRate) {
  const show::Show show = load_show(R"(
    stamp_noise = "60ns"
    defaults.switch.ptp = "transparent"
    switch = [{ name = "core" }, { name = "far", uplink = "core", link = { length_m = 1000 } },
              { name = "further", uplink = "far" }, { name = "furthest", uplink = "further" }]
    grandmaster = [{ name = "gm", switch = "core" }]
    device = [{ name = "near-{1..2}", kind = "amplifier", switch = "core" },
              { name = "amp-{1..12}", kind = "amplifier", switch = "furthest", voter = false }])",
                                    4ms, show::Voters::few);
  for (const int us : {4, 1}) {
    std::string events;
    for (int from = 4; from < 180; from += 15) {
      events += fmt::format(R"(
        {{ at = "{0}s", for = "2s", do = "delay", link = "far-*.up", by = "{2}us" }},
        {{ at = "{1}s", for = "10s", do = "delay", link = "far-*.up", direction = "down", from = "{2}us", by = "0us", ramp = "10s" }},
        {{ at = "{1}s", for = "10s", do = "delay", link = "far-*.up", direction = "up", from = "{2}us", by = "{3}us", ramp = "10s" }},)",
                            from, from + 2, us, 2 * us);
    }
    const Rehearsal run(show, "duration = '190s'\nevent = [" + events + "]");
    EXPECT_TRUE(run.holds({time})) << us;
    EXPECT_TRUE(stayed(run, "amp-1", LockState::locked, 186s, 190s)) << us;
  }
}

TEST(ADelayBothWays, ThatComesToAYoungWarmingLinkAndTurnsGivesNoFalseLock) {
  const show::Show show = load_show("tests/cases/noisy-chain.toml", 4ms, show::Voters::few);
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    const Rehearsal run(show, R"(
      duration = "20s"
      event = [
        { at = "1.64s", do = "heat", node = "amp-*", ppm = 0.4, ramp = "4s" },
        { at = "3.85s", for = "1s", do = "delay", link = "far-*.up", by = "4us" },
        { at = "4.85s", for = "10s", do = "delay", link = "far-*.up", direction = "down", from = "4us", by = "0us", ramp = "10s" },
        { at = "4.85s", for = "10s", do = "delay", link = "far-*.up", direction = "up", from = "4us", by = "8us", ramp = "10s" },
      ])",
                        {.seed = seed, .threads = 1});
    EXPECT_EQ(run.report().verdict(time), checker::Verdict::held) << seed;
  }
}

TEST(ADelayBothWays, BehindTransparentSwitchesGivesHoldoverSinceHeatMayHideItsTurning) {
  const Rehearsal run(load_show("tests/cases/noisy-chain.toml", 4ms, show::Voters::few), R"(
    duration = "22s"
    event = [
      { at = "12.34s", for = "2s", do = "delay", link = "far-*.up", by = "2us" },
      { at = "14.14s", do = "heat", node = "amp-*", ppm = 0.1, ramp = "0.4s" },
      { at = "14.34s", do = "delay", link = "far-*.up", direction = "down", from = "2us", by = "0us", ramp = "20s" },
      { at = "14.34s", do = "delay", link = "far-*.up", direction = "up", from = "2us", by = "4us", ramp = "20s" },
    ])");
  EXPECT_TRUE(stayed(run, "amp-1", LockState::holdover, 14s, 22s));
}

TEST(ADelayBothWays, OnTheOnlyNetworkGivesNoFalseLock) {
  const show::Show show = silenced(load_show("shows/club.toml", 4ms, show::Voters::few));
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    const Rehearsal run(show, R"(
      duration = "25s"
      event = [{ at = "0s", do = "cut", link = ["*.blue", "*-blue.up"] },
               { at = "10s", do = "delay", link = "*", traffic = "timing", by = "25us" }])",
                        {.seed = seed, .threads = 1});
    EXPECT_TRUE(run.holds({time, status})) << seed;
  }
}

TEST(ADelayBothWays, GivesNoLockUntilItIsAccepted) {
  const Rehearsal run(silenced(load_show(kTwoRooms)), R"(
    duration = "600s"
    event = [{ at = "6s", do = "delay", link = "*", by = "25us" }, { at = "40s", do = "accept-cable", node = "*" }])");
  EXPECT_TRUE(run.holds({time, status}));
  EXPECT_TRUE(never_locked(run, "far-1", 8s, 40s));
  EXPECT_TRUE(stayed(run, "far-1", LockState::locked, 42s, 600s));
}

TEST(ADelayBothWays, ThatPassesToOneDirectionAsSlowlyAsWanderGivesNoFalseLock) {
  for (const char* ramp : {"100s", "150s", "300s", "600s"}) {
    const Rehearsal run(silenced(load_show(kTwoRooms)), fmt::format(R"(
      duration = "300s"
      event = [
        {{ at = "5s", for = "1s", do = "delay", link = "far-*.up", by = "3us" }},
        {{ at = "6s", do = "delay", link = "far-*.up", direction = "down", from = "3us", by = "0us", ramp = "{0}" }},
        {{ at = "6s", do = "delay", link = "far-*.up", direction = "up", from = "3us", by = "6us", ramp = "{0}" }},
      ])",
                                                                    ramp));
    EXPECT_TRUE(run.holds({time})) << ramp;
  }
}

TEST(ADelayBothWays, ThatPassesSlowlyOnEveryLinkOfAChainGivesNoFalseLock) {
  const Rehearsal run(silenced(load_show("shows/towers.toml")), R"(
    duration = "30s"
    event = [
      { at = "5s", for = "1s", do = "delay", link = "tower-*.up", by = "3us" },
      { at = "6s", do = "delay", link = "tower-*.up", direction = "down", from = "3us", by = "2.4us", ramp = "60s" },
      { at = "6s", do = "delay", link = "tower-*.up", direction = "up", from = "3us", by = "3.6us", ramp = "60s" },
    ])");
  EXPECT_TRUE(run.holds({time}));
}

TEST(ADelayBothWays, ThatPassesToOppositeDirectionsOnTwoChainsGivesNoFalseLock) {
  const show::Show show = load_show(R"(
    switch = [
      { name = "core" },
      { name = "{a,b}1", uplink = "core" },
      { name = "a{2..5}", uplink = "a{1..4}" },
      { name = "b{2..5}", uplink = "b{1..4}" },
    ]
    grandmaster = [{ name = "gm-{1,2}", switch = "core" }]
    device = [{ name = "amp-{a,b}-{1..3}", switch = "{a,b}5", kind = "amplifier" }])");
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    const Rehearsal run(show, R"(
      duration = "22s"
      event = [
        { at = "5s", for = "1s", do = "delay", link = "{a,b}?-*.up", by = "3us" },
        { at = "6s", do = "delay", link = "a?-*.up", direction = "down", from = "3us", by = "2.4us", ramp = "60s" },
        { at = "6s", do = "delay", link = "a?-*.up", direction = "up", from = "3us", by = "3.6us", ramp = "60s" },
        { at = "6s", do = "delay", link = "b?-*.up", direction = "down", from = "3us", by = "3.6us", ramp = "60s" },
        { at = "6s", do = "delay", link = "b?-*.up", direction = "up", from = "3us", by = "2.4us", ramp = "60s" },
      ])",
                        {.seed = seed, .threads = 1});
    EXPECT_TRUE(run.holds({time})) << seed;
  }
}

const std::string kTwoChains = R"(
  name = "two chains"
  switch = [
    { name = "core" },
    { name = "{a,b}1", uplink = "core" },
    { name = "a{2..5}", uplink = "a{1..4}" },
    { name = "b{2..5}", uplink = "b{1..4}" },
  ]
  grandmaster = [{ name = "gm-{1,2}", switch = "core" }]
  device = [
    { name = "amp-{a,b}-{1..3}", switch = "{a,b}5", kind = "amplifier" },
    { name = "desk", switch = "core", kind = "console" },
  ])";

TEST(ADelayBothWays, ThatPassesToOppositeDirectionsAsSlowlyAsWanderGivesNoFalseLock) {
  const show::Show show = load_show(kTwoChains, 4ms, show::Voters::few);
  for (const char* ramp : {"100s", "130s"}) {
    for (std::uint64_t seed = 1; seed <= 20; ++seed) {
      const Rehearsal run(show,
                          fmt::format(R"(
        duration = "32s"
        event = [
          {{ at = "5s", for = "1s", do = "delay", link = "{{a,b}}?-*.up", by = "3us" }},
          {{ at = "6s", do = "delay", link = "a?-*.up", direction = "down", from = "3us", by = "2.4us", ramp = "{0}" }},
          {{ at = "6s", do = "delay", link = "a?-*.up", direction = "up", from = "3us", by = "3.6us", ramp = "{0}" }},
          {{ at = "6s", do = "delay", link = "b?-*.up", direction = "down", from = "3us", by = "3.6us", ramp = "{0}" }},
          {{ at = "6s", do = "delay", link = "b?-*.up", direction = "up", from = "3us", by = "2.4us", ramp = "{0}" }},
        ])",
                                      ramp),
                          {.seed = seed, .threads = 1});
      EXPECT_TRUE(run.holds({time})) << ramp << ", seed " << seed;
    }
  }
}

TEST(ADelayBothWays, ThatRampsInOnTwoLongChainsAndThenTurnsGivesNoFalseLock) {
  const show::Show show = load_show(R"(
    name = "Two chains"
    switch = [{ name = "core" }, { name = ["a1", "b1"], uplink = "core" },
              { name = "a{2..9}", uplink = "a{1..8}" }, { name = "b{2..9}", uplink = "b{1..8}" }]
    grandmaster = [{ name = "gm", switch = "core" }]
    device = [{ name = "amp-a{1..12}", kind = "amplifier", switch = "a9" },
              { name = "amp-b{1..12}", kind = "amplifier", switch = "b9" }])",
                                    4ms, show::Voters::few);
  for (const int ns : {300, 210}) {
    const std::string night = fmt::format(
        R"(
      duration = "41s"
      event = [
        {{ at = "5s", do = "delay", traffic = "timing", node = "amp-*", by = "2ms", ramp = "10s" }},
        {{ at = "5s", for = "10s", do = "delay", traffic = "timing", link = "{{a,b}}?-*.up", by = "2ms", ramp = "10s" }},
        {{ {0}, link = "a?-*.up", direction = "up", by = "{1}ns" }},
        {{ {0}, link = "a?-*.up", direction = "down", by = "{2}ns" }},
        {{ {0}, link = "b?-*.up", direction = "up", by = "{2}ns" }},
        {{ {0}, link = "b?-*.up", direction = "down", by = "{1}ns" }},
      ])",
        R"(at = "15s", do = "delay", traffic = "timing", from = "2ms", ramp = "100s")", 2'000'000 + ns, 2'000'000 - ns);
    for (std::uint64_t seed = 1; seed <= (ns == 300 ? 40 : 12); ++seed) {
      const Rehearsal run(show, night, {.seed = seed, .threads = 1});
      EXPECT_TRUE(run.holds({time})) << ns << ", seed " << seed;
    }
  }
}

TEST(ADelayBothWays, OnEveryLinkLeavesEveryBoundTrueThoughOscillatorsWander) {
  const show::Show show = load_show(kTwoChains, 4ms, show::Voters::few);
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    const Rehearsal run(show, R"(
      duration = "34s"
      event = [{ at = "6s", do = "delay", link = "*", by = "25us" }])",
                        {.seed = seed, .threads = 1});
    EXPECT_TRUE(run.holds({time, status})) << seed;
    EXPECT_EQ(run.report().clocks.bounds_exceeded, 0) << seed;
  }
}

TEST(ADelayBothWays, OnOneLegCostsNoLockHoweverLongItLasts) {
  const Rehearsal run(silenced(load_show(kTwoRooms)), R"(
    duration = "120s"
    event = [{ at = "6s", do = "delay", link = ["*.red", "far-red.up"], by = "25us" }])");
  for (const std::string& node : kAmplifiers) EXPECT_TRUE(stayed(run, node, LockState::locked, 4s, 120s)) << node;
}

TEST(ADelayBothWays, ThatRampsInOnEveryLinkOfALongChainLeavesItInStepAndLockedOnceItEnds) {
  for (const std::uint64_t seed : {1, 143}) {
    const Rehearsal run(silenced(load_show("shows/towers.toml")), R"(
      duration = "42s"
      event = [{ at = "8s", for = "22s", do = "delay", link = "*", traffic = "timing", by = "2ms", ramp = "10s" }])",
                        {.seed = seed});
    EXPECT_TRUE(run.holds({time, status})) << seed;
    EXPECT_TRUE(never_locked(run, "amp-10-01", 10s, 30s)) << seed;
    EXPECT_LT(spread(run, {"amp-01-01", "amp-10-01"}, 29s), 1us) << seed;
    EXPECT_TRUE(run.report().clocks.all_locked_at_end) << seed;
    EXPECT_EQ(run.report().clocks.bounds_exceeded, 0) << seed;
  }
}

TEST(ADelayBothWays, ThatRampsInAndThenTurnsOnTheAmplifiersOwnCablesGivesNoFalseLock) {
  const show::Show show = load_show(R"(
    name = "Two chains"
    switch = [{ name = "core" }, { name = ["a1", "b1"], uplink = "core" }, { name = "{a,b}2", uplink = "{a,b}1" }]
    grandmaster = [{ name = "gm", switch = "core" }]
    device = [{ name = "amp-a{1..12}", kind = "amplifier", switch = "a2" },
              { name = "amp-b{1..12}", kind = "amplifier", switch = "b2" }])",
                                    4ms, show::Voters::few);
  const std::string night = fmt::format(R"(
    duration = "41s"
    event = [
      {{ at = "5s", do = "delay", traffic = "timing", link = "{{a,b}}?-*.up", by = "2ms", ramp = "10s" }},
      {{ at = "5s", for = "10s", do = "delay", traffic = "timing", node = "amp-*", by = "2ms", ramp = "10s" }},
      {{ {0}, node = "amp-a*", direction = "up", by = "2002.5us" }},
      {{ {0}, node = "amp-a*", direction = "down", by = "1997.5us" }},
      {{ {0}, node = "amp-b*", direction = "up", by = "1997.5us" }},
      {{ {0}, node = "amp-b*", direction = "down", by = "2002.5us" }},
    ])",
                                        R"(at = "15s", do = "delay", traffic = "timing", from = "2ms", ramp = "100s")");
  for (std::uint64_t seed = 1; seed <= 20; ++seed)
    EXPECT_TRUE(Rehearsal(show, night, {.seed = seed, .threads = 1}).holds({time})) << seed;
}

TEST(ADelayBothWays, WhoseTurningHeatHasCancelledGivesNoFalseLockAsItEnds) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    const Rehearsal run(silenced(load_show(kTwoRooms)), R"(
      duration = "40s"
      event = [
        { at = "10s", for = "4s", do = "delay", node = "far-1", by = "2us" },
        { at = "13.8s", do = "heat", node = "far-1", ppm = 0.1, ramp = "0.4s" },
        { at = "14s", for = "20s", do = "delay", node = "far-1", direction = "down", from = "2us", by = "0us", ramp = "20s" },
        { at = "14s", for = "20s", do = "delay", node = "far-1", direction = "up", from = "2us", by = "4us", ramp = "20s" },
      ])",
                        {.seed = seed, .threads = 1});
    EXPECT_TRUE(run.holds({time})) << seed;
    EXPECT_EQ(run.report().clocks.bounds_exceeded, 0) << seed;
    EXPECT_TRUE(stayed(run, "far-1", LockState::locked, 37s, 40s)) << seed;
  }
}

TEST(ADelayBothWays, OnALongChainHidesNoSmallDifferenceBetweenItsDirections) {
  const Rehearsal run(silenced(load_show("shows/towers.toml")), R"(
    duration = "24s"
    event = [
      { at = "8s", do = "delay", link = "*", traffic = "timing", by = "2ms", ramp = "10s" },
      { at = "8s", do = "delay", link = "*", traffic = "timing", direction = "down", by = "200ns", ramp = "10s" },
    ])");
  EXPECT_TRUE(run.holds({time}));
  EXPECT_EQ(run.report().clocks.bounds_exceeded, 0);
}

TEST(WithoutAQuorumForLong, ABadLegIsStillNotAveragedWithAGoodOne) {
  const Rehearsal run(silenced(load_show(kTwoRooms)), R"(
    duration = "1900s"
    event = [
      { at = "5s", do = "power-off", node = ["gm-backup", "near-{1..3}"] },
      { at = "10s", for = "3s", do = "power-off", node = "gm-main" },
      { at = "1800s", do = "delay", link = "far-1.red", direction = "down", traffic = "timing", by = "400us", ramp = "90s" },
      { at = "1810s", do = "heat", node = "far-1", ppm = 2 },
    ])");
  for (Duration at = 1800s; at < 1900s; at += 5s) ASSERT_LT(spread(run, {"far-1", "far-2"}, at), 500ns) << seconds(at);
}

}  // namespace
}  // namespace corvane::test
