// What some nodes send in a hurry must not cost other nodes' audio its place on a link that they share.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>

#include "plant/rehearsal.hpp"
#include "show/identity.hpp"

namespace corvane::test {
namespace {

using testing::IsEmpty;

/// With the skew window of 2 ms, this fills a latency of 4 ms.
constexpr Duration kMostNeeded = 2ms;

std::string with_trunk(const std::string& rate, const std::string& rest) {
  return R"(
    switch = [{ name = "core" }, { name = "far", uplink = "core", link = { rate = ")" +
         rate + R"(" } }]
    grandmaster = [{ name = "gm", count = 2, switch = "core" }]
    controller = [{ name = "ctl", switch = "core" }]
  )" + rest;
}

const std::string kConcourse = with_trunk("100M", R"(
  device = [{ name = "desk", kind = "console", switch = "core" },
            { name = ["amp-{1..40}", "pa"], kind = "amplifier", switch = "far", outputs = 4 }]
  stream = [{ name = ["a", "b"], from = "desk" }]
  route = [{ stream = "a", to = ["amp-*", "pa"] }])");

TEST(SharedLinks, TheTablesOfScenesLeaveRoomForAudioOnASlowTrunk) {
  const Rehearsal run(load_show(kConcourse, 4ms), R"(
    duration = "11s"
    event = [{ at = "2.5s", every = "150ms", times = 45, do = "save-scene", scene = "x", node = "amp-*" },
             { at = "9.5s", every = "500ms", times = 2, do = "recall-scene", scene = "x" }])");
  EXPECT_TRUE(run.holds({checker::Promise::play, checker::Promise::ack}));
  EXPECT_THAT(run.facts<media::Gap>("pa"), IsEmpty());
  EXPECT_LT(run.report().media.latency_needed->max, kMostNeeded);
}

TEST(SharedLinks, TablesThatAreHandedOverWaitBehindAudio) {
  std::string show = with_trunk("1G", R"(
    device = [{ name = "pa", kind = "amplifier", switch = "core" }, { name = "box", kind = "stage-box", switch = "far" },
              { name = "amp-{1..56}", kind = "amplifier", switch = "far" }]
    stream = [{ name = "mic", from = "box", channels = 1 }]
    route = [{ stream = "mic", to = "pa" },)");
  for (int each = 0; each < 8; ++each)
    show += fmt::format(R"({{ stream = "mic", to = "amp-*", delay_samples = {} }},)", 200 + each);
  std::string night = R"(duration = "8s"
    event = [{ at = "6s", for = "0.5s", do = "power-off", node = "ctl", disk = "empty" },)";
  for (int each = 0; each < 70; ++each) {
    night += fmt::format(R"({{ at = "{}ms", do = "save-scene", scene = "song-{}", node = "amp-*" }},)",
                         2000 + 40 * each, each);
  }
  const Rehearsal run(load_show(show + "]", 4ms), night + "]");
  EXPECT_TRUE(run.holds({checker::Promise::play}));
  EXPECT_THAT(run.facts<media::Gap>("pa"), IsEmpty());
  EXPECT_LT(run.report().media.latency_needed->max, kMostNeeded);
}

TEST(SharedLinks, TheStatusesThatASceneBringsWaitBehindAudioOnACrowdedTrunk) {
  const Rehearsal run(load_show(with_trunk("100M", R"(
    device = [{ name = "pa", kind = "amplifier", switch = "core" }, { name = "box", kind = "stage-box", switch = "far" },
              { name = "amp-{1..100}", kind = "amplifier", switch = "far" }]
    stream = [{ name = "mic", from = "box", channels = 1 }]
    route = [{ stream = "mic", to = ["pa", "amp-*"] }])"),
                                4ms),
                      R"(
    duration = "7s"
    event = [{ at = "2.5s", every = "150ms", times = 7, do = "save-scene", scene = "x", node = "amp-*" },
             { at = "4s", do = "recall-scene", scene = "x" }, { at = "5.5s", for = "0.5s", do = "power-off", node = "ctl" }])");
  EXPECT_TRUE(run.holds({checker::Promise::play, checker::Promise::ack}));
  EXPECT_LT(run.report().media.latency_needed->max, kMostNeeded);
}

TEST(SharedLinks, ATableGetsPastAudioThatOverfillsBothNetworks) {
  const Rehearsal run(load_show(with_trunk("100M", R"(
    device = [{ name = "desk", kind = "console", switch = "core" }, { name = "pa", kind = "amplifier", switch = "far" }]
    stream = [{ name = "a", from = "desk" }]
    route = [{ stream = "a", to = "pa" }])"),
                                4ms),
                      R"(
    duration = "7s"
    event = [{ at = "3s", do = "flood", role = "uplink", traffic = "audio", load = 1.5 },
             { at = "4s", do = "remove-route", node = "pa", output = 1 }])");
  const auto answers = run.facts<evidence::Replied>("ctl");
  ASSERT_THAT(answers, testing::Not(IsEmpty()));
  EXPECT_EQ(answers.back().outcome, control::Outcome::acknowledged);
}

std::string concourse_of(int amplifiers, const std::string& streams = R"("a", "b")") {
  return "name = \"show\"\n" + with_trunk("100M", fmt::format(R"(
    device = [{{ name = "desk", kind = "console", switch = "core" }},
              {{ name = ["amp-{{1..{}}}", "pa"], kind = "amplifier", switch = "far", outputs = 4 }}]
    stream = [{{ name = [{}], from = "desk" }}]
    route = [{{ stream = "a", to = ["amp-*", "pa"] }}])",
                                                              amplifiers, streams));
}

constexpr char kLongName[] = "of-the-second-half-with-the-strings-and-the-choir";

std::string saves_of(int scenes, int every_ms, const std::string& more = {}) {
  std::string events;
  for (int each = 1; each <= scenes; ++each) {
    events += fmt::format(R"({{ at = "{}ms", do = "save-scene", node = "amp-*", scene = "song-{}-{}"{} }},)",
                          2000 + every_ms * each, each, kLongName, more);
  }
  return events;
}

TEST(SharedLinks, TheSettingsOfAnApplyLeaveRoomForAudioOnASlowTrunk) {
  const evidence::Scratch folder;
  std::ofstream(folder.path() / "next.toml") << concourse_of(60, R"("a", "b", "c")");
  const Rehearsal run(load_show(concourse_of(60), 4ms), R"(
    duration = "5s"
    event = [{ at = "3s", do = "apply-show", file = ")" + (folder.path() / "next.toml").string() +
                                                            R"(" }])");
  EXPECT_TRUE(run.holds({checker::Promise::play}));
}

TEST(SharedLinks, LongTablesLeaveRoomForAudioOnASlowTrunk) {
  const Rehearsal run(load_show(concourse_of(30), 4ms), "duration = \"15s\"\nevent = [" + saves_of(150, 80) + "]");
  EXPECT_TRUE(run.holds({checker::Promise::play}));
}

TEST(SharedLinks, AScenesLeadAllowsForThePaceOfASlowTrunk) {
  const Rehearsal run(load_show(concourse_of(110), 4ms),
                      "duration = \"10s\"\nevent = [" + saves_of(80, 50, ", changes = 1.0") +
                          fmt::format(R"({{ at = "8.5s", do = "recall-scene", scene = "song-1-{}" }}])", kLongName));
  EXPECT_TRUE(run.holds({checker::Promise::play, checker::Promise::ack}));
}

TEST(SharedLinks, ASceneOnFastLinksDoesNotWaitBehindTheTablesForASlowTrunk) {
  const show::Show show = load_show(with_trunk("100M", R"(
    device = [{ name = "desk", kind = "console", switch = "core" },
              { name = "amp-{1..110}", kind = "amplifier", switch = "far", outputs = 4 },
              { name = "near-{1..2}", kind = "amplifier", switch = "core", outputs = 4 }]
    stream = [{ name = ["a", "b"], from = "desk" }]
    route = [{ stream = "a", to = "amp-*" }])"),
                                    4ms);
  for (const std::string& before : {std::string(R"(do = "save-scene", node = "amp-*", scene = "interval")"),
                                    fmt::format(R"(do = "recall-scene", scene = "song-1-{}")", kLongName)}) {
    const Rehearsal run(show, fmt::format(R"(
      duration = "9s"
      event = [{{ at = "1.8s", do = "save-scene", node = "near-*", changes = 1.0, scene = "stage" }}, {}
               {{ at = "7.5s", {} }}, {{ at = "7.55s", do = "recall-scene", scene = "stage" }}])",
                                          saves_of(80, 50), before));
    EXPECT_TRUE(run.holds({checker::Promise::play, checker::Promise::ack})) << before;
  }
}

TEST(SharedLinks, ASceneKeepsItsSampleThoughAudioOverfillsTheTrunk) {
  const Rehearsal run(load_show(kConcourse, 4ms), R"(
    duration = "6s"
    event = [{ at = "2.5s", do = "save-scene", scene = "x", node = "amp-*" },
             { at = "3s", do = "remove-route", node = "amp-*", output = 1 },
             { at = "4s", do = "flood", role = "uplink", traffic = "audio", direction = "down", load = 1.2 },
             { at = "4.5s", do = "recall-scene", scene = "x" }])");
  for (const auto& settled : run.facts<evidence::Settled>("ctl")) ASSERT_FALSE(settled.late);
  EXPECT_THAT(run.facts<evidence::RouteStarted>("amp-40"), testing::SizeIs(2));
}

TEST(SharedLinks, DevicesBehindACrowdedTrunkAreHeardThroughAFloodOfAudio) {
  const Rehearsal run(load_show(kConcourse, 4ms), R"(
    duration = "8s"
    event = [{ at = "3s", do = "flood", role = "uplink", traffic = "audio", direction = "up", load = 1.2 },
             { at = "4s", do = "swap-route", node = "pa", output = 1, stream = "b" }])");
  const auto answers = run.facts<evidence::Replied>("ctl");
  ASSERT_THAT(answers, testing::Not(IsEmpty()));
  EXPECT_EQ(answers.back().outcome, control::Outcome::acknowledged);
}

/// Of one sender's streams, from 2 s on.
std::uint64_t packets_lost(const Rehearsal& run, const std::string& receiver, const std::string& sender) {
  std::uint64_t lost = 0;
  for (const auto& gap : run.facts<media::Gap>(receiver)) {
    if (gap.when >= TrueTime{} + 2s && run.show().nodes[run.show().streams[gap.stream].sender].name == sender)
      lost += gap.packets;
  }
  return lost;
}

TEST(SharedLinks, AThawedSenderCatchesUpWithoutOverflowingAPort) {
  const Rehearsal run(load_show(R"(
    switch = [{ name = "core" }]
    grandmaster = [{ name = "gm", switch = "core" }]
    controller = [{ name = "ctl", switch = "core" }]
    device = [{ name = "recorder", kind = "console", switch = "core" },
              { name = ["desk", "box"], kind = "console", switch = "core" }]
    stream = [{ name = "vocal", count = 30, from = "box", channels = 8 },
              { name = "stem", count = 30, from = "desk", channels = 8 }]
    route = [{ stream = ["vocal-*", "stem-*"], to = "recorder" }])",
                                100ms),
                      R"(
    duration = "5s"
    event = [{ at = "2s", every = "611.3ms", times = 4, do = "freeze", node = "desk", for = "200ms" }])");
  EXPECT_TRUE(run.holds({checker::Promise::play}));
  for (const auto& port : run.facts<evidence::PortCounters>("core-red")) ASSERT_EQ(port.overflowed, 0);
}

TEST(SharedLinks, NoPortOverflowsAfterAPauseThatIsShorterThanTheLatency) {
  const Rehearsal run(load_show(R"(
    switch = [{ name = "core" }]
    grandmaster = [{ name = "gm", switch = "core" }]
    controller = [{ name = "ctl", switch = "core" }]
    device = [{ name = ["recorder", "desk", "box"], kind = "console", switch = "core" }]
    stream = [{ name = "vocal", count = 30, from = "box", channels = 8 },
              { name = "stem", count = 30, from = "desk", channels = 8 }]
    route = [{ stream = ["vocal-*", "stem-*"], to = "recorder" }])",
                                100ms),
                      R"(
    duration = "5s"
    event = [{ at = "2s", every = "611.3ms", times = 4, do = "freeze", node = "desk", for = "80ms" }])");
  EXPECT_EQ(packets_lost(run, "recorder", "box"), 0);
}

TEST(SharedLinks, NoPortOverflowsAfterAPauseOfACamera) {
  const Rehearsal run(load_show(R"(
    switch = [{ name = "core" }]
    grandmaster = [{ name = "gm", switch = "core" }]
    controller = [{ name = "ctl", switch = "core" }]
    device = [{ name = "wall", kind = "led-processor", outputs = 2, displays = 2, switch = "core" },
              { name = "cam", count = 2, kind = "camera", switch = "core", link = { rate = "10G" } }]
    stream = [{ name = "v", count = 2, from = "cam-*", picture = "960x540", rate = [25, 30] }]
    route = [{ stream = "v-*", to = "wall" }])",
                                100ms),
                      R"(
    duration = "4s"
    event = [{ at = "2s", every = "611.3ms", times = 2, do = "freeze", node = "cam-1", for = "200ms" }])");
  EXPECT_EQ(packets_lost(run, "wall", "cam-2"), 0);
}

TEST(SharedLinks, ANearlyFullPortDoesNotOverflowAfterAShortPause) {
  const Rehearsal run(load_show(R"(
    switch = [{ name = "core" }]
    grandmaster = [{ name = "gm", switch = "core" }]
    controller = [{ name = "ctl", switch = "core" }]
    device = [{ name = ["recorder", "desk", "box"], kind = "console", switch = "core" }]
    stream = [{ name = "vocal", count = 55, from = "box", channels = 8 },
              { name = "stem", count = 30, from = "desk", channels = 8 }]
    route = [{ stream = ["vocal-*", "stem-*"], to = "recorder" }])",
                                100ms),
                      R"(
    duration = "5s"
    event = [{ at = "2s", every = "611.3ms", times = 4, do = "freeze", node = "desk", for = "80ms" }])");
  EXPECT_EQ(packets_lost(run, "recorder", "box"), 0);
}

TEST(SharedLinks, ASenderWithRoomHasCaughtUpOnALongPauseBeforeAShortOne) {
  const Rehearsal run(load_show(R"(
    switch = [{ name = "core" }]
    grandmaster = [{ name = "gm", switch = "core" }]
    device = [{ name = "recorder", kind = "console", switch = "core" },
              { name = "desk", kind = "console", switch = "core", link = { rate = "10G" } }]
    stream = [{ name = "stem", count = 30, from = "desk", channels = 8 }]
    route = [{ stream = "stem-1", to = "recorder" }])",
                                1s),
                      R"(
    duration = "9s"
    event = [{ at = "3s", for = "1.05s", do = "freeze", node = "desk" },
             { at = "5s", for = "600ms", do = "freeze", node = "desk" }])");
  EXPECT_TRUE(run.holds({checker::Promise::play}));
  EXPECT_LT(packets_lost(run, "recorder", "desk"), 100);
}

TEST(SharedLinks, ASlowLinkThatASenderDoesNotUseDoesNotHoldItBack) {
  for (const std::string controller : {"", R"(controller = [{ name = "ctl", switch = "core" }])"}) {
    const Rehearsal run(load_show(controller + R"(
      switch = [{ name = "core" }]
      grandmaster = [{ name = "gm", switch = "core" }]
      device = [{ name = "wedge", kind = "console", switch = "core", link = { rate = "100M" } },
                { name = "recorder", kind = "console", switch = "core" },
                { name = "desk", kind = "console", switch = "core", link = { rate = "10G" } }]
      stream = [{ name = "stem", count = 30, from = "desk", channels = 8 }]
      route = [{ stream = "stem-1", to = "recorder" }])",
                                  1s),
                        R"(
      duration = "9s"
      event = [{ at = "3s", for = "1.05s", do = "freeze", node = "desk" },
               { at = "5s", for = "600ms", do = "freeze", node = "desk" }])");
    EXPECT_LT(packets_lost(run, "recorder", "desk"), 100) << controller;
  }
}

TEST(SharedLinks, APortThatLivePatchesHaveFilledDoesNotOverflowAfterAShortPause) {
  std::string night = R"(
    duration = "6s"
    event = [{ at = "5s", do = "freeze", node = "desk", for = "80ms" },)";
  for (int n = 1; n <= 55; ++n)
    night += fmt::format("{{ at = '{}ms', do = 'add-route', node = 'recorder', stream = 'vocal-{}', output = {} }},",
                         2000 + 20 * n, n, 233 + 8 * n);
  const Rehearsal run(load_show(R"(
    switch = [{ name = "core" }]
    grandmaster = [{ name = "gm", switch = "core" }]
    controller = [{ name = "ctl", switch = "core" }]
    device = [{ name = ["recorder", "desk", "box"], kind = "console", switch = "core", outputs = 680 }]
    stream = [{ name = "vocal", count = 55, from = "box", channels = 8 },
              { name = "stem", count = 30, from = "desk", channels = 8 }]
    route = [{ stream = "stem-*", to = "recorder" }])",
                                100ms),
                      night + "]");
  EXPECT_EQ(packets_lost(run, "recorder", "box"), 0);
  EXPECT_EQ(packets_lost(run, "recorder", "desk"), 0);
}

TEST(SharedLinks, ASenderHasCaughtUpOnAShortPauseBeforeTheNext) {
  const Rehearsal run(load_show(R"(
    switch = [{ name = "core" }]
    grandmaster = [{ name = "gm", switch = "core" }]
    device = [{ name = ["desk", "recorder"], kind = "console", switch = "core" }]
    stream = [{ name = "stem", count = 30, from = "desk", channels = 8 }]
    route = [{ stream = "stem-1", to = "recorder" }])",
                                1s),
                      R"(
    duration = "8s"
    event = [{ at = "3s", every = "1.6s", times = 2, do = "freeze", node = "desk", for = "600ms" }])");
  EXPECT_TRUE(run.holds({checker::Promise::play}));
  std::uint64_t lost = 0;
  for (const auto& gap : run.facts<media::Gap>("recorder")) lost += gap.packets;
  EXPECT_EQ(lost, 0);
}

/// Twelve of its mixes fill 88% of the trunk, and 106% once they tell of a change of latency.
const std::string kInEars = with_trunk("100M", R"(
    device = [{ name = "desk", kind = "console", switch = "core" },
              { name = "rack", kind = "amplifier", switch = "far", outputs = 24 }]
    stream = [{ name = "mix", count = 12, from = "desk", channels = 2, packet_samples = 6 }]
    route = [{ to = "rack", stream = "mix-*" }])");

TEST(SharedLinks, AChangeOfLatencyIsRefusedOnALinkThatAnEarlierBuildFilled) {
  const evidence::Scratch folder;
  std::ofstream(folder.path() / "next.toml") << "name = \"show\"\nlatency = \"5ms\"\n" << kInEars;
  const Rehearsal run(load_show("name = \"show\"\n" + kInEars, 4ms), R"(
    duration = "6s"
    event = [{ at = "4s", do = "apply-show", file = ")" + (folder.path() / "next.toml").string() +
                                                                         R"(" }])");
  const auto replies = run.facts<evidence::Replied>("ctl");
  ASSERT_THAT(replies, testing::Not(IsEmpty()));
  EXPECT_EQ(replies.back().refusal, control::Refusal::overload);
  for (const auto& gap : run.facts<media::Gap>("rack")) ASSERT_LT(gap.when, TrueTime{} + 4s);
}

TEST(SharedLinks, ARouteWhoseQueueingWouldTakeTheSkewWindowIsRefused) {
  std::string night = R"(duration = "6s"
    event = [{ at = "4s", do = "cut", link = "pa.red" },
             { at = "4s", do = "delay", link = "pa.blue", traffic = "media", by = "1.99ms" },)";
  for (int each = 2; each <= 8; ++each) {
    night += fmt::format(R"({{ at = "2.{0}s", do = "add-route", node = "pa", output = {1}, stream = "s-{0}" }},)", each,
                         8 * each - 7);
  }
  const Rehearsal run(load_show(R"(
    switch = [{ name = "core" }, { name = "mid", uplink = "core", link = { rate = "100M" } },
              { name = "far", uplink = "mid", link = { rate = "100M" } }]
    grandmaster = [{ name = "gm", switch = "core" }]
    controller = [{ name = "ctl", switch = "core" }]
    device = [{ name = "desk", kind = "console", switch = "core" },
              { name = "pa", kind = "amplifier", switch = "far", outputs = 64 }]
    stream = [{ name = "s", count = 8, from = "desk", channels = 8 }]
    route = [{ stream = "s-1", to = "pa" }])",
                                3800us),
                      night + "]");
  EXPECT_TRUE(run.holds({checker::Promise::play}));
  EXPECT_GT(run.facts<evidence::RouteStarted>("pa").size(), 1);
  EXPECT_EQ(run.facts<evidence::Replied>("ctl").back().refusal, control::Refusal::overload);
}

TEST(SharedLinks, ScenesLeaveRoomForAudioOnTheControllersOwnTrunk) {
  const Rehearsal run(load_show(R"(
    switch = [{ name = "core" }, { name = "foh", uplink = "core", link = { rate = "100M" } }]
    grandmaster = [{ name = "gm", count = 2, switch = "core" }]
    controller = [{ name = "ctl", switch = "foh" }]
    device = [{ name = "desk", kind = "console", switch = "foh" },
              { name = "amp-{1..120}", kind = "amplifier", switch = "core", outputs = 4 }]
    stream = [{ name = "a", from = "desk" }]
    route = [{ stream = "a", to = "amp-*" }])",
                                4ms),
                      R"(
    duration = "4s"
    event = [{ at = "2.5s", every = "250ms", times = 4, do = "save-scene", scene = "x", node = "amp-*" }])");
  EXPECT_TRUE(run.holds({checker::Promise::play}));
  EXPECT_LT(run.report().media.latency_needed->max, kMostNeeded);
}

TEST(SharedLinks, APictureWhoseBurstWouldOverflowABufferBesideAnotherIsRefused) {
  for (const bool fits : {true, false}) {
    const Rehearsal run(load_show(with_trunk("10G", R"(
      stream = [{ name = "v", count = 2, from = "cam-*", picture = "512x288", pacing = "burst" }]
      route = [{ stream = "v-1", to = "wall" }]
      device = [{ name = "wall", kind = "led-processor", outputs = 2, displays = 2, switch = "core" },
                { name = "cam", count = 2, kind = "camera", switch = "core", link = { rate = ")" +
                                                        std::string(fits ? "1G" : "10G") + "\" } }]"),
                                  8ms),
                        R"(
      duration = "4s"
      event = [{ at = "3s", do = "add-route", node = "wall", output = 2, stream = "v-2" }])");
    EXPECT_TRUE(run.holds({checker::Promise::play}));
    EXPECT_EQ(run.facts<evidence::Replied>("ctl").back().refusal,
              fits ? control::Refusal::none : control::Refusal::overload);
  }
}

TEST(SharedLinks, BurstsThatASlowTrunkSpreadsOutAreAdmittedIfItsOwnBufferHoldsThem) {
  for (const bool fits : {true, false}) {
    const Rehearsal run(load_show(R"(
      grandmaster = [{ name = "gm", switch = "core" }]
      controller = [{ name = "ctl", switch = "core" }]
      stream = [{ name = "v", count = 2, from = "cam-*", picture = "480x270", rate = 25, pacing = "burst" }]
      route = [{ stream = "v-1", to = "wall" }]
      device = [{ name = "wall", kind = "led-processor", outputs = 2, displays = 2, switch = "core" },
                { name = "cam", count = 2, kind = "camera", switch = "far", link = { rate = "10G", buffer = "2MiB" } }]
      switch = [{ name = "core" }, { name = "far", uplink = "core", link = { rate = "1G", buffer = ")" +
                                      std::string(fits ? "8MiB" : "512KiB") + "\" } }]",
                                  20ms),
                        R"(
      duration = "4s"
      event = [{ at = "3s", do = "add-route", node = "wall", output = 2, stream = "v-2" }])");
    EXPECT_TRUE(run.holds({checker::Promise::play}));
    EXPECT_EQ(run.facts<evidence::Replied>("ctl").back().refusal,
              fits ? control::Refusal::none : control::Refusal::overload);
  }
}

}  // namespace
}  // namespace corvane::test
