// A receiver whose sender, or whose own sample clock, is renumbered. Packets are counted as the sender captured them.
#include "media/fractional_delay.hpp"
#include "media/receiver_bench.hpp"

namespace corvane::media {
namespace {

using testing::IsEmpty;

class TwoTimes : public testing::Test {
 protected:
  /// Packets [first, end) on both legs. The sender's count is `ahead` of the receiver's, and blue is 1.5 ms late.
  void send(std::int64_t first, std::int64_t end, Duration renumbering, Duration ahead = {}) {
    for (std::int64_t n = first; n < end; ++n) {
      std::vector<std::uint8_t> bytes(wire::kMaxDatagramPayload);
      const PacketNumber packet = bench.origin + n + ahead / 1ms;
      const auto blank = Packetiser(bench.route.stream).begin(packet, bytes, renumbering);
      store_be<std::int64_t, 3>(blank.content.data(), n);
      bytes.resize(blank.packet.size());
      bench.deliver(bench.sent(n) + kTransit, Leg::red, bench.route.stream, bytes);
      bench.deliver(bench.sent(n) + 1500us, Leg::blue, bench.route.stream, bytes);
    }
  }

  /// For each packet in turn, how much later it fired than the latency after its capture.
  std::map<std::int64_t, Duration> lateness() const {
    std::map<std::int64_t, Duration> late;
    for (const auto& block : bench.handed) {
      const std::int64_t n = load_be<std::uint32_t, 3>(block.content.data());
      EXPECT_TRUE(late.emplace(n, time_of(block.fire) + block.lag - bench.deadline(n)).second) << n << " twice";
    }
    return late;
  }

  ReceiverBench bench;
};

TEST_F(TwoTimes, NothingIsHeardWhenBothEndsAreRenumberedAlikeThoughNotAtOnce) {
  // The last two are further than an RTP timestamp can tell.
  Duration renumbering{};
  std::int64_t n = 0;
  for (const Duration by : std::initializer_list<Duration>{2ms, -1ms, 37ms, -1h, 43h, -24h * 3650}) {
    send(n, n + 100, renumbering);
    send(n + 100, n + 500, renumbering += by);
    bench.run_until(bench.sent(n + (by > 0ns ? 50 : 300)));
    bench.renumbering = renumbering;
    bench.run_until(bench.sent(n += 500));
  }
  bench.finish(n + 1);
  ASSERT_EQ(lateness().size(), n);
  for (const auto& [packet, late] : lateness()) ASSERT_EQ(late, 0ns) << packet;
}

TEST_F(TwoTimes, ASilentOutputWaitsOutPacketsThatComeBeforeTheirTimeAndThenBeginsOnTheRightSample) {
  send(0, 1000, 0ms, 37ms);
  bench.run_until(bench.sent(300));
  EXPECT_THAT(bench.handed, IsEmpty());
  bench.renumbering = 37ms;
  bench.run_until(bench.sent(1002));
  EXPECT_GE(lateness().size(), 699);
  for (const auto& [packet, late] : lateness()) ASSERT_EQ(late, 0ns) << packet;
}

TEST_F(TwoTimes, ItPlaysThemLateIfTheClocksNeverAgree) {
  send(0, 2000, 0ms, 37ms);
  bench.run_until(bench.sent(2002));
  EXPECT_EQ(lateness().size(), 501);  // from 1.5 s on, and one more that blue still brings
}

TEST_F(TwoTimes, AnOutputThatSoundedAcrossThemLosesNothingAndSlewsToItsPlace) {
  send(0, 9000, 0ms, -1ms);
  bench.run_until(bench.sent(3000));
  bench.renumbering = -1ms;
  bench.run_until(bench.sent(9002));
  const auto late = lateness();
  ASSERT_EQ(late.size(), 8999);
  EXPECT_EQ(late.at(3000), -1ms);
  EXPECT_EQ(late.at(6000), 0ms);
  for (std::int64_t n = 2; n < 9000; ++n) ASSERT_LE(abs(late.at(n) - late.at(n - 1)), 466ns) << n;
}

TEST_F(TwoTimes, OneThatHasOnlyJustBegunPausesAndTakesItsPlaceAtOnce) {
  send(0, 2000, 0ms, -1ms);
  bench.run_until(bench.sent(300));
  bench.renumbering = -1ms;
  bench.run_until(bench.sent(2002));
  EXPECT_GE(lateness().size(), 1995);
  EXPECT_EQ(lateness().at(750), 0ms);
}

TEST(FractionalDelay, KeepsTheLevelAndCentresItOnTheLag) {
  const Shares shares = shares_at({1000}, -26us);
  double level = 0;
  double moment = 0;
  for (std::size_t tap = 0; tap < shares.weights.size(); ++tap) {
    level += shares.weights[tap];
    moment += shares.weights[tap] * static_cast<double>(shares.first.n + static_cast<std::int64_t>(tap) - 1000);
  }
  EXPECT_NEAR(level, 1, 1e-3);
  EXPECT_NEAR(moment, -26e-6 * kSampleRate, 0.02);
}

}  // namespace
}  // namespace corvane::media
