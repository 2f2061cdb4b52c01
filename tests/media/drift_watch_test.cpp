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
  send_for(5, [](double second) { return from_seconds(second * 100e-6); });
  EXPECT_THAT(bench.gaps, testing::IsEmpty());
  EXPECT_NEAR(seconds(finding().value().drift), 100e-6, 10e-6);
  EXPECT_FALSE(finding().value().is_unplayable);

  send_for(25, [](double second) { return from_seconds((15 - 2 * second) * 100e-6 / 3 + 333e-6); });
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
  send_for(5, slow);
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

// Open: see tests/bugs/other-shows-feed-drifts-into-silence.
TEST_F(ForeignClocks, DISABLED_ASenderThatClaimsShowTimeAndDriftsPlaysOn) {
  play({96, 24, kOffset});
  send_for(25, [](double second) { return from_seconds(second * 200e-6); });
  EXPECT_GT(heard().rbegin()->first, 48 * 24'000);
}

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
