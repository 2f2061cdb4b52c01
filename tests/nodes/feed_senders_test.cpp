// Senders of every rate, burst, timer and rounding. A feed plays whole, at its true pitch and a steady delay, or not.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "nodes/feed_bench.hpp"

namespace corvane::nodes {
namespace {

using media::FeedState;

constexpr double kClick = 1e-4;

template <class Value>
Value one_of(Random& random, std::initializer_list<Value> values) {
  return *(values.begin() + random.below(values.size()));
}

Duration burst_of(const FarSender& far) {
  return Duration{1s} * (far.samples_per_packet * far.packets_in_burst - far.last_packet_short_by) / media::kSampleRate;
}

/// A timer that is near the burst's length, or near a simple fraction of it, makes a slow sawtooth.
FarSender draw(std::uint64_t seed) {
  Random random(seed);
  FarSender far{.ppm = one_of(random, {0.0, 40.0, -90.0})};
  std::tie(far.samples_per_packet, far.packets_in_burst, far.last_packet_short_by) =
      one_of<std::tuple<int, int, int>>(random, {{48, 1, 0}, {128, 2, 0}, {128, 4, 0}, {240, 2, 0}, {240, 5, 176}});
  const double off = one_of(random, {0.0003, 0.001, 0.003, 0.006, 0.02, 0.07}) * one_of(random, {-1, 1});
  if (random.chance(0.8)) far.timer = from_seconds(seconds(burst_of(far)) * (1 + off) / one_of(random, {1, 1, 2, 3}));
  far.timer_phase = from_seconds(random.uniform(0, 0.03));
  far.rounding = one_of(random, {1, 48});
  far.timestamps_ppm = one_of(random, {0.0, 0.0, 80.0, -80.0});
  // Such a sender shows no rounding for seconds, and its first step is a gap.
  if (far.rounding > 1 && burst_of(far) % 1ms == 0ns) far.timestamps_ppm = 0;
  far.jitter = [mean = one_of(random, {20e-6, 150e-6})](Random& its) {
    return from_seconds(-mean * std::log(1 - its.uniform()));
  };
  far.path.blue = one_of<Duration>(random, {100us, 1500us});
  return far;
}

std::string describe(std::uint64_t seed, const FarSender& far) {
  return fmt::format("seed {}: {} ppm, bursts of {:.3f} ms, timer {:.4f} ms, rounding {}, timestamps {} ppm", seed,
                     far.ppm, milliseconds(burst_of(far)), milliseconds(far.timer), far.rounding, far.timestamps_ppm);
}

/// The most by which the pitch was off over a second, from then on.
double worst_pitch_ppm(const FeedBench& bench, Duration from = {}) {
  double worst = 0;
  for (std::size_t each = 10; each < bench.blocks.size(); ++each) {
    const FeedBench::Block& before = bench.blocks[each - 10];
    const FeedBench::Block& after = bench.blocks[each];
    if (before.at >= from)
      worst = std::max(worst, std::abs(after.delay - before.delay) / seconds(after.at - before.at));
  }
  return worst * 1e6;
}

void expect_whole_for(FeedBench& bench, Duration span) {
  const std::int64_t packets = bench.packets;
  bench.run_for(span);
  EXPECT_NEAR(static_cast<double>(bench.packets - packets), milliseconds(span), 25);
}

struct SeededSenders : testing::TestWithParam<std::uint64_t> {
  static constexpr std::uint64_t kEach = 5;
  static std::uint64_t first() { return GetParam() * kEach; }
};

TEST_P(SeededSenders, PlayWholeAtTheirTruePitchAndASteadyDelay) {
  for (std::uint64_t seed = first(); seed < first() + kEach; ++seed) {
    FeedBench bench(seed);
    bench.far = draw(seed);
    SCOPED_TRACE(describe(seed, bench.far));
    bench.run_for(40s);
    EXPECT_LT(bench.began.value_or(1h), 5s);
    EXPECT_EQ(std::tuple(bench.missing, bench.late, bench.differing), std::tuple(0, 0, 0));
    EXPECT_LT(bench.worst_click, kClick);
    // A sender of single packets is followed up its first ramp.
    const bool sends_bursts = bench.far.packets_in_burst > 1;
    EXPECT_LT(bench.delay_range_ms(),
              milliseconds(std::min(2 * bench.far.timer, burst_of(bench.far))) + (sends_bursts ? 1 : 2));
    EXPECT_LT(worst_pitch_ppm(bench, sends_bursts ? 0s : 10s), 1000) << "under two cents";
    EXPECT_NEAR(seconds(bench.input->status().drift) * -1e6, bench.far.ppm, 300);
  }
}

TEST_P(SeededSenders, OfBurstsThatAreFarFromTheRateStartSoonAndPlayWhole) {
  for (std::uint64_t seed = first(); seed < first() + kEach; ++seed) {
    FeedBench bench(seed, {10ms, 320ms}, 100ms);
    Random random(seed);
    bench.far = {.ppm = one_of(random, {-8000.0, -4000.0, -2083.0, -1400.0, 1400.0, 2083.0, 4000.0, 8000.0}),
                 .packets_in_burst = one_of(random, {3, 4, 10, 21})};
    SCOPED_TRACE(describe(seed, bench.far));
    bench.run_for(30s);
    EXPECT_LT(bench.began.value_or(1h), 1s);
    EXPECT_EQ(bench.missing, 0);
    EXPECT_LT(bench.worst_click, 10 * kClick);
  }
}

TEST_P(SeededSenders, WhoseClockChangesAreFollowedWithinOnePerCentAndSilentBeyond) {
  for (std::uint64_t seed = first(); seed < first() + kEach; ++seed) {
    FeedBench bench(seed, {10ms, 320ms}, seed % 2 == 0 ? 30ms : 300ms);
    bench.far = draw(seed);
    Random random(~seed);
    const double ppm = one_of(random, {-81'250.0, -21'000.0, -8000.0, -2000.0, 2000.0, 8000.0, 30'000.0, 88'000.0});
    SCOPED_TRACE(fmt::format("{}, and then {} ppm", describe(seed, bench.far), ppm));
    bench.run_for(8s);
    bench.far.ppm = ppm;
    if (std::abs(ppm) < 10'000) {
      bench.run_for(20s + 2000 * burst_of(bench.far));
      expect_whole_for(bench, 10s);
      EXPECT_NEAR(seconds(bench.input->status().drift) * -1e6, ppm, 600);
      continue;
    }
    const std::int64_t before = bench.packets;
    // Until it is ten bursts behind, it may only have had xruns.
    const Duration to_tell = (std::abs(ppm) > 50'000 ? 1000ms : 2500ms) +
                             from_seconds(10 * seconds(burst_of(bench.far)) / std::abs(ppm / 1e6));
    bench.run_for(to_tell + 8s);
    EXPECT_LT(static_cast<double>(bench.packets - before), milliseconds(to_tell));
    EXPECT_EQ(bench.input->status().state, FeedState::wrong_rate);
  }
}

TEST_P(SeededSenders, ThatSlipNowAndThenAreNotTakenForSlowOnes) {
  for (std::uint64_t seed = first(); seed < first() + kEach; ++seed) {
    FeedBench bench(seed, {10ms, 320ms}, 600ms);
    bench.far = draw(seed);
    Random random(~seed);
    const Duration slip = std::max<Duration>(burst_of(bench.far), 5ms);
    const auto between = one_of<Duration>(random, {200ms, 500ms, 1500ms});
    SCOPED_TRACE(fmt::format("{}, slips each {} ms", describe(seed, bench.far), milliseconds(between)));
    bench.run_for(6s);
    for (int times = 0; times < 5; ++times) {
      bench.slip(slip);
      bench.run_for(between + from_seconds(random.uniform(0, seconds(between) / 2)));
    }
    bench.run_for(8s);
    EXPECT_EQ(bench.missing, 0);
    EXPECT_NEAR(seconds(bench.input->status().drift) * -1e6, bench.far.ppm, 2000);
  }
}

// While it lasts, such a run of slips looks just like a clock that is up to 5% slow.
TEST_P(SeededSenders, ThatSlipADozenTimesInARowPlayWhole) {
  for (std::uint64_t seed = first(); seed < first() + kEach; ++seed) {
    FeedBench bench(seed, {200ms, 200ms}, 600ms);
    Random random(~seed);
    bench.far.packets_in_burst = one_of(random, {1, 2, 5, 5, 10});
    const auto slip = one_of<Duration>(random, {1500us, 2ms, 3ms, 3ms, 4ms});
    const auto between = one_of<Duration>(random, {90ms, 100ms, 100ms, 120ms});
    SCOPED_TRACE(fmt::format("{}, slips of {} ms each {} ms", describe(seed, bench.far), milliseconds(slip),
                             milliseconds(between)));
    bench.run_for(5s);
    for (int runs = 0; runs < 4; ++runs) {
      for (int times = 0; times < 12; ++times) {
        bench.slip(slip);
        bench.run_for(seed % 2 == 0 ? between : from_seconds(seconds(between) * random.uniform(0.8, 1.3)));
      }
      bench.run_for(from_seconds(random.uniform(4, 7)));
    }
    EXPECT_EQ(bench.missing, 0);
    EXPECT_EQ(bench.input->status().state, FeedState::playing);
  }
}

INSTANTIATE_TEST_SUITE_P(, SeededSenders, testing::Range<std::uint64_t>(0, 8));

FarSender ffmpeg_with_matroska() {
  return {.samples_per_packet = 240, .packets_in_burst = 5, .last_packet_short_by = 176, .rounding = 48};
}

TEST(AFeedWithRoundedTimestamps, ReportsEachLossAndSplicesNothing) {
  for (const PerLeg<double> loss : {PerLeg<double>{0.03, 1}, {0.05, 0.05}}) {
    FeedBench bench;
    bench.far = ffmpeg_with_matroska();
    bench.far.path.blue = 1500us;
    bench.run_for(2s);
    bench.far.loss = loss;
    bench.run_for(20s);
    EXPECT_LT(bench.worst_click, kClick);
    EXPECT_LT(bench.missing, loss.blue == 1 ? 1200 : 150);
  }
}

TEST(AFeedWithRoundedTimestamps, SendsNoNoiseWhenItsFormatChanges) {
  for (const int channels : {1, 3, 4}) {
    FeedBench bench;
    bench.far = ffmpeg_with_matroska();
    bench.run_for(3s);
    bench.far = {.samples_per_packet = 24, .rounding = 1, .channels = channels};
    bench.run_for(2s);
    EXPECT_EQ(bench.input->status().state, FeedState::wrong_format) << channels;
    EXPECT_EQ(bench.of_second, 0) << channels;
    EXPECT_LT(bench.worst_click, kClick) << channels;
  }
}

TEST(AFeed, WhoseSenderBeginsAgainWithTheSameNumbersAndNewSoundIsOnlyTimedAgain) {
  FeedBench bench;
  bench.run_for(4s);
  bench.rewind(4000);
  bench.far.sound_offset = 11;
  bench.run_for(2s);
  EXPECT_NEAR(static_cast<double>(bench.missing), 550, 100);
  EXPECT_EQ(bench.input->status().is_whole, (PerLeg<bool>{true, true}));
}

// Each of our packets needs the filter's millisecond beside its own, and is sent whole or not at all.
TEST(AFeed, ThatLosesAPacketHasAGapThatIsAtMostTwoMillisecondsLonger) {
  FeedBench bench;
  bench.run_for(2s);
  for (int times = 0; times < 20; ++times) {
    const std::int64_t missing = bench.missing;
    bench.far.is_on = false;
    bench.run_for(1ms);
    bench.far.is_on = true;
    bench.run_for(100ms);
    EXPECT_LE(bench.missing - missing, 3);
  }
  EXPECT_GE(bench.missing, 2 * 20);
}

}  // namespace
}  // namespace corvane::nodes
