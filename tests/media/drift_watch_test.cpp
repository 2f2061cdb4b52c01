// What a receiver finds out about a foreign sender's clock, and how soon.
#include <gmock/gmock.h>

#include "base/random.hpp"
#include "media/foreign_bench.hpp"

namespace corvane::media {
namespace {

/// The bench's latency is 3.5 ms.
class ForeignClocks : public Foreign {
 protected:
  /// Sends for so long, with packets that are `late(second)` later than usual, and up to 300 µs more.
  void send_for(int seconds_long, const std::function<Duration(double)>& late) {
    for (const int end = sent_ + 1000 * seconds_long; sent_ < end; ++sent_) {
      now_ = std::max(now_, captured(48 * sent_ + 48) + late(sent_ / 1000.0) + Duration{random_.next() % 300'000});
      bench.deliver(now_, Leg::red, stream, packet(48 * sent_, 48));
    }
    bench.run_until(now_);
  }

  std::optional<FeedClock> finding() const {
    const std::vector<FeedClock> all = bench.receiver.wrong_clocks({now_.ns});
    return all.empty() ? std::nullopt : std::optional(all.front());
  }

 private:
  int sent_ = 0;
  ShowTime now_;
  Random random_{1};
};

TEST_F(ForeignClocks, ADriftEitherWayIsFoundBeforeAnySoundIsLost) {
  play({96, 24, kOffset});
  send_for(13, [](double second) { return from_seconds(second * 100e-6); });
  EXPECT_THAT(bench.gaps, testing::IsEmpty());
  EXPECT_NEAR(seconds(finding().value().drift), 100e-6, 10e-6);
  EXPECT_FALSE(finding().value().is_unplayable);

  send_for(25, [](double second) { return from_seconds(1300e-6 - (second - 13) * 200e-6 / 3); });
  EXPECT_THAT(bench.gaps, testing::IsEmpty());
  EXPECT_NEAR(seconds(finding().value().drift), -67e-6, 10e-6);
}

TEST_F(ForeignClocks, ASenderThatIsAboutToBeTooLateIsFoundWhileItPlays) {
  play({96, 24, kOffset});
  send_for(2, [](double) { return 1400us; });
  EXPECT_THAT(bench.gaps, testing::IsEmpty());
  EXPECT_GT(finding().value().behind, 2400us);
  EXPECT_FALSE(finding().value().is_unplayable);
}

TEST_F(ForeignClocks, ASenderOnAnotherTimeIsFoundUntilItIsOnOurs) {
  for (const Duration off : {-400ms, -30ms, 30ms, 400ms}) {
    const auto shifted = static_cast<std::uint32_t>(kOffset + samples_in(off));
    play({96, 24, shifted});
    send_for(2, [](double) { return 0ns; });
    EXPECT_NEAR(milliseconds(finding().value().behind), milliseconds(off) + 1, 1);
    EXPECT_TRUE(finding().value().is_unplayable);
  }
  play({96, 24, kOffset});
  send_for(2, [](double) { return 0ns; });
  EXPECT_FALSE(finding());
}

TEST_F(ForeignClocks, ASenderWithItsOwnClockIsFoundBeforeItSlipsAndStaysFoundThroughSlips) {
  play({96, 24, std::nullopt});
  const auto slow = [](double second) { return from_seconds(second * 100e-6); };
  send_for(14, slow);
  EXPECT_EQ(breaks(), 0);
  for (int each = 0; each < 30; ++each) {
    send_for(1, slow);
    ASSERT_NEAR(seconds(finding().value().drift), 100e-6, 10e-6);
  }
  EXPECT_GT(breaks(), 0);
}

TEST_F(ForeignClocks, JitterStallsAndNewPathsAreNoWrongClock) {
  play({96, 24, kOffset});
  const auto late = [](double second) -> Duration {
    if (std::fmod(second, 7) < 0.001) return 600ms;
    return static_cast<int>(second / 5) % 4 * 300us;
  };
  for (int each = 0; each < 60; ++each) {
    send_for(1, late);
    ASSERT_FALSE(finding()) << each;
  }
}

// Such a sender's packet waits for the next tick, so its age rises or falls by one packet's time, and then jumps back.
TEST_F(ForeignClocks, ASenderThatStampsByPtpAndSendsOnATimerOfItsOwnIsNotBlamed) {
  for (const std::optional<std::uint32_t> offset : {std::optional(kOffset), std::optional<std::uint32_t>()}) {
    play({96, 24, offset});
    for (const double rate : {100e-6, 20e-6, -20e-6}) {
      for (int each = 0; each < 70; ++each) {
        send_for(1, [&](double second) { return from_seconds(std::fmod(1 + second * rate, 1e-3)); });
        ASSERT_FALSE(finding()) << rate << " " << each;
      }
    }
    if (offset) {
      EXPECT_THAT(bench.gaps, testing::IsEmpty());
    }
    bench.handed.clear();
  }
}

TEST_F(ForeignClocks, DISABLED_OneThatClaimsShowTimeAndDriftsPlaysOn) {
  play({96, 24, kOffset});
  send_for(40, [](double second) { return from_seconds(second * 200e-6); });
  CORVANE_ASSERT(finding());
  bench.handed.clear();
  send_for(1, [](double second) { return from_seconds(second * 200e-6); });
  EXPECT_GT(bench.handed.size(), 900);
}

TEST_F(ForeignClocks, DISABLED_ALatencyThatIsTooShortFromTheStartIsNamedBeforeTheFirstGap) {
  play({96, 24, kOffset});
  send_for(1, [](double) { return 2400us; });
  EXPECT_TRUE(bench.gaps.empty() || finding());
}

class ADriftingSender : public ForeignClocks, public testing::WithParamInterface<std::tuple<Duration, double, bool>> {};

TEST_P(ADriftingSender, IsFoundBeforeItsFirstGap) {
  const auto [latency, ppm, claims_show_time] = GetParam();
  play({96, 24, claims_show_time ? std::optional(kOffset) : std::nullopt});
  bench.receiver.set_latency(latency, {}, 2);
  send_for(1, [](double) { return 0ns; });
  bench.gaps.clear();
  for (int each = 0; each < 200 && !finding(); ++each) {
    send_for(1, [rate = ppm / 1e6](double second) { return from_seconds((second - 1) * rate); });
    ASSERT_THAT(bench.gaps, testing::IsEmpty()) << each;
  }
  EXPECT_TRUE(finding());
}

INSTANTIATE_TEST_SUITE_P(Latencies, ADriftingSender,
                         testing::Combine(testing::Values(2ms, 2500us, 3ms, 3500us, 4ms, 6ms, 20ms),
                                          testing::Values(50.0, -50.0), testing::Bool()));

TEST(DriftWatch, FindsOnePartInAMillionThroughJitterAndLetsGoOfAClockThatIsSetRight) {
  DriftWatch watch;
  Random random{1};
  ShowTime now = kNoon;
  const auto hear_for = [&](Duration span, double rate) {
    for (const ShowTime end = now + span; now < end; now += 10ms)
      watch.hear(from_seconds(seconds(now - kNoon) * rate) + Duration{random.next() % 2'000'000}, now, 250us);
  };
  hear_for(10min, 1e-6);
  EXPECT_NEAR(seconds(watch.drift()), 1e-6, 0.2e-6);
  hear_for(2s, 0);
  EXPECT_EQ(watch.drift(), 0ns);
}

}  // namespace
}  // namespace corvane::media
