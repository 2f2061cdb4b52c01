// The merge at its edges in a whole plant, at a latency of 3.5 ms, for every kind of stream.
#include <gmock/gmock.h>

#include "media/cadence.hpp"
#include "plant/rehearsal.hpp"

namespace corvane::test {
namespace {

using checker::Promise;
using media::GapCause;

constexpr auto kOneRoute = R"(
  grandmaster = [{{ name = "gm", switch = "core" }}]
  switch = [{{ name = "core" }}]
  device = [{{ name = "box", kind = "stage-box", switch = "core", error_ppm = 20 }},
            {{ name = "amp", kind = "amplifier", switch = "core", error_ppm = -20, displays = {}, {} }}]
  stream = [{{ name = "feed", from = "box", {} }}]
  route = [{{ stream = "feed", to = "amp" }}])";

struct Kind {
  const char* name;
  const char* keys;
  std::int64_t clock_rate;
};

void PrintTo(const Kind& kind, std::ostream* out) { *out << kind.name; }

class PlantMerge : public testing::TestWithParam<Kind> {
 protected:
  /// `events` are inline tables. The clocks have locked by 6 s.
  void play(Duration length, const std::string& events) {
    run.emplace(show, fmt::format("duration = \"{}ms\"\nevent = [{}]", length / 1ms, events));
    ASSERT_TRUE(run->holds({Promise::play}));
    EXPECT_EQ(figures().avoidable_gaps, 0);
    EXPECT_EQ(figures().gaps_reported, figures().gaps_true);
  }

  static show::Show show_with(const char* receiver_keys) {
    return load_show(fmt::format(kOneRoute, GetParam().clock_rate == 90'000 ? 1 : 0, receiver_keys, GetParam().keys));
  }

  /// A fault on the media that the sender puts on one network, or on both if `leg` is empty.
  static std::string on(std::string_view leg, std::string_view fault, std::string_view when = "at = '6s', for = '2s'") {
    return fmt::format("{{ link = 'box.{}', direction = 'up', traffic = 'media', {}, {} }},", leg.empty() ? "*" : leg,
                       fault, when);
  }

  const checker::MediaFigures& figures() const { return run->report().media; }
  media::RouteStats last_stats() const { return run->facts<media::RouteStats>("amp").back(); }
  media::Cadence cadence() const { return media::Cadence(show.streams[0].media.format); }

  double seconds_of(std::uint64_t packets) const {
    return static_cast<double>(packets) / cadence().packets_per_second();
  }

  double gap_seconds(GapCause cause) const {
    std::uint64_t packets = 0;
    for (const media::Gap& gap : run->facts<media::Gap>("amp")) packets += gap.cause == cause ? gap.packets : 0;
    return seconds_of(packets);
  }

  show::Show show = show_with("outputs = 64");
  std::optional<Rehearsal> run;
};

INSTANTIATE_TEST_SUITE_P(, PlantMerge,
                         testing::Values(Kind{"audio", "channels = 2", 48'000}, Kind{"wide", "channels = 64", 48'000},
                                         Kind{"video", "picture = '128x72', rate = '60000/1001'", 90'000},
                                         Kind{"bursts", "picture = '128x72', pacing = 'burst'", 90'000}),
                         [](const auto& test) { return test.param.name; });

TEST_P(PlantMerge, LegsThatLoseAlternatePacketsLeaveNoGapWithEitherOneLate) {
  for (const char* late : {"red", "blue"}) {
    play(10s, on("red", "do = 'loss', pattern = 'x.'") + on("blue", "do = 'loss', pattern = '.x'") +
                  on(late, "do = 'delay', by = '2ms'"));
    EXPECT_EQ(figures().gaps_true, 0);
    for (const Leg leg : kLegs) EXPECT_NEAR(seconds_of(last_stats().legs[leg].lost), 1, 0.02);
  }
}

TEST_P(PlantMerge, TheOnlyCopyPlaysJustBeforeItsDeadlineAndIsALateGapJustAfter) {
  const auto play_blue_alone = [&](Duration late) {
    play(10s, on("red", "do = 'cut'") + on("blue", fmt::format("do = 'delay', by = '{}ns'", late.count())));
    Duration least = Duration::max();
    for (const auto& stats : run->facts<media::RouteStats>("amp")) {
      if (stats.when > TrueTime{} + 6500ms) least = std::min(least, stats.margin);
    }
    return least;
  };
  const Duration slack = 2ms + play_blue_alone(2ms);

  // Margin runs from a frame's first bit, and the rest takes up to 10 µs. A frame of PTP may also get in its way.
  play_blue_alone(slack - 15us);
  EXPECT_EQ(figures().gaps_true, 0);

  play_blue_alone(slack + 15us);
  EXPECT_GT(gap_seconds(GapCause::late), 0);
  EXPECT_EQ(gap_seconds(GapCause::lost), 0);

  play_blue_alone(slack + 25ms);
  EXPECT_NEAR(gap_seconds(GapCause::late), 2, 0.02);
}

TEST_P(PlantMerge, DuplicatedReorderedAndStaleCopiesPlayOnceInOrder) {
  play(14s, on("", "do = 'jitter', by = '2ms'") + on("", "do = 'duplicate', share = 0.5") +
                on("red", "do = 'replay', after = '1024ms'") + on("blue", "do = 'replay', after = '4096ms'"));
  EXPECT_EQ(figures().gaps_true, 0);
  EXPECT_GT(last_stats().legs.red.duplicates, 0);
  EXPECT_GT(last_stats().legs.blue.strays, 0);
}

TEST_P(PlantMerge, AStaleCopyNeverFillsAGap) {
  // At 1,000 or 8,000 packets a second, the replayed copies bear the very sequence numbers that are missing.
  play(75s, on("red", "do = 'replay', after = '65536ms'") + on("", "do = 'cut'", "at = '71s', for = '3s'"));
  EXPECT_NEAR(seconds_of(figures().gaps_true), 3, 0.03);
}

TEST_P(PlantMerge, TheTimestampWrapsDuringLossOnBothLegs) {
  const std::int64_t wraps = (show.start.ns / 1'000'000'000 * GetParam().clock_rate >> 32) + 1;
  const Duration wrap = from_seconds(static_cast<double>(wraps << 32) / static_cast<double>(GetParam().clock_rate));
  show.start = ShowTime{} + wrap - 7s;
  play(9s, on("", "do = 'loss', share = 0.5"));
  EXPECT_NEAR(seconds_of(figures().gaps_true), 0.5, 0.1);
}

TEST_P(PlantMerge, TheSequenceNumberWrapsDuringLossOnBothLegs) {
  const media::PacketNumber wrap = (cadence().first_from(media::sample_at(show.start)) / 65'536 + 1) * 65'536;
  show.start = cadence().send_time(wrap) - 7s;
  play(9s, on("", "do = 'loss', share = 0.5"));
  EXPECT_NEAR(seconds_of(figures().gaps_true), 0.5, 0.1);
}

TEST_P(PlantMerge, ResumesAtOnceAfterOutagesLongerThanTheSequenceNumber) {
  play(115s, on("", "do = 'cut'", "at = '6s', for = '33s'") + on("", "do = 'cut'", "at = '45s', for = '65536ms'"));
  EXPECT_NEAR(gap_seconds(GapCause::lost), 33 + 65.536, 0.05);
}

TEST_P(PlantMerge, ASendersRestartIsOneCountedGap) {
  play(20s, "{ node = 'box', do = 'power-off', at = '6s', for = '1s', clock_error = '-3h' }");
  EXPECT_GT(gap_seconds(GapCause::lost), 1);
  EXPECT_LT(gap_seconds(GapCause::lost), 6);
}

TEST_P(PlantMerge, AFrozenSenderOrReceiverCostsOnlyItsFreeze) {
  play(20s, R"({ node = 'box', do = 'freeze', at = '6s', for = '300ms' },
               { node = 'amp', do = 'freeze', at = '8s', for = '4s' })");
  EXPECT_NEAR(seconds_of(figures().gaps_true), 4.3, 0.05);
}

TEST_P(PlantMerge, AnOutputWithSixSecondsOfDelayLosesNothing) {
  show = show_with("delay_samples = 288_000");
  play(16s, on("red", "do = 'cut'"));
  EXPECT_EQ(figures().gaps_true, 0);
}

TEST_P(PlantMerge, AnUnlockedDeviceThatIsSetToMuteReportsWhatItWithheld) {
  show = show_with("mute_when_unlocked = true");
  play(25s, "{ link = 'amp.*', do = 'cut', traffic = 'timing', at = '6s', for = '8s' }");
  EXPECT_GT(gap_seconds(GapCause::muted), 5);
  EXPECT_EQ(gap_seconds(GapCause::muted), seconds_of(figures().gaps_true));
}

constexpr auto kOneAmp = R"(
  grandmaster = [{ name = "gm", switch = "core" }]
  switch = [{ name = "core" }]
  device = [{ name = "desk", kind = "console", switch = "core" }, { name = "amp", kind = "amplifier", switch = "core" }]
  stream = [{ name = "mix", from = "desk" }]
  route = [{ stream = "mix", to = "amp" }])";

std::int64_t reported_gaps(const Rehearsal& run) {
  std::int64_t packets = 0;
  for (const auto& gap : run.facts<media::Gap>("amp")) packets += gap.packets;
  return packets;
}

TEST(Gaps, InARoutesFirstMomentsAfterARestartAreReported) {
  const std::string restart = "duration = '6s'\nevent = [{ at = '3s', for = '1s', do = 'power-off', node = 'amp' }";
  const Rehearsal quiet(kOneAmp, restart + "]");
  EXPECT_EQ(reported_gaps(quiet), 0);
  const auto blocks = quiet.facts<evidence::Played>("amp");
  const auto first = std::ranges::find_if(blocks, [](const auto& block) { return block.when > TrueTime{} + 4s; });
  ASSERT_NE(first, blocks.end());

  const Duration cut = first->when - (TrueTime{} + 3900ms) + 100ms;
  const Rehearsal run(kOneAmp, restart + fmt::format(", {{ at = '3900ms', for = '{}us', do = 'cut', node = 'desk', "
                                                     "traffic = 'audio' }}]",
                                                     cut / 1us));
  EXPECT_TRUE(run.holds());
  EXPECT_NEAR(static_cast<double>(reported_gaps(run)), 100, 3);
}

TEST(Gaps, InTheFirstMomentsOfARouteThatIsPatchedOntoASilentOutputAreReported) {
  const std::string show = std::string(kOneAmp) + "\ncontroller = [{ name = 'controller', switch = 'core' }]";
  const Rehearsal run(show, R"(
    duration = "5s"
    event = [{ at = "3s", do = "remove-route", node = "amp", output = 1 },
             { at = "3900ms", for = "350ms", do = "cut", node = "desk", traffic = "audio" },
             { at = "4s", do = "add-route", node = "amp", stream = "mix", output = 1 }])");
  EXPECT_TRUE(run.holds());
  EXPECT_GT(reported_gaps(run), 100);
}

TEST(Gaps, JustBeforeAPowerCutAreReported) {
  const Rehearsal run(kOneAmp, R"(
    duration = "4s"
    event = [{ at = "3s", for = "20ms", do = "cut", node = "amp", traffic = "audio" },
             { at = "3055ms", do = "power-off", node = "amp" }])");
  EXPECT_GE(reported_gaps(run), 20);
}

TEST(Gaps, ThatRunIntoAPowerCutAreReportedButForTheLastTenMilliseconds) {
  const Rehearsal run(kOneAmp, R"(
    duration = "4s"
    event = [{ at = "3s", for = "500ms", do = "cut", node = "amp", traffic = "audio" },
             { at = "3050ms", do = "power-off", node = "amp" }])");
  EXPECT_TRUE(run.holds());
  EXPECT_GE(reported_gaps(run), 36);
  EXPECT_LE(reported_gaps(run), 48);
}

constexpr auto kOneScreen = R"(
  grandmaster = [{{ name = "gm", switch = "core" }}]
  switch = [{{ name = "core" }}]
  device = [{{ name = "desk", kind = "camera", switch = "core" }},
            {{ name = "amp", kind = "led-processor", switch = "core" {} }}]
  stream = [{{ name = "view", from = "desk", picture = "64x36" }}]
  route = [{{ stream = "view", to = "amp" }}])";

TEST(Gaps, InTheFirstPicturesAfterARestartAreReported) {
  const std::string show = fmt::format(kOneScreen, "");
  const std::string restart = "duration = '6s'\nevent = [{ at = '3s', for = '1s', do = 'power-off', node = 'amp' }";
  const Rehearsal quiet(show, restart + "]");
  EXPECT_EQ(reported_gaps(quiet), 0);
  const Duration cut = quiet.facts<evidence::RouteStarted>("amp").back().when - (TrueTime{} + 3900ms) + 140ms;
  const Rehearsal run(show, restart + fmt::format(", {{ at = '3900ms', for = '{}us', do = 'cut', node = 'desk', "
                                                  "traffic = 'video' }}]",
                                                  cut / 1us));
  EXPECT_TRUE(run.holds());
  EXPECT_NEAR(static_cast<double>(reported_gaps(run)), 7 * 12, 12);
}

TEST(Gaps, ADelayedDisplayThatIsSetToMuteShowsNothingWhileUnlockedAndReportsThat) {
  const Rehearsal run(fmt::format(kOneScreen, ", mute_when_unlocked = true, delay = '4s'"), R"(
    duration = "16s"
    event = [{ at = "8s", for = "2s", do = "cut", node = "amp", traffic = "timing" }])");
  EXPECT_TRUE(run.holds({Promise::play, Promise::gaps}));
  const auto changes = run.facts<evidence::Muted>("amp");
  ASSERT_GE(changes.size(), 2);
  const media::Cadence cadence(run.show().streams[0].media.format);
  const media::SampleTime held = changes[changes.size() - 2].from - media::samples_in(3900ms);
  const auto holds_it = [packet = cadence.first_from(held)](const media::Gap& gap) {
    return gap.first <= packet && packet < gap.first + gap.packets && gap.cause == GapCause::muted;
  };
  EXPECT_EQ(std::ranges::count_if(run.facts<media::Gap>("amp"), holds_it), 1);
}

}  // namespace
}  // namespace corvane::test
