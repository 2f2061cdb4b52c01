// Edits that meet restarts. Each of these once went wrong, and was found by a changeover or by the swarm.
#include <fmt/core.h>

#include "plant/rehearsal.hpp"

namespace corvane::test {
namespace {

using checker::Promise;

constexpr auto kShow = R"(
  grandmaster = [{ name = "gm", switch = "core" }]
  controller = [{ name = "controller", switch = "core" }]
  switch = [{ name = "core" }]
  device = [{ name = "box", kind = "stage-box", switch = "core" },
            { name = "desk", kind = "console", switch = "core", outputs = 4 },
            { name = "amp-{1..3}", kind = "amplifier", switch = "core", outputs = 4 }]
  stream = [{ name = "mix", from = "desk" }, { name = "mics", from = "box" }]
  route = [{ stream = "mix", to = ["desk", "amp-*"] }])";

TEST(Changeover, ADeskThatHearsItsOwnMixKeepsItThroughAControllerRestartAndAScene) {
  const Rehearsal run(kShow, R"(
    duration = "10s"
    event = [{ at = "4s", do = "add-route", node = "desk", output = 3, stream = "mics" },
             { at = "5s", for = "100ms", do = "power-off", role = "controller" },
             { at = "7s", do = "save-scene", scene = "house", changes = 0 },
             { at = "8s", do = "recall-scene", scene = "house" }])");
  EXPECT_TRUE(run.holds({Promise::play, Promise::ack, Promise::keep}));
  EXPECT_EQ(run.report().routes.acknowledged, 3);
}

TEST(Changeover, AReceiverWithASceneUnderWayIsConfirmedAfterABlackoutBeforeThereIsAnyShowTime) {
  const Rehearsal run(kShow, R"(
    duration = "12s"
    event = [{ at = "4s", do = "save-scene", scene = "house" },
             { at = "5s", do = "recall-scene", scene = "house" },
             { at = "5.1s", for = "3s", do = "power-off", node = "gm" },
             { at = "5.1s", for = "1s", do = "power-off", node = "*", except = "gm" },
             { at = "8s", do = "power-off", node = "controller" }])");
  EXPECT_TRUE(run.holds({Promise::play}));
}

TEST(Changeover, ARouteWhoseStreamComesJustBeforeASceneReplacesItIsPlayedUntilThen) {
  const Rehearsal run(kShow, R"(
    duration = "8s"
    event = [{ at = "4s", for = "1175ms", do = "cut", node = "box", traffic = "media" },
             { at = "4.5s", do = "add-route", node = "amp-1", output = 3, stream = "mics" },
             { at = "5s", do = "add-route", node = "amp-1", output = 2, stream = "mics", together = true }])");
  EXPECT_TRUE(run.holds({Promise::play, Promise::gaps, Promise::ack}));
}

TEST(Changeover, ARouteWhoseFirstPacketIsOnItsWayAsItIsReplacedPlaysThatPacket) {
  for (int back_ms = 5000; back_ms < 5012; ++back_ms) {
    const Rehearsal run(kShow, fmt::format(R"(
      duration = "6s"
      event = [{{ at = "4s", for = "{}ms", do = "cut", node = "box", traffic = "media" }},
               {{ at = "4.5s", do = "swap-route", node = "amp-1", stream = "mics", emergency = true }},
               {{ at = "5s", do = "delay-route", node = "amp-1", output = 1, delay_samples = 90 }}])",
                                           back_ms - 4000));
    EXPECT_TRUE(run.holds({Promise::play, Promise::gaps})) << back_ms;
  }
}

TEST(Changeover, AnOutputThatIsGivenADeadStreamReportsAllOfItsSilence) {
  const Rehearsal run(kShow, R"(
    duration = "12s"
    event = [{ at = "4s", for = "6s", do = "cut", node = "box", traffic = "media" },
             { at = "4.9s", do = "swap-route", node = "amp-{1..2}", stream = "mics", together = true },
             { at = "6s", for = "100ms", do = "power-off", node = "amp-2" }])");
  EXPECT_TRUE(run.holds({Promise::play, Promise::gaps}));
  const auto reported = [&](const char* node) {
    std::int64_t packets = 0;
    for (const media::Gap& gap : run.facts<media::Gap>(node)) packets += gap.packets;
    return packets;
  };
  EXPECT_NEAR(reported("amp-1"), 4'900, 20) << "a scene keeps its sample";
  EXPECT_GT(reported("amp-2"), 4'000);
}

TEST(Changeover, APlainSwapToADeadStreamKeepsTheOldRouteWhateverBecomesOfTheDisk) {
  for (const std::string_view disk : {"kept", "empty"}) {
    const Rehearsal run(kShow, fmt::format(R"(
      duration = "12s"
      event = [{{ at = "4s", for = "6s", do = "cut", node = "box", traffic = "media" }},
               {{ at = "5s", do = "swap-route", node = "amp-{{1..2}}", stream = "mics" }},
               {{ at = "6s", for = "100ms", do = "power-off", node = "amp-2", disk = "{}" }}])",
                                           disk));
    EXPECT_TRUE(run.holds({Promise::play, Promise::gaps, Promise::ack})) << disk;
    EXPECT_EQ(run.report().routes.acknowledged, 2);
    EXPECT_TRUE(run.facts<media::Gap>("amp-1").empty());
    EXPECT_TRUE(run.facts<media::Gap>("amp-2").empty()) << disk;
    const auto plays_at_9s = [&](const evidence::Played& it) {
      const media::SampleTime then = media::sample_at(run.show().start + 9s);
      return it.stamp <= then && then < it.stamp + it.samples;
    };
    EXPECT_TRUE(std::ranges::any_of(run.facts<evidence::Played>("amp-2"), plays_at_9s)) << disk;
  }
}

TEST(Changeover, ASwapWhoseJoinsAreSlowHasNoGap) {
  const Rehearsal run(kShow, R"(
    duration = "10s"
    event = [{ at = "4s", for = "4s", do = "delay", node = "amp-1", traffic = "control", direction = "up", by = "700ms" },
             { at = "5s", do = "swap-route", node = "amp-1", stream = "mics" }])");
  EXPECT_TRUE(run.holds({Promise::play, Promise::gaps, Promise::ack}));
  EXPECT_EQ(run.report().routes.acknowledged, 1);
  EXPECT_EQ(run.report().media.gaps_true, 0);
}

TEST(Changeover, ARackOnAnEmptyDiskIsNotTimedForTheRoutesThatNoControllerCouldGiveIt) {
  const Rehearsal run(kShow, R"(
    duration = "16s"
    event = [{ at = "4s", do = "add-route", node = "amp-1", output = 3, stream = "mics" },
             { at = "5s", for = "8s", do = "power-off", role = "controller" },
             { at = "5s", for = "100ms", do = "power-off", role = "grandmaster", disk = "empty" },
             { at = "6s", for = "500ms", do = "power-off", role = "device", disk = "empty" }])");
  EXPECT_TRUE(run.holds({Promise::play, Promise::gaps, Promise::keep}));
  EXPECT_LT(*run.report().power_on_to_playing, 1s);
  EXPECT_GT(*run.report().power_on_to_last_route, 6500ms) << "but the wait is told";
}

TEST(Changeover, AnOutputThatPlaysOnAsItsRouteIsSplitIsTimedFromWhenItBegan) {
  // The seed chooses how old the disk is.
  for (std::uint64_t seed = 1; seed < 30; ++seed) {
    const Rehearsal run(kShow, R"(
      duration = "16s"
      event = [{ at = "3s", do = "save-scene", scene = "house", changes = 0 },
               { at = "4s", do = "add-route", node = "amp-1", output = 1, channels = 1, stream = "mics" },
               { at = "5s", for = "8s", do = "power-off", role = "controller" },
               { at = "5s", for = "100ms", do = "power-off", role = "grandmaster", disk = "empty" },
               { at = "5.5s", for = "500ms", do = "power-off", role = "device", except = "amp-1", disk = "empty" },
               { at = "4.5s", for = "2s", do = "power-off", node = "amp-1", disk = "older" }])",
                        seed);
    EXPECT_TRUE(run.holds({Promise::play, Promise::gaps, Promise::keep}));
    const auto remnant = run.facts<evidence::RouteStarted>("amp-1").back();
    const auto is_before_the_controller = [](const auto& it) {
      return it.when > TrueTime{} + 7s && it.when < TrueTime{} + 13s;
    };
    if (remnant.output != 1 || remnant.when < TrueTime{} + 13s ||
        std::ranges::none_of(run.facts<evidence::Played>("amp-1"), is_before_the_controller))
      continue;
    EXPECT_GT(*run.report().power_on_to_playing, 1s);
    EXPECT_LT(*run.report().power_on_to_playing, 2s);
    return;
  }
  FAIL() << "no disk had the first table";
}

TEST(Changeover, ARecallThatWasRefusedBeforeItsSceneWasSavedIsRecordedOnce) {
  const Rehearsal run(kShow, R"(
    duration = "6s"
    event = [{ at = "4s", do = "recall-scene", scene = "house" },
             { at = "4s", do = "save-scene", scene = "house" }])");
  EXPECT_EQ(run.facts<evidence::Requested>("controller").size(), 2);
}

TEST(Changeover, AnOutputIsNotKeptSilentByItsNeighboursLongerDelay) {
  const Rehearsal run(kShow, R"(
    duration = "12s"
    event = [{ at = "4s", do = "add-route", node = "amp-1", output = 3, channels = 1, stream = "mics", delay_samples = 96000 },
             { at = "4s", do = "add-route", node = "amp-1", output = 4, channels = 1, stream = "mics" },
             { at = "7s", do = "add-route", node = "amp-1", output = 3, channels = 2, stream = "mix", delay_samples = 0 },
             { at = "11s", do = "remove-route", node = "amp-1", output = 3 }])");
  EXPECT_TRUE(run.holds({Promise::play, Promise::gaps, Promise::ack}));
  std::map<media::OutputId, media::SampleTime> from;
  for (const auto& started : run.facts<evidence::RouteStarted>("amp-1")) from[started.output] = started.from;
  EXPECT_EQ(from.at(2) - from.at(3), 96'000);
}

TEST(Changeover, TheSilenceUnderAWideAddThatWaitsForItsSenderIsReported) {
  for (const std::uint64_t seed : {1404300018, 1501100452, 1500400129}) {
    const std::string night = "tests/cases/swarm/" + std::to_string(seed);
    const Rehearsal run(load_show(night + "-show.toml", 4ms, show::Voters::few), night + "-scenario.toml",
                        worlds::RunOptions{.seed = seed});
    EXPECT_TRUE(run.holds({Promise::gaps})) << seed;
  }
}

TEST(Changeover, WithBothCopiesLostAnOldStoreMayRunItsQueueOnItsOldTable) {
  for (const std::uint64_t seed : {1, 2, 3, 4, 5, 6, 7, 8}) {
    const Rehearsal run(kShow, R"(
      duration = "16s"
      event = [{ at = "4s", do = "swap-route", node = "amp-1", stream = "mics" },
               { at = "5s", for = "3s", do = "power-off", node = "amp-1" },
               { at = "5s", for = "100ms", do = "power-off", role = "controller", disk = "empty" },
               { at = "6s", do = "delay-route", node = "amp-1", output = 1, delay_samples = 1445 },
               { at = "11s", for = "1s", do = "power-off", node = "amp-1", disk = "empty" },
               { at = "11s", for = "1s", do = "power-off", role = "controller", disk = "older" }])",
                        seed);
    EXPECT_TRUE(run.holds({Promise::play})) << seed;
  }
}

TEST(Changeover, AJoinThatLossHindersIsExcusedHoweverLongAfterAPowerUpInThatLoss) {
  const Rehearsal run(kShow, R"(
    duration = "16s"
    event = [{ at = "3s", do = "loss", node = "amp-*", share = 0.4, burst = 5 },
             { at = "4s", for = "100ms", do = "power-off", node = "amp-*" },
             { at = "9s", every = "1s", until = "14s", do = "swap-route", node = "amp-*", stream = "mics" },
             { at = "9.5s", every = "1s", until = "14s", do = "swap-route", node = "amp-*", stream = "mix" }])");
  EXPECT_TRUE(run.holds({Promise::play, Promise::gaps}));
}

TEST(Changeover, AJoinThatACutHindersIsExcusedHoweverLongItsReceiverWaitedForShowTime) {
  const Rehearsal run(R"(
    grandmaster = [{ name = "gm", switch = "core" }]
    controller = [{ name = "controller", switch = "core" }]
    switch = [{ name = "core" }, { name = "stage", uplink = "core" }]
    device = [{ name = "box", kind = "stage-box", switch = "stage" },
              { name = "amp-{1..3}", kind = "amplifier", switch = "core", outputs = 4 }]
    stream = [{ name = "mics", from = "box" }]
    route = [{ stream = "mics", to = "amp-1" }])",
                      R"(
    duration = "26s"
    event = [{ at = "3s", do = "power-off", role = "controller" },
             { at = "4s", for = "13s", do = "cut", node = "amp-1", traffic = "timing" },
             { at = "4s", for = "1s", do = "power-off", node = "amp-1" },
             { at = "16.9s", for = "5s", do = "cut", link = "stage-*.up", traffic = "control" }])");
  EXPECT_TRUE(run.holds({Promise::play, Promise::gaps}));
  EXPECT_GT(run.report().media.gaps_true, 3000);
}

TEST(Changeover, ARetryThatTheStoreHadLostIsToldTheSampleOnWhichItTrulySwitched) {
  const Rehearsal run(kShow, R"(
    duration = "8s"
    event = [{ at = "5s", do = "swap-route", role = "amplifier", stream = "mics", together = true },
             { at = "5.04s", for = "20ms", do = "power-off", role = "controller", disk = "empty" }])");
  EXPECT_TRUE(run.holds({Promise::play, Promise::ack}));
  EXPECT_EQ(run.facts<evidence::Replied>("controller").back().stamp,
            run.facts<evidence::RouteStarted>("amp-1").back().from.n);
}

TEST(Changeover, ASceneWhoseSamplePassesWhileTheControllerIsDownStillSwitchesOnOne) {
  const Rehearsal run(kShow, R"(
    duration = "10s"
    event = [{ at = "4.9s", for = "1s", do = "cut", node = "amp-*", traffic = "control", direction = "down" },
             { at = "5s", do = "swap-route", role = "amplifier", stream = "mics", together = true },
             { at = "5.05s", for = "2s", do = "power-off", role = "controller" },
             { at = "6s", do = "delay", node = "amp-1", traffic = "control", by = "9ms" }])");
  EXPECT_TRUE(run.holds({Promise::play, Promise::gaps, Promise::ack}));
  for (const char* amp : {"amp-1", "amp-2", "amp-3"}) {
    EXPECT_EQ(run.facts<evidence::RouteStarted>(amp).back().from.n,
              run.facts<evidence::Replied>("controller").back().stamp);
  }
}

TEST(Changeover, ANewLeaderArmsTheLastRackOfASceneWithoutWaitingForTheKeepers) {
  const Rehearsal run(kShow, R"(
    duration = "8s"
    event = [{ at = "4.9s", for = "160ms", do = "cut", node = "amp-1", traffic = "control", direction = "down" },
             { at = "5s", do = "swap-route", role = "amplifier", stream = "mics", together = true, in = "350ms" },
             { at = "5.05s", for = "20ms", do = "power-off", role = "controller" }])");
  EXPECT_TRUE(run.holds({Promise::play, Promise::gaps, Promise::ack}));
  EXPECT_EQ(run.facts<evidence::RouteStarted>("amp-1").back().from,
            run.facts<evidence::RouteStarted>("amp-2").back().from);
}

TEST(Changeover, ReportsThatAStalledSwitchHasHeldDoNotPutASceneInThePast) {
  for (const auto* stall : {"2.2s", "2.7s", "3.2s", "3.7s"}) {
    const Rehearsal run(kShow, fmt::format(R"(
      duration = "14s"
      event = [{{ at = "4s", do = "power-off", role = "grandmaster" }},
               {{ at = "7s", for = "{}", do = "freeze", role = "switch" }},
               {{ at = "11.5s", do = "swap-route", role = "amplifier", stream = "mics", together = true }}])",
                                           stall));
    EXPECT_TRUE(run.holds({Promise::ack})) << stall;
  }
}

}  // namespace
}  // namespace corvane::test
