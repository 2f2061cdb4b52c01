// A foreign sender with its own clock, which is played only while its pace bears out its sample rate.
#include "base/random.hpp"
#include "media/foreign_bench.hpp"

namespace corvane::media {
namespace {

TEST_F(ForeignSenders, AnotherSampleRateIsSoonSilentAndTheRightOnePlaysAgain) {
  play({96, 24});
  const auto at = [](int n) { return kNoon + Duration{1s} * 48 * n / 44'100; };
  for (int n = 0; n < 5000; ++n) send_from(7, Leg::red, n, at(n));
  bench.run_until(kNoon + 2200ms);
  const std::size_t until_it_was_known = heard().size();
  bench.run_until(at(5000));
  EXPECT_EQ(heard().size(), until_it_was_known);
  EXPECT_GE(std::ranges::count(bench.gaps, GapCause::wrong_stream, &Gap::cause), 1);

  for (int n = 0; n < 1000; ++n) send_from(9, Leg::red, 20'000 + n, at(5000) + 1s + n * 1ms);
  bench.run_until(at(5000) + 2s);
  EXPECT_GE(heard().size(), until_it_was_known + 700 * 48);
}

TEST_F(ForeignSenders, OneThatCatchesUpWithinTheLatencyAndASecondIsNotTakenForAnotherRate) {
  play({96, 24});
  bench.receiver.set_latency(400ms, {}, 2);
  const auto at = [](int n) { return kNoon + n * 1ms + (n < 1000 ? 0us : std::max(0us, 50ms - (n - 1000) * 50us)); };
  for (int n = 0; n < 6000; ++n) send_from(7, Leg::red, n, at(n));
  bench.run_until(at(6000));
  EXPECT_EQ(std::ranges::count(bench.gaps, GapCause::wrong_stream, &Gap::cause), 0);
}

TEST_F(ForeignSenders, OneThatTakesSecondsToCatchUpPlaysAgainInItsPlace) {
  play({96, 24});
  bench.receiver.set_latency(400ms, {}, 2);
  const auto at = [](int n) { return kNoon + n * 1ms + (n < 1000 ? 0us : std::max(0us, 150ms - (n - 1000) * 50us)); };
  for (int n = 0; n < 6000; ++n) send_from(7, Leg::red, n, at(n));
  bench.run_until(at(6000));
  EXPECT_GE(heard().size(), 2800 * 48);
  EXPECT_EQ(heard().rbegin()->second, 6000 * 48 - 1);
  EXPECT_EQ(heard().rbegin()->first - heard().rbegin()->second, heard().begin()->first - heard().begin()->second);
}

TEST_F(ForeignSenders, OneThatSlipsInAShortStallPlaysOnceItHasCaughtUp) {
  play({96, 24});
  const auto at = [](int n) { return kNoon + n * 1ms + (n < 1000 ? 0us : std::max(0us, 150ms - (n - 1000) * 50us)); };
  for (int n = 0; n < 6000; ++n) send_from(7, Leg::red, n, at(n));
  bench.run_until(at(6000));
  EXPECT_GE(heard().size(), (1000 - kTimedMs + 1000) * 48);
  EXPECT_EQ(heard().rbegin()->second, 6000 * 48 - 1);
  EXPECT_EQ(breaks(), 1);
}

TEST_F(ForeignSenders, AnotherSampleRateIsNeverHeard) {
  play({96, 24});
  for (int n = 0; n < 1000; ++n) send_from(7, Leg::red, n, kNoon + Duration{1s} * 48 * n / 44'100);
  bench.run_until(kNoon + 1100ms);
  EXPECT_EQ(heard().size(), 0);
}

class AtAnotherRate : public ForeignSenders, public testing::WithParamInterface<int> {};

TEST_P(AtAnotherRate, ASenderIsNeverHeardAndTheGapSaysWhy) {
  const int rate = GetParam();
  play({96, 24});
  Random random(3);
  for (int n = 0; n < 10 * rate / 48; ++n) {
    // In bursts of 21 packets, as ffmpeg sends them.
    const ShowTime at = kNoon + Duration{1s} * 48 * (n / 21 * 21) / rate + n % 21 * 20us + random.next() % 20 * 1us;
    send_from(7, Leg::red, n, at);
  }
  bench.run_until(kNoon + 10s);
  EXPECT_EQ(heard().size(), 0);
  EXPECT_EQ(bench.gaps.back().cause, GapCause::wrong_stream);
}

INSTANTIATE_TEST_SUITE_P(Hertz, AtAnotherRate,
                         testing::Values(32'000, 44'100, 47'000, 49'000, 50'000, 51'300, 56'000, 64'000, 96'000));

class CatchingUp : public ForeignSenders, public testing::WithParamInterface<double> {};

TEST_P(CatchingUp, ASenderThatIsFirstHeardAtThePaceOfAnotherRatePlaysOnceItHasCaughtUp) {
  play({96, 24});
  const auto at = [](int n) { return kNoon + std::max<Duration>(from_seconds(n / 1e3 / GetParam()), n * 1ms - 300ms); };
  for (int n = 0; n < 10'000; ++n) send_from(7, Leg::red, n, at(n));
  bench.run_until(at(10'000));
  const double caught_up_ms = 300 / (1 - 1 / GetParam());
  EXPECT_NEAR(static_cast<double>(heard().begin()->second) / 48, caught_up_ms + 500, 500);
  EXPECT_EQ(heard().rbegin()->second, 10'000 * 48 - 1);
  EXPECT_EQ(breaks(), 0);
}

INSTANTIATE_TEST_SUITE_P(Pace, CatchingUp, testing::Values(1.04, 50.0 / 48, 1.045, 1.05));

TEST_F(ForeignSenders, OneThatMakesUpALongStallAtThePaceOfAnotherRatePlaysOnceItHas) {
  play({96, 24});
  const auto at = [](int n) { return kNoon + n * 1ms + (n < 1500 ? 0us : std::max(0us, 2s - (n - 1500) * 250us)); };
  for (int n = 0; n < 12'000; ++n) send_from(7, Leg::red, n, at(n));
  bench.run_until(at(12'000));
  EXPECT_GE(heard().size(), (1500 - kTimedMs + 1500) * 48);
  EXPECT_EQ(breaks(), 1);
}

TEST_F(ForeignSenders, OneThatChangesItsRateWithoutAPauseFallsSilent) {
  play({96, 24});
  bench.receiver.set_latency(400ms, {}, 2);
  ShowTime at = kNoon;
  int n = 0;
  const auto heard_in = [&](Duration span, int rate) {
    const std::size_t before = bench.handed.size();
    for (const ShowTime end = at + span; at < end; at += Duration{1s} * 48 / rate) send_from(7, Leg::red, n++, at);
    bench.run_until(at);
    return bench.handed.size() - before;
  };
  for (const int rate : {50'000, 44'100, 96'000, 46'000}) {
    heard_in(3s, 48'000);
    EXPECT_EQ(heard_in(1s, 48'000), 1000) << "before " << rate;
    heard_in(1500ms, rate);
    EXPECT_EQ(heard_in(5s, rate), 0) << rate;
  }
}

class AfterAPause : public ForeignSenders {
 protected:
  /// For how many milliseconds 50 kHz is heard, from a sender that keeps its SSRC and its timestamps.
  std::int64_t wrong_sound(Duration pause, Duration latency) {
    play({96, 24});
    bench.receiver.set_latency(latency, {}, 2);
    const auto at = [&](int n) { return kNoon + (n < 2000 ? n * 1ms : 2s + pause + (n - 2000) * 960us); };
    for (int n = 0; n < 10'000; ++n) send_from(7, Leg::red, n, at(n));
    bench.run_until(at(10'000));
    EXPECT_GE(heard().size(), 1900 * 48);
    return std::ranges::count_if(heard(), [](const auto& sample) { return sample.second >= 2000 * 48; }) / 48;
  }
};

TEST_F(AfterAPause, AnotherRateFallsSilentAtTheSlip) { EXPECT_EQ(wrong_sound(240ms, 10ms), 0); }

class AfterAHiddenPause : public AfterAPause, public testing::WithParamInterface<int> {};

TEST_P(AfterAHiddenPause, AnotherRateSoonFallsSilent) { EXPECT_LE(wrong_sound(GetParam() * 1ms, 400ms), 1800); }

INSTANTIATE_TEST_SUITE_P(Milliseconds, AfterAHiddenPause, testing::Values(0, 20, 40, 45, 50, 60, 100));

TEST_F(AfterAPause, AnotherRateFallsSilentThoughTheLatencyHidThePause) { EXPECT_LE(wrong_sound(190ms, 400ms), 1600); }

TEST_F(ForeignSenders, LegsWithTheirOwnSsrcAndPayloadTypeAreTimedAsOneAndMerged) {
  play({96, 24, {}, 101});
  for (int n = 0; n < 1000; ++n) {
    if (n < 500) send_from(7, Leg::red, n, kNoon + n * 1ms);
    std::vector<std::uint8_t> bytes = packet(48 * n, 48);
    bytes[1] = 101;
    store_be(&bytes[2], static_cast<std::uint16_t>(n));
    bench.deliver(kNoon + n * 1ms + 300us, Leg::blue, stream, bytes);
  }
  bench.run_until(kNoon + 1s);
  EXPECT_EQ(heard().size(), (1000 - kTimedMs) * 48);
  EXPECT_EQ(breaks(), 0);
}

TEST_F(ForeignSenders, OneLegThatTakesAnotherSsrcCostsNoSound) {
  play({96, 24});
  for (int n = 0; n < 1000; ++n) {
    send_from(7, Leg::red, n, kNoon + n * 1ms);
    send_from(n < 500 ? 7 : 9, Leg::blue, n, kNoon + n * 1ms + 300us);
  }
  bench.run_until(kNoon + 1s);
  EXPECT_EQ(heard().size(), (1000 - kTimedMs) * 48);
  EXPECT_EQ(breaks(), 0);
}

TEST_F(ForeignSenders, ARivalDoesNotKeepOneThatJittersFromBeingTimed) {
  play({96, 24});
  bench.receiver.set_latency(100ms, {}, 2);
  for (int n = 0; n < 2000; ++n) {
    for (const std::uint32_t ssrc : {7u, kWrong}) send_from(ssrc, Leg::red, n, kNoon + n / 20 * 20ms);
  }
  bench.run_until(kNoon + 2s);
  expect_no_sample_wrong_or_repeated();
  EXPECT_EQ(heard().size(), 1500 * 48);
}

/// When a sender is first taken to have the right pace, and for how many of its packets after that it is not.
std::pair<std::optional<Duration>, int> time_bursts(int rate, Duration jitter, std::uint64_t seed) {
  RateWatch watch;
  Random random(seed);
  std::optional<Duration> proved;
  int doubted = 0;
  Duration at{};
  for (std::uint32_t sample = 0; at < 20s; sample += 682) {
    at = std::max(at, Duration{1s} * sample / rate + jitter * static_cast<int>(random.next() % 1000) / 1000);
    watch.hear(Leg::red, {.timestamp = sample}, kNoon + at);
    if (!proved && watch.pace() == RateWatch::Pace::right) proved = at;
    doubted += proved && watch.pace() != RateWatch::Pace::right;
  }
  return {proved, doubted};
}

TEST(RateWatch, JitterNeitherHidesAnotherRateNorSilencesTheRightOne) {
  for (const auto& [jitter, soon] : {std::pair{1ms, 200ms}, {10ms, 1200ms}, {30ms, 3000ms}}) {
    for (std::uint64_t seed = 0; seed < 200; ++seed) {
      SCOPED_TRACE(testing::Message() << jitter.count() << " ms, seed " << seed);
      const auto [proved, doubted] = time_bursts(48'000, jitter, seed);
      ASSERT_LE(proved.value_or(1h), soon);
      ASSERT_EQ(doubted, 0);
      for (const int rate : {32'000, 44'100, 46'000, 50'000, 96'000})
        ASSERT_FALSE(time_bursts(rate, jitter, seed).first) << rate;
    }
  }
}

}  // namespace
}  // namespace corvane::media
