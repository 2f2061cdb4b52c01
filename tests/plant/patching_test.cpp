// Live patching in whole plants: how soon it is acknowledged, and what the converters truly fire around a switch.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "base/seeds.hpp"
#include "plant/rehearsal.hpp"

namespace corvane::test {
namespace {

using checker::Promise;

constexpr auto kHundredAmps = R"(
  grandmaster = [{ name = "gm", switch = "core" }]
  controller = [{ name = "controller", switch = "core" }]
  switch = [{ name = "core" }, { name = "zone-{1..4}", uplink = "core" }]
  device = [{ name = "desk", kind = "console", switch = "core" },
            { name = "amp-{1..100}", kind = "amplifier", switch = "zone-*", outputs = 4 }]
  stream = [{ name = "mix-{1..4}", from = "desk" }]
  route = [{ stream = "mix-1", to = "amp-*" }])";

class Patching : public testing::TestWithParam<Duration> {
 protected:
  /// `events` are inline tables, which make so many `requests`. All must be acknowledged, and no packet missed.
  void play(Duration length, const std::string& events, std::uint64_t requests,
            const std::string& show = "shows/club.toml", std::uint64_t seed = 1) {
    run.emplace(load_show(show, GetParam()), fmt::format("duration = '{}ms'\nevent = [{}]", length / 1ms, events),
                worlds::RunOptions{.seed = seed});
    ASSERT_TRUE(run->holds({Promise::play, Promise::ack}));
    EXPECT_EQ(run->report().media.gaps_true, 0);
    const auto replies = run->facts<evidence::Replied>("controller");
    ASSERT_EQ(std::ranges::count(replies, control::Outcome::acknowledged, &evidence::Replied::outcome), requests);
  }

  const checker::Percentiles& took() const { return run->report().route_ack.value(); }

  /// The runs that one output fired, in order, with those of one route joined.
  std::vector<evidence::Played> fired(const std::string& device, media::OutputId output) const {
    auto blocks = run->facts<evidence::Played>(device);
    std::ranges::sort(blocks, {}, &evidence::Played::fire);
    std::vector<evidence::Played> runs;
    for (const evidence::Played& block : blocks) {
      if (block.output > output || block.output + block.channels <= output) continue;
      EXPECT_EQ(block.outcome, evidence::Outcome::intact);
      evidence::Played* last = runs.empty() ? nullptr : &runs.back();
      if (last && last->stream == block.stream && last->stamp + last->samples == block.stamp &&
          last->fire + last->samples == block.fire) {
        last->samples += block.samples;
      } else {
        runs.push_back(block);
      }
    }
    return runs;
  }

  std::optional<Rehearsal> run;
};

TEST_P(Patching, NinetyNineEditsInAHundredAreAcknowledgedWithin50Milliseconds) {
  for (const int seed : seeds(1)) {
    play(12s, "{ at = '5s', every = '15013us', until = '11s', do = 'edit-routes', edits = 1, role = 'amplifier' }", 400,
         "shows/club.toml", seed);
    fmt::print("p50 {:.1f} ms, p99 {:.1f} ms, worst {:.1f} ms\n", seconds(took().p50) * 1e3, seconds(took().p99) * 1e3,
               seconds(took().max) * 1e3);
    EXPECT_LT(took().p99, 50ms);
  }
}

TEST_P(Patching, ASwapLeavesNoGapAndNoOverlapWhileTheLegsLoseAlternatePackets) {
  play(8s, R"({ at = "5s", do = "loss", link = "field-array.red", traffic = "media", pattern = "x." },
              { at = "5s", do = "loss", link = "field-array.blue", traffic = "media", pattern = ".x" },
              { at = "5s", do = "delay", link = "field-array.blue", traffic = "media", by = "2ms", for = "2s" },
              { at = "6s", do = "swap-route", node = "field-array", output = 1, stream = "fills" })",
       1);
  const auto runs = fired("field-array", 1);
  ASSERT_EQ(runs.size(), 2);
  EXPECT_EQ(runs[0].fire + runs[0].samples, runs[1].fire);
  EXPECT_EQ(fired("stage-array", 1).size(), 1) << "the other array shares the old stream";
}

TEST_P(Patching, ADelayChangesLiveAndNothingFiresTwice) {
  play(9s, R"({ at = "6s", do = "delay-route", node = "bar-amp", output = 1, delay_samples = 1000 },
              { at = "7s", do = "delay-route", node = "bar-amp", output = 1, delay_samples = 7 })",
       2);
  const auto runs = fired("bar-amp", 0);
  ASSERT_EQ(runs.size(), 3);
  EXPECT_EQ(runs[1].fire - (runs[0].fire + runs[0].samples), 1000);
  EXPECT_EQ(runs[2].fire, runs[1].fire + runs[1].samples);
  EXPECT_EQ((runs[2].fire - runs[2].stamp) - (runs[0].fire - runs[0].stamp), 7);
}

TEST_P(Patching, APictureIsAddedAndRemoved) {
  play(9s, R"({ at = "6s", do = "remove-route", node = "field-screen", output = 1 },
              { at = "7s", do = "add-route", node = "field-screen", output = 2, stream = "stage-view" })",
       2);
  EXPECT_LT(took().max, 120ms) << "three of its frames";
}

TEST_P(Patching, ASceneOf400EditsSwitchesOnOneSampleWithinASecond) {
  play(
      6s,
      R"({ at = "4s", do = "add-route", node = "amp-*", edits = 400, together = true, stream = "mix-2", channels = 1 })",
      1, kHundredAmps);
  const auto ack = run->facts<evidence::Replied>("controller").back();
  fmt::print("{:.1f} ms\n", seconds(ack.when - TrueTime{} - 4s) * 1e3);
  EXPECT_LT(ack.when - TrueTime{}, 5s);
  const media::SampleTime stamp{ack.stamp.value()};
  int switched = 0;
  for (int output = 0; output < 400; ++output) {
    const auto runs = fired(fmt::format("amp-{}", output / 4 + 1), output % 4);
    if (runs.empty() || runs.back().stream == 0) continue;
    ++switched;
    EXPECT_EQ(runs.back().stamp, stamp);
    EXPECT_TRUE(runs.size() == 1 || runs[0].stamp + runs[0].samples == stamp);
  }
  EXPECT_GT(switched, 200) << "the edits are drawn at random, so some fall on the same output";
}

INSTANTIATE_TEST_SUITE_P(AtALatencyOf, Patching, testing::Values(3500us, 100ms),
                         [](const auto& latency) { return fmt::format("{}us", latency.param / 1us); });

TEST(ASwap, ToAStreamWhoseSenderHasJustDiedKeepsTheOldRoute) {
  for (const int after_ms : {10, 100}) {
    const Rehearsal run(R"(
      grandmaster = [{ name = "gm", switch = "core" }]
      controller = [{ name = "controller", switch = "core" }]
      switch = [{ name = "core" }]
      device = [{ name = ["desk", "guest"], kind = "console", switch = "core" },
                { name = "amp", kind = "amplifier", switch = "core", outputs = 2 }]
      stream = [{ name = "mix", from = "desk", channels = 1 }, { name = "other", from = "guest", channels = 1 }]
      route = [{ stream = "mix", to = "amp", output = 1 }, { stream = "other", to = "amp", output = 2 }])",
                        fmt::format(R"(
      duration = "4s"
      event = [{{ at = "3s", do = "power-off", node = "guest" }},
               {{ at = "{}ms", do = "swap-route", node = "amp", output = 1, stream = "other" }}])",
                                    3000 + after_ms));
    EXPECT_TRUE(run.holds());
    const auto gaps = run.facts<media::Gap>("amp");
    EXPECT_GT(std::ranges::count(gaps, 1, &media::Gap::output), 0);
    EXPECT_EQ(std::ranges::count(gaps, 0, &media::Gap::output), 0) << after_ms;
  }
}

constexpr auto kDeadGuest = R"(
  grandmaster = [{ name = "gm", switch = "core" }]
  controller = [{ name = "controller", switch = "core" }]
  switch = [{ name = "core" }]
  device = [{ name = ["desk", "guest"], kind = "console", switch = "core" },
            { name = "amp", kind = "amplifier", switch = "core", outputs = 4 }]
  stream = [{ name = "mix", from = "desk", channels = 1 }, { name = "other", from = "guest", channels = 1 }])";

/// The crew patches a dead stream and the mix together at 3 s. This is how long the mix then takes to begin.
Duration wait_for_the_mix(const std::string& events) {
  const Rehearsal run(kDeadGuest, R"(
    duration = "5s"
    event = [{ at = "2s", do = "power-off", node = "guest" },
             { at = "3s", do = "add-route", node = "amp", output = 2, stream = "other" },
             { at = "3s", do = "add-route", node = "amp", output = 1, stream = "mix" },)" +
                                      events + "]");
  EXPECT_TRUE(run.holds());
  for (const auto& played : run.facts<evidence::Played>("amp")) {
    if (played.output == 0) return media::time_of(played.stamp) - (run.show().start + 3s);
  }
  return Duration::max();
}

TEST(ARouteBesideADeadStream, IsNotPutOffByARunOfEdits) {
  EXPECT_LT(wait_for_the_mix(R"({ at = "3050ms", every = "100ms", until = "4s", do = "add-route", node = "amp", )"
                             R"(output = 3, stream = "mix" },)"
                             R"({ at = "3100ms", every = "100ms", until = "4s", do = "remove-route", node = "amp", )"
                             R"(output = 3 })"),
            120ms);
}

TEST(ARouteBesideADeadStream, IsNotPutOffUntilACueThatIsNear) {
  EXPECT_LT(
      wait_for_the_mix(R"({ at = "2150ms", in = "1s", do = "add-route", node = "amp", output = 3, stream = "mix" })"),
      120ms);
}

/// A console with a route for each channel, whose table is some hundreds of kilobytes once the scenes are saved.
class LargeTable : public testing::TestWithParam<const char*> {};

TEST_P(LargeTable, GoesToItsReceiverAndBackAndCostsNoSample) {
  std::string show = fmt::format(R"(
    grandmaster = [{{ name = "gm", switch = "core" }}]
    controller = [{{ name = "controller", switch = "core", link = {{ rate = "10G" }} }}]
    switch = [{{ name = "core" }}]
    device = [{{ name = "box", kind = "stage-box", switch = "core" }},
              {{ name = "desk", kind = "console", switch = "core", outputs = 448, link = {{ rate = "{}" }} }},
              {{ name = "amp", kind = "amplifier", switch = "core" }}]
    stream = [{{ name = "in", from = "box", channels = 8 }}, {{ name = "mix", from = "desk" }}]
    route = [{{ stream = "mix", to = "amp" }})",
                                 GetParam());
  for (int n = 0; n < 448; ++n)
    show += fmt::format(", {{ stream = 'in', to = 'desk', first_channel = {}, channels = 1 }}", n % 8 + 1);
  std::string events;
  for (int n = 0; n < 60; ++n)
    events += fmt::format("{{ at = '{}ms', do = 'save-scene', scene = 'song {}' }},", 2000 + 5 * n, n);
  const Rehearsal run(show + "]", "duration = '6500ms'\nevent = [" + events + R"(
    { at = "3500ms", for = "100ms", do = "power-off", node = "controller", disk = "empty" },
    { at = "5500ms", do = "remove-route", node = "desk", output = 1 }])");
  EXPECT_TRUE(run.holds({Promise::play, Promise::ack}));
  EXPECT_EQ(run.report().media.gaps_true, 0);
  const auto replies = run.facts<evidence::Replied>("controller");
  EXPECT_EQ(std::ranges::count(replies, control::Outcome::acknowledged, &evidence::Replied::outcome), 61);
}

TEST(AScene, WaitsForTheLargestTableToCrossItsLink) {
  std::string show = R"(
    grandmaster = [{ name = "gm", switch = "core" }]
    controller = [{ name = "controller", switch = "core" }]
    switch = [{ name = "core" }]
    device = [{ name = "box", kind = "stage-box", switch = "core" },
              { name = "desk", kind = "console", switch = "core", outputs = 448, link = { rate = "100M" } },
              { name = "amp", kind = "amplifier", switch = "core" }]
    stream = [{ name = "in", from = "box", channels = 8 }]
    route = [{ stream = "in", to = "amp", channels = 1 })";
  for (int n = 0; n < 448; ++n)
    show += fmt::format(", {{ stream = 'in', to = 'desk', first_channel = {}, channels = 1 }}", n % 8 + 1);
  std::string events;
  for (int n = 0; n < 80; ++n)
    events += fmt::format("{{ at = '{}ms', do = 'save-scene', scene = 'song {}' }},", 2000 + 5 * n, n);
  const Rehearsal run(show + "]", "duration = '7s'\nevent = [" + events + R"(
    { at = "4s", do = "remove-route", node = "amp", output = 1 },
    { at = "4s", do = "remove-route", node = "desk", output = 1 },
    { at = "4100ms", do = "recall-scene", scene = "song 0" }])");
  EXPECT_TRUE(run.holds({Promise::play, Promise::ack}));
  const auto replies = run.facts<evidence::Replied>("controller");
  EXPECT_EQ(std::ranges::count(replies, control::Outcome::acknowledged, &evidence::Replied::outcome), 83);
  EXPECT_EQ(run.facts<evidence::RouteStarted>("desk").back().from,
            run.facts<evidence::RouteStarted>("amp").back().from);
}

INSTANTIATE_TEST_SUITE_P(Links, LargeTable, testing::Values("1G", "100M"));

// With a leg cut, the first patch takes the whole latency to take hold, and the armed removal is near by then.
TEST(Patches, ARouteThatBeginsShortlyBeforeItsArmedRemovalLosesNoPacket) {
  const Rehearsal run(load_show(R"(
    grandmaster = [{ name = "gm", switch = "core" }]
    controller = [{ name = "controller", switch = "core" }]
    switch = [{ name = "core" }]
    device = [{ name = "desk", kind = "console", switch = "core" },
              { name = "amp", kind = "amplifier", switch = "core", outputs = 4 }]
    stream = [{ name = "mix-{1..2}", from = "desk" }]
    route = [{ stream = "mix-1", to = "amp" }])",
                                200ms),
                      R"(
    duration = "6s"
    event = [{ at = "3s", do = "cut", link = "amp.blue", traffic = "media" },
             { at = "3s", do = "delay", link = "amp.red", traffic = "control", by = "1500us" },
             { at = "4s", do = "remove-route", node = "amp", output = 1 },
             { at = "4020ms", do = "add-route", node = "amp", output = 3, stream = "mix-2" },
             { at = "4040ms", in = "200ms", do = "remove-route", node = "amp", output = 3 }])");
  EXPECT_TRUE(run.holds({Promise::play}));
  EXPECT_EQ(run.report().media.gaps_true, 0);
}

}  // namespace
}  // namespace corvane::test
