// A feed from another clock, through a real engine: what it sends on is judged as sound.
#include <gtest/gtest.h>

#include "media/allocations.hpp"
#include "nodes/feed_bench.hpp"

namespace corvane::nodes {
namespace {

using media::FeedState;

constexpr double kClick = 1e-4;

Duration busy_host(Random& random) {
  const double stall = random.chance(0.003) ? random.uniform(0, 8e-3) : 0;
  return from_seconds(stall - 150e-6 * std::log(1 - random.uniform()));
}

void expect_unbroken(const FeedBench& bench) {
  EXPECT_LT(bench.began.value_or(1h), 1500ms);
  EXPECT_EQ(std::tuple(bench.missing, bench.late, bench.differing), std::tuple(0, 0, 0));
  EXPECT_LT(bench.worst_click, kClick);
}

void expect_clean(const FeedBench& bench) {
  expect_unbroken(bench);
  EXPECT_GT(bench.least_sinad_db(), 100);
  EXPECT_LT(bench.delay_range_ms(), 1);
}

class ASenderOffBy : public testing::TestWithParam<double> {};

TEST_P(ASenderOffBy, IsFollowedWithNoClickAtASteadyDelayAnd100DbOverTheNoise) {
  FeedBench bench;
  bench.far.ppm = GetParam();
  bench.far.jitter = busy_host;
  bench.run_for(65s);
  expect_clean(bench);
  EXPECT_GT(bench.packets, 64'000);
  EXPECT_NEAR(seconds(bench.input->status().drift) * -1e6, GetParam(), 0.5);
}

INSTANTIATE_TEST_SUITE_P(Ppm, ASenderOffBy, testing::Values(40.0, -40.0));

TEST(AFeed, ThatIsPulledDownByAThousandthPlaysOn) {
  FeedBench bench;
  bench.far.ppm = -1000;
  bench.run_for(25s);
  expect_clean(bench);
}

TEST(AFeed, KeepsItsDelayWhenTheQuickerLegGoesAndReturnsAndTheOtherGoes) {
  FeedBench bench;
  bench.far.path.blue = 2100us;
  bench.run_for(3s);
  bench.far.loss.red = 1;
  bench.run_for(15s);
  EXPECT_EQ(bench.input->status().is_whole, (PerLeg<bool>{false, true}));
  bench.far.loss = {0, 0};
  bench.run_for(1s);
  EXPECT_EQ(bench.input->status().is_whole, (PerLeg<bool>{true, true}));
  bench.far.loss.blue = 1;
  bench.run_for(3s);
  expect_clean(bench);
  EXPECT_LT(bench.delay_range_ms(), 0.2);
}

TEST(AFeed, LosesOnlyWhatBothLegsLoseAndSendsNothingThatIsMadeFromAHole) {
  FeedBench bench;
  bench.far.loss = {0.05, 0.05};
  bench.run_for(10s);
  EXPECT_NEAR(static_cast<double>(bench.missing), 2 * 0.0025 * 10'000, 25);
  EXPECT_LT(bench.worst_click, kClick);
  EXPECT_EQ(bench.late, 0);
  EXPECT_EQ(bench.input->status().is_whole, (PerLeg<bool>{false, false}));
}

TEST(AFeed, GoesOnFromTheSecondLaneWhileTheFirstStalls) {
  FeedBench bench;
  bench.run_for(2s);
  for (Duration stall = 10ms; stall < 190ms; stall += 25ms) {
    bench.is_first_lane_stalled = true;
    bench.run_for(stall);
    bench.is_first_lane_stalled = false;
    bench.run_for(137ms);
  }
  expect_clean(bench);
}

TEST(AFeed, NeverSoundsAMisstampedPacketThatTheSecondLaneReadsFirst) {
  FeedBench bench;
  bench.run_for(2s);
  for (int time = 0; time < 5; ++time) {
    bench.is_first_lane_stalled = true;
    bench.run_for(1ms);
    bench.far.first_timestamp += 4800;
    bench.run_for(1ms);
    bench.far.first_timestamp -= 4800;
    bench.run_for(2ms);
    bench.is_first_lane_stalled = false;
    bench.run_for(600ms);
  }
  EXPECT_LT(bench.missing, 50);
  EXPECT_LT(bench.worst_click, 0.01);
}

TEST(AFeed, FromAnotherShowGoesOnThroughAJumpOfThatShowsTime) {
  FeedBench bench;
  for (const auto renumbering : {0ms, 3ms, -400ms, 3'600'000ms}) {
    bench.far.renumbering = renumbering;
    bench.run_for(1s);
  }
  expect_clean(bench);
}

TEST(AFeed, HasNoClickWhileItsClockSlewsAsFastAsOursMay) {
  for (const double slew : {500.0, -500.0}) {
    FeedBench bench;
    bench.run_for(5s);
    bench.far.ppm += slew;
    bench.run_for(6s);
    bench.far.ppm -= slew;
    bench.run_for(6s);
    expect_unbroken(bench);
    EXPECT_LT(bench.delay_range_ms(), 2.5);
  }
}

TEST(AFeed, FromASenderOfBurstsGetsABufferThatHoldsThem) {
  FeedBench bench;
  bench.far.samples_per_packet = 200;
  bench.far.packets_in_burst = 5;
  bench.far.jitter = [](Random& random) { return from_seconds(random.uniform(0, 10e-3)); };
  bench.run_for(10s);
  expect_unbroken(bench);
  EXPECT_EQ(bench.input->status().buffer, 80ms);
}

TEST(AFeed, ThatIsLaterThanItsBufferIsSentLateAndNotLost) {
  FeedBench bench;
  bench.run_for(2s);
  bench.far.jitter = [](Random& random) { return random.chance(0.01) ? 10'500us : 0us; };
  bench.run_for(2s);
  EXPECT_GT(bench.late, 0);
  EXPECT_EQ(bench.missing, 0);
}

TEST(AFeed, WhoseSenderStallsAndCatchesUpSlowlyKeepsItsTiming) {
  for (const Duration stall : {70ms, 200ms}) {
    FeedBench bench(1, {80ms, 80ms});
    bench.run_for(3s);
    Duration behind = stall;
    bench.far.jitter = [&](Random& /*random*/) { return behind = std::max<Duration>(behind - 50us, 0ns); };
    bench.run_for(6s);
    EXPECT_NEAR(static_cast<double>(bench.missing), stall < 80ms ? 0 : 2400, stall < 80ms ? 0 : 100);
    EXPECT_LT(bench.delay_range_ms(), 0.2);
    EXPECT_GT(bench.least_sinad_db(), 100);
  }
}

TEST(AFeed, ReturnsAtOnceAfterASilenceAndWithinASecondAfterItsSenderStartsAgain) {
  FeedBench bench;
  bench.run_for(3s);
  bench.far.is_on = false;
  bench.run_for(2s);
  EXPECT_EQ(bench.input->status().state, FeedState::absent);
  bench.far.is_on = true;
  bench.run_for(1s);
  EXPECT_NEAR(static_cast<double>(bench.missing), 2000, 5);
  bench.far.ssrc = 9;
  bench.far.first_timestamp = 5'555'555;
  bench.run_for(2s);
  EXPECT_NEAR(static_cast<double>(bench.missing), 2600, 100);
  EXPECT_LT(bench.worst_click, kClick);
}

TEST(AFeed, WhosePathsBecomeLongerThanItsBufferBeginsAgain) {
  FeedBench bench;
  bench.run_for(2s);
  bench.far.path = {60ms, 60ms};
  bench.run_for(2s);
  const std::int64_t late = bench.late, packets = bench.packets;
  bench.run_for(1s);
  EXPECT_EQ(std::pair(bench.late, bench.packets), std::pair(late, packets + 1000));
}

TEST(AFeed, NeverPlaysItsLastSecondsAgain) {
  FeedBench bench;
  bench.run_for(4s);
  bench.rewind(3000);
  bench.run_for(100ms);
  const std::int64_t packets = bench.packets;
  bench.run_for(2800ms);
  EXPECT_EQ(std::pair(bench.packets, bench.input->status().state), std::pair(packets, FeedState::repeated));
  bench.run_for(2s);
  EXPECT_GT(bench.packets, packets + 1000);
}

TEST(AFeed, WhoseTimestampsGoBackOverNewSoundIsOnlyTimedAgain) {
  for (const Duration back : {5ms, 80ms, 1500ms, 5000ms}) {
    FeedBench bench;
    bench.far.path.blue = 2ms;
    bench.run_for(2s);
    bench.far.first_timestamp -= static_cast<std::uint32_t>(media::samples_in(back));
    bench.run_for(6s);
    EXPECT_NEAR(static_cast<double>(bench.missing), 500, 100) << back.count();
    EXPECT_LT(bench.worst_click, kClick);
  }
}

TEST(AFeed, WhoseSenderCountsFromTheStartAgainUnderANewSsrcIsOnlyTimedAgain) {
  FeedBench bench;
  bench.run_for(5s);
  bench.rewind(5000);
  bench.far.ssrc = 9;
  bench.run_for(6s);
  EXPECT_NEAR(static_cast<double>(bench.missing), 600, 100);
}

/// The last second came in time, and whole.
void expect_settled(FeedBench& bench) {
  const std::int64_t late = bench.late, packets = bench.packets;
  bench.run_for(1s);
  EXPECT_EQ(std::pair(bench.late, bench.packets), std::pair(late, packets + 1000));
  EXPECT_EQ(bench.differing, 0);
  EXPECT_LT(bench.worst_click, kClick);
}

TEST(AFeed, ThatSlipsByMoreThanItsBufferLosesNothingIfTheLatencyHasRoom) {
  for (const auto& [slip, latency] : {std::pair{12ms, 30ms}, {12ms, 100ms}, {30ms, 100ms}}) {
    FeedBench bench(1, {10ms, 320ms}, latency);
    bench.far.jitter = busy_host;
    bench.run_for(3s);
    bench.slip(slip);
    bench.run_for(5s + 1000 * slip);
    EXPECT_EQ(bench.missing, 0);
    EXPECT_LT(bench.latest, slip);
    bench.far.jitter = FarSender{}.jitter;
    expect_settled(bench);
  }
}

TEST(AFeed, ThatSlipsByMoreThanAQuarterOfTheLatencyHasOneGapOfThatLength) {
  FeedBench bench(1, {10ms, 320ms}, 100ms);
  bench.run_for(3s);
  bench.slip(50ms);
  bench.run_for(1s);
  EXPECT_NEAR(static_cast<double>(bench.missing), 51, 2);
  expect_settled(bench);
}

TEST(AFeed, WhoseOtherLegIsBeyondItsBufferLosesNothingToACutIfTheLatencyHasRoom) {
  FeedBench bench(1, {10ms, 320ms}, 100ms);
  bench.far.loss.blue = 1;
  bench.run_for(2s);
  bench.far.path.blue = 15ms;
  bench.far.loss.blue = 0;
  bench.run_for(2s);
  bench.far.loss.red = 1;
  bench.run_for(15s);
  EXPECT_EQ(bench.missing, 0);
  expect_settled(bench);
  EXPECT_EQ(bench.input->status().is_whole, (PerLeg<bool>{false, true}));
}

TEST(AFeed, GlidesToANewBufferWithNoGap) {
  for (const auto& [before, after] : {std::pair{10ms, 12ms}, {10ms, 20ms}, {20ms, 10ms}}) {
    FeedBench bench(1, {before, before});
    bench.run_for(2s);
    bench.input->configure({{after, after}});
    bench.run_for(40s);
    expect_unbroken(bench);
    EXPECT_EQ(bench.input->status().buffer, after);
    EXPECT_NEAR(bench.blocks.back().delay, seconds(after - before), 0.6e-3);
    EXPECT_LT(bench.delay_range_ms(), seconds(abs(after - before)) * 1e3 + 0.1);
  }
}

TEST(AFeed, ThatIsLosingSoundTakesALongerBufferAtOnce) {
  FeedBench bench(1, {10ms, 10ms});
  bench.run_for(2s);
  bench.far.jitter = [](Random& random) { return random.chance(0.02) ? 30ms : 0ms; };
  bench.run_for(2s);
  bench.input->configure({{40ms, 40ms}});
  bench.run_for(500ms);
  expect_settled(bench);
}

TEST(AFeed, AtAnotherRateOrInAnotherFormatIsNeverSent) {
  for (const double rate : {44'100.0, 47'000.0, 50'000.0, 96'000.0}) {
    FeedBench bench;
    bench.far.ppm = (rate / media::kSampleRate - 1) * 1e6;
    bench.far.jitter = busy_host;
    bench.run_for(3s);
    EXPECT_EQ(std::pair(bench.packets, bench.input->status().state), std::pair(std::int64_t{0}, FeedState::wrong_rate));
  }
  FeedBench bench;
  bench.run_for(2s);
  bench.far.channels = 4;
  bench.far.samples_per_packet = 24;  // so that its packets are as long as before
  bench.run_for(2s);
  EXPECT_EQ(bench.input->status().state, FeedState::wrong_format);
  EXPECT_LT(bench.packets, 1520);
  EXPECT_LT(bench.worst_click, kClick);
}

TEST(AFeed, IsTakenInAndReadWithNoAllocation) {
  const FeedBench bench;
  media::MediaClock clock;
  clock.set({});
  std::array<std::uint8_t, wire::kRtpHeaderSize + 48 * 6> packet{};
  const std::uint64_t before = test::allocations();
  int read = 0;
  for (std::uint16_t each = 0; each < 2000; ++each) {
    clock.move_to(kNoon + each * 1ms);
    wire::write_rtp({false, 96, each, each * 48U, 1}, packet);
    const wire::Datagram datagram{{{9}, 5004}, bench.input->source().stream.flows.red.group, 0, packet};
    bench.input->take(Leg::red, datagram, clock.local_now(), clock);
    bench.input->advance(clock);
    read += bench.input->read(media::FeedInput::Lane::first, media::sample_at(clock.now()),
                              MutableBytes(packet).subspan(12));
  }
  EXPECT_EQ(test::allocations(), before);
  EXPECT_GT(read, 1400);
}

}  // namespace
}  // namespace corvane::nodes
