// Neighbours whose time comes over a faulty path. Their outputs must still fire together.
#include "plant/timing/witness.hpp"

namespace corvane::test {
namespace {

using enum checker::Promise;

/// The far room has no grandmaster. far-1 has only red and far-2 only blue, and far-3 joins the two networks.
const std::string kFarRoom = R"(
  switch = [{ name = "near" }, { name = "far", uplink = "near" }]
  grandmaster = [{ name = "gm", switch = "near" }]
  device = [
    { name = "near-{1..4}", kind = "amplifier", switch = "near" },
    { name = "far-{1..3}", kind = "amplifier", switch = "far", error_ppm = [20, -20, 3] },
  ]
  stream = [{ name = "main", from = "far-3", channels = 1 }]
  route = [{ stream = "main", to = "far-{1..2}" }]
)";

std::string jitter_and(std::string_view more) {
  return fmt::format(R"(
    duration = "16s"
    event = [
      {{ at = "0s", do = "cut", link = ["far-1.blue", "far-2.red"], traffic = "timing" }},
      {{ at = "0s", for = "12s", do = "jitter", link = "far-*.up", traffic = "timing", by = "1ms" }},
      {}
    ])",
                     more);
}

TEST(SampleClockSync, KeepsNeighboursWithinASampleBehindHeavyJitter) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) EXPECT_TRUE(Rehearsal(kFarRoom, jitter_and(""), seed).holds({align}));
}

TEST(SampleClockSync, ThatHasCrossedAPoorLinkDoesNotEndAtASoundOne) {
  const show::Show show = load_show(R"(
    name = "x"
    switch = [{ name = "near" }, { name = "far", uplink = "near" }]
    grandmaster = [{ name = "gm", switch = "near" }]
    device = [
      { name = "near-{1..4}", kind = "amplifier", switch = "near" },
      { name = "far-{1..3}", kind = "amplifier", switch = "far", error_ppm = [20, -20, 3] },
    ]
    stream = [{ name = "main", from = "near-1", channels = 1 }]
    route = [{ stream = "main", to = "far-{1..3}" }])",
                                    4ms, show::Voters::few);
  // The far room's two networks are 100 µs apart. Only far-3 joins them, by a link that a course can just cross.
  for (const char* by : {"9200ns", "9400ns", "9600ns"}) {
    const Rehearsal run(show, fmt::format(R"(
      duration = "6s"
      event = [
        {{ at = "0s", do = "cut", link = ["far-1.red", "far-2.red"], traffic = "timing" }},
        {{ at = "0s", do = "delay", link = "far-red.up", traffic = "timing", direction = "down", by = "100us" }},
        {{ at = "0s", do = "delay", link = "far-blue.up", traffic = "timing", direction = "up", by = "100us" }},
        {{ at = "0s", do = "delay", link = "far-3.red", traffic = "timing", direction = "up", by = "{}" }},
      ])",
                                          by));
    EXPECT_NE(run.report().verdict(align), checker::Verdict::broken) << by;
    EXPECT_FALSE(run.facts<evidence::Played>("far-3").empty()) << by;
  }
}

TEST(SampleClockSync, DoesNotDrawANodeBackToTheTimeThatItHasJustLeft) {
  const show::Show show = load_show(R"(
    name = "x"
    switch = [{ name = "a" }, { name = "b", uplink = "a" }, { name = "c", uplink = "b" }]
    grandmaster = [{ name = "gm", red = "b-red", blue = "a-blue" }]
    device = [
      { name = "amp-1", kind = "amplifier", switch = "b" },
      { name = "amp-3", kind = "amplifier", red = "c-red", blue = "a-blue" },
      { name = "amp-4", kind = "amplifier", switch = "a" },
      { name = "far-2", kind = "amplifier", red = "a-red", blue = "c-blue" },
    ])");
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    const Rehearsal run(show, R"(
      duration = "9s"
      event = [
        { at = "5s", for = "150ms", do = "power-off", node = "*", except = "far-2", clock_error = "90ms" },
        { at = "5s", for = "2s", do = "cut", node = "far-2", traffic = "timing" },
        { at = "5s", do = "delay", node = "far-2", traffic = "timing", direction = "up", by = "20us" },
        { at = "6.9s", do = "loss", link = "*", traffic = "timing", share = 0.1 },
      ])",
                        {.seed = seed, .threads = 1});
    for (const char* node : {"amp-1", "amp-3", "amp-4", "a-red", "a-blue", "b-red", "b-blue"})
      EXPECT_LE(run.facts<evidence::Renumbered>(node).size(), 1) << node << ' ' << seed;
  }
}

TEST(ADeviceThatBootsBehindASlowPath, PlaysWithoutWaitingForItsClockToBeSet) {
  const Rehearsal run(kFarRoom, R"(
    duration = "18s"
    event = [
      { at = "4s", for = "1s", do = "power-off", node = "far-*" },
      { at = "4.5s", do = "delay", link = "far-*.up", traffic = "timing", by = "10ms" },
    ])");
  EXPECT_TRUE(run.holds({play, align}));
  const auto played = run.facts<evidence::Played>("far-1");
  const auto first = std::ranges::find_if(played, [](const auto& each) { return each.when > TrueTime{} + 5s; });
  ASSERT_NE(first, played.end());
  EXPECT_LT(first->when, TrueTime{} + 9s);
  EXPECT_TRUE(first->unlocked);
  EXPECT_LT(run.facts<evidence::ClockReading>("far-1").back().when, TrueTime{} + 5s);
}

TEST(SampleClockSync, IsAgreedBeforeNeighboursThatStartTogetherPlay) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    const Rehearsal run(load_show(kFarRoom, 20ms), R"(
      duration = "6s"
      event = [{ at = "0s", do = "jitter", link = ["far-*.up", "far-{1..3}.blue"], traffic = "timing", by = "6ms" }])",
                        {.seed = seed});
    EXPECT_EQ(run.report().verdict(play), checker::Verdict::held) << "seed " << seed;
    EXPECT_EQ(run.report().clocks.echo, 0s) << "seed " << seed;
  }
}

TEST(SampleClockSync, IsAgreedBeforeClocksAreSetByAPoorGrandmasterThatIsReachedLate) {
  const std::string chain = R"(
    election = "stock"
    switch = [{ name = "s1" }, { name = "s{2..4}", uplink = "s{1..3}" }]
    grandmaster = [{ name = "gm", red = "s4-red", blue = "s1-blue" }]
    device = [{ name = "amp-{1..4}", kind = "amplifier", switch = "s{1..4}" }]
    stream = [{ name = "main", from = "amp-1", channels = 1 }]
    route = [{ stream = "main", to = "amp-{2..4}" }])";
  const std::string night = R"(
    duration = "5s"
    event = [{ at = "0s", for = "3s", do = "cut", node = "gm" }, { at = "0s", do = "bad-stamps", node = "gm", by = "300us" }])";
  for (std::uint64_t seed = 1; seed <= 40; ++seed)
    EXPECT_TRUE(Rehearsal(chain, night, seed).holds()) << "seed " << seed;
}

TEST(SampleClockSync, IsNotLeftAtFullSpeedWhenALinkIsBrieflyNoisy) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    const Rehearsal run(load_show(kFarRoom, 20ms), R"(
      duration = "20s"
      event = [
        { at = "0s", do = "jitter", link = ["far-*.up", "far-{1..3}.blue"], traffic = "timing", by = "6ms" },
        { at = "6s", every = "3s", for = "600ms", do = "jitter", link = "far-1.red", traffic = "timing", by = "1ms" },
      ])",
                        {.seed = seed});
    EXPECT_GT(run.report().media.packets_played, 30'000) << "seed " << seed;
    EXPECT_EQ(run.report().clocks.echo, 0s) << "seed " << seed;
  }
}

TEST(SampleClockSync, OutlivesTheNodeThatSetsIt) {
  for (const char* node : {"far-red", "far-blue"}) {
    const auto reboot = fmt::format(R"({{ at = "5s", for = "100ms", do = "power-off", node = "{}" }})", node);
    EXPECT_TRUE(Rehearsal(kFarRoom, jitter_and(reboot)).holds({align, slew}));
  }
}

TEST(SampleClockSync, CrossesLinksOnWhichAQuarterOfTheStampsAreBad) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    const Rehearsal run(kFarRoom, R"(
      duration = "24s"
      event = [{ at = "0s", for = "20s", do = "bad-stamps", node = "*", by = "5ms", share = 0.25 }])",
                        seed);
    EXPECT_TRUE(run.holds({align}));
    EXPECT_LT(run.report().clocks.echo, 5s);
  }
}

// When red's root dies, the devices under it begin to measure each other, over links that know no rate yet.
TEST(SampleClockSync, DoesNotCrossNewLinksWithStampsAsCoarseAsSoftwareMakes) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    const Rehearsal run(kTwoRooms + "stamp_noise = '10us'\ndefaults.switch.ptp = 'transparent'", R"(
      duration = "36s"
      event = [{ at = "28s", for = "6s", do = "power-off", node = "near-red" }])",
                        seed);
    // Not holds(), since the simulator also asks for a lock, which such stamps cannot give.
    for (const checker::Promise promise : {play, align, slew})
      EXPECT_EQ(run.report().verdict(promise), checker::Verdict::held) << "seed " << seed;
  }
}

TEST(SampleClockSync, LeavesTheSampleClocksWithTheClocksInAHealthyPlantOrIsland) {
  const Rehearsal run(kFarRoom, R"(
    duration = "20s"
    event = [{ at = "5s", do = "cut", link = "far-*.up" }])");
  for (const auto& reading : run.facts<evidence::SampleClockReading>("far-1")) EXPECT_LT(reading.when, TrueTime{} + 5s);
}

TEST(SampleClockSync, IsSharedAcrossATransparentSwitchWhoseTrunkIsFaulty) {
  for (const char* fault : {R"(at = "0.4s", do = "delay", direction = "down", by = "400us", ramp = "3s")",
                            R"(at = "0s", do = "jitter", by = "1ms")"}) {
    for (const char* near : {"near-{1..4}", "near-{1..12}"}) {
      std::string plant = "defaults.switch.ptp = 'transparent'\n" + kFarRoom;
      plant.replace(plant.find("near-{1..4}"), 11, near);
      const Rehearsal run(plant, fmt::format(R"(
        duration = "8s"
        event = [{{ {}, link = "far-*.up", traffic = "timing" }}])",
                                             fault));
      EXPECT_GT(run.report().media.packets_played, 10'000) << fault << near;
      EXPECT_NE(run.report().verdict(align), checker::Verdict::broken) << fault << near;
    }
  }
}

// While it is cut off, amp-1 leads itself and drifts. Its bad stamps then leave it that course as its last good one.
TEST(SampleClockSync, IsPreferredToACourseThatWasKeptFromAnEarlierLeader) {
  const show::Show show = load_show(R"(
    switch = [{ name = "near" }]
    grandmaster = [{ name = "gm", switch = "near" }]
    device = [{ name = "amp-{1..4}", kind = "amplifier", switch = "near" }]
    stream = [{ name = "main", from = "amp-3", channels = 1 }]
    route = [{ stream = "main", to = "amp-{1..2}" }])");
  for (std::uint64_t seed = 1; seed <= 24; ++seed) {
    const Rehearsal run(show, R"(
      duration = "17s"
      event = [
        { at = "4s", for = "8s", do = "cut", node = "amp-1", traffic = "timing" },
        { at = "4s", do = "heat", node = "amp-1", ppm = 9, ramp = "7s" },
        { at = "3s", do = "bad-stamps", node = "amp-1", by = "30ms", share = 0.25 },
      ])",
                        {.seed = seed, .threads = 1});
    EXPECT_LT(run.report().clocks.echo, 4500ms) << seed;
  }
}

// After a blackout amp-4 slews to the older time for most of a second, and amp-2 gets its first time meanwhile.
TEST(SampleClockSync, GivesADeviceThatStartsItsNeighboursSlew) {
  const Rehearsal run(load_show("tests/cases/swarm/351080007-show.toml", 4ms, show::Voters::few),
                      "tests/cases/swarm/351080007-scenario.toml", worlds::RunOptions{.seed = 351080007});
  EXPECT_TRUE(run.holds({align}));
}

// Each near amplifier has a good time over blue, and offers to relay it. The far ones have only each other.
TEST(SampleClockSync, IsFoundSoonAmongRelaysThatAreMostlyBehindLongDelays) {
  const Rehearsal run(R"(
    switch = [{ name = "red", network = "red", ptp = "transparent" }, { name = "blue", network = "blue" }]
    grandmaster = [{ name = "gm", red = "red", blue = "blue" }]
    device = [{ name = ["near-{1..5}", "far-{1..2}"], kind = "amplifier", red = "red", blue = "blue" }]
    stream = [{ name = "main", from = "near-1", channels = 1 }]
    route = [{ stream = "main", to = "far-*" }])",
                      R"(
    duration = "10s"
    event = [
      { at = "0s", do = "delay", link = ["gm.red", "near-?.red"], traffic = "timing", by = "600us" },
      { at = "0s", do = "jitter", link = ["gm.red", "near-?.red"], traffic = "timing", by = "300us" },
      { at = "0s", do = "jitter", link = "far-?.blue", traffic = "timing", by = "1ms" },
      { at = "4s", for = "100ms", do = "power-off", node = "far-*" },
    ])");
  EXPECT_GT(run.report().media.packets_played, 10'000);
  EXPECT_NE(run.report().verdict(align), checker::Verdict::broken);
}

}  // namespace
}  // namespace corvane::test
