// A receiver whose sender, or whose own sample clock, is renumbered. Packets are counted as the sender captured them.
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
      const auto blank =
          Packetiser(bench.route.stream).begin(packet, bytes, {renumbering, age_of(n), sender_was_at_start});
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

  std::int64_t reported_as_realigned() const {
    std::int64_t packets = 0;
    for (const Gap& gap : bench.gaps) {
      EXPECT_EQ(gap.cause, GapCause::realigned);
      packets += gap.packets;
    }
    return packets;
  }

  std::optional<Duration> age_of(std::int64_t n) const {
    const bool recent = sender_renumbered && n >= *sender_renumbered && n < *sender_renumbered + 1000;
    return recent ? std::optional(1ms * (n - *sender_renumbered)) : std::nullopt;
  }

  ReceiverBench bench;
  std::optional<std::int64_t> sender_renumbered;  ///< at this packet, by little
  bool sender_was_at_start = false;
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
  send(0, 1675, 0ms, 37ms);
  bench.run_until(bench.sent(300));
  bench.renumbering = 37ms;
  bench.run_until(bench.sent(975));  // a neighbour may be sounding them 37 ms late until now
  EXPECT_THAT(bench.handed, IsEmpty());
  bench.run_until(bench.sent(1677));
  EXPECT_GE(lateness().size(), 699);
  for (const auto& [packet, late] : lateness()) ASSERT_EQ(late, 0ns) << packet;
}

TEST_F(TwoTimes, AnOutputThatFellSilentRepeatsNothingWhenItBeginsAgainInALaterPlace) {
  send(0, 300, 0ms);
  // From its packet 290 on, a second copy comes 200 ms late, and says that its sender is 200 ms ahead.
  for (std::int64_t n = 290; n < 400; ++n) {
    std::vector<std::uint8_t> bytes(wire::kMaxDatagramPayload);
    const auto blank = Packetiser(bench.route.stream).begin(bench.origin + n, bytes, {200ms});
    store_be<std::int64_t, 3>(blank.content.data(), n);
    bytes.resize(blank.packet.size());
    bench.deliver(bench.sent(n + 200) + kTransit, Leg::red, bench.route.stream, bytes);
  }
  bench.run_until(bench.sent(602));
  EXPECT_EQ(lateness().size(), 400);
}

TEST_F(TwoTimes, ItBeginsAtOnceIfNoOutputCouldHaveSoundedAcrossThem) {
  send(0, 1000, 0ms, 1h);
  bench.run_until(bench.sent(300));
  bench.renumbering = 1h;
  bench.run_until(bench.sent(1002));
  EXPECT_GE(lateness().size(), 699);
  for (const auto& [packet, late] : lateness()) ASSERT_EQ(late, 0ns) << packet;
}

TEST_F(TwoTimes, ItWaitsAfterASmallRenumberingOfTheSenderThatItDidNotSee) {
  sender_renumbered = -100;
  send(0, 1000, 1ms, -1ms);
  bench.run_until(bench.sent(1002));
  EXPECT_GE(lateness().begin()->first, 574);
  EXPECT_GE(lateness().size(), 425);
}

TEST_F(TwoTimes, ItDoesNotWaitWhenBothEndsHaveJustBeenRenumbered) {
  sender_renumbered = -300;
  bench.renumbering = 1ms;
  send(0, 1000, 1ms);
  bench.run_until(bench.sent(1002));
  EXPECT_EQ(lateness().size(), 1000);
}

TEST_F(TwoTimes, ARouteThatBeginsBetweenTheRenumberingsOfItsTwoEndsLosesNothing) {
  sender_renumbered = 304;
  bench.receiver.prepare({&bench.route, 1});
  bench.receiver.patch({});
  send(0, 304, 0ms);
  send(304, 1000, -5ms);
  bench.run_until(bench.sent(299));
  const SampleTime from = bench.receiver.patch({&bench.route, 1}, sample_at(bench.sent(301)));
  bench.run_until(bench.sent(300));
  bench.renumbering = -5ms;
  bench.run_until(bench.sent(1002));
  EXPECT_EQ(bench.handed.front().stamp, from);
  EXPECT_THAT(bench.gaps, IsEmpty());
  for (const auto& [packet, late] : lateness()) ASSERT_EQ(late, 0ns) << packet;
}

TEST_F(TwoTimes, IfTheOtherEndDoesNotFollowThatRouteIsMarkedAndHasLeftBeforeOthersBegin) {
  bench.receiver.prepare({&bench.route, 1});
  bench.receiver.patch({});
  send(0, 1500, 0ms);
  bench.run_until(bench.sent(300));
  bench.renumbering = -5ms;
  bench.run_until(bench.sent(316));
  bench.receiver.patch({&bench.route, 1});
  bench.run_until(bench.sent(1502));
  for (const auto& block : bench.handed) {
    const std::int64_t packet = load_be<std::uint32_t, 3>(block.content.data());
    EXPECT_TRUE(packet < 725 ? block.unlocked : packet >= 974) << packet;
  }
}

TEST_F(TwoTimes, ItWaitsWhenBothHaveBeenButByDifferentAmounts) {
  sender_renumbered = 300;
  send(0, 300, 0ms, 3ms);
  send(300, 1500, 1ms, 3ms);
  bench.run_until(bench.sent(300));
  bench.renumbering = 4ms;
  bench.run_until(bench.sent(1502));
  EXPECT_GE(lateness().begin()->first, 974);
  EXPECT_GE(lateness().size(), 524);
}

TEST_F(TwoTimes, ItPlaysThemLateIfTheClocksNeverAgree) {
  send(0, 2000, 0ms, 37ms);
  bench.run_until(bench.sent(2002));
  EXPECT_EQ(lateness().size(), 501);  // from 1.5 s on, and one more that blue still brings
}

TEST_F(TwoTimes, AnEarlyOutputThatSoundedAcrossThemPausesForTheDistanceAndLosesNoSample) {
  bench.receiver.set_latency(40ms, {}, 1);
  send(0, 5000, 0ms, -20ms);
  bench.run_until(bench.sent(3000));
  bench.gaps.clear();
  bench.renumbering = -20ms;
  bench.run_until(bench.sent(5002));
  const auto late = lateness();
  EXPECT_EQ(std::distance(late.find(3000), late.end()), 2000);
  EXPECT_EQ(late.at(3300), late.at(4999) - 20ms);
  for (std::int64_t n = 3500; n < 5000; ++n) ASSERT_EQ(late.at(n), late.at(4999)) << n;
  EXPECT_EQ(reported_as_realigned(), 20);
}

TEST_F(TwoTimes, ALateOneSkipsToItsPlaceAndReportsWhatItSkipped) {
  send(0, 6000, 0ms, 200ms);
  bench.run_until(bench.sent(4000));
  bench.gaps.clear();  // of the time for which it held the packets back
  bench.renumbering = 200ms;
  bench.run_until(bench.sent(6002));
  const auto late = lateness();
  EXPECT_EQ(late.at(4300), 200ms);
  for (std::int64_t n = 4700; n < 6000; ++n) ASSERT_EQ(late.at(n), 0ms) << n;
  EXPECT_EQ(std::distance(late.find(4000), late.end()), 2000 - 202);
  EXPECT_EQ(reported_as_realigned(), 202);
}

TEST_F(TwoTimes, ALateOneWhosePacketsAreTooSlowForItsPlaceFallsSilent) {
  send(0, 4000, 0ms, 50ms);
  send(4000, 7000, 0ms, 40ms);  // each takes 10 ms longer
  bench.run_until(bench.sent(4500));
  bench.renumbering = 50ms;
  bench.run_until(bench.sent(7002));
  EXPECT_GT(lateness().rbegin()->first, 4500);
  EXPECT_LT(lateness().rbegin()->first, 6000);
}

TEST_F(TwoTimes, OneWhoseOwnClockMayBeFurtherOutThanThatPlaysOn) {
  send(0, 4000, 0ms, 50ms);
  send(4000, 7000, 0ms, 40ms);
  bench.run_until(bench.sent(4500));
  bench.renumbering = 50ms;
  bench.clock.error = 100ms;
  bench.run_until(bench.sent(7002));
  EXPECT_EQ(lateness().rbegin()->first, 6999);
}

TEST_F(TwoTimes, AnOutputBeginsAtOnceIfItsSenderWasRenumberedBeforeItsFirstPacket) {
  sender_renumbered = 0;
  sender_was_at_start = true;
  send(0, 1000, 1ms, -1ms);
  bench.run_until(bench.sent(1002));
  EXPECT_GE(lateness().size(), 990);
}

TEST_F(TwoTimes, OneWhoseSenderIsStillOnTheOldTimePlaysOn) {
  send(0, 7000, 0ms);
  bench.run_until(bench.sent(4500));
  bench.renumbering = 50ms;
  bench.run_until(bench.sent(7002));
  EXPECT_EQ(lateness().size(), 7000);
}

TEST_F(TwoTimes, OneWhoseSenderIsStillOnTheOldTimePlaysOnThoughTheirClocksSlewAMillisecondApart) {
  send(0, 6500, 0ms);
  send(6501, 7500, 0ms, 1ms);
  bench.run_until(bench.sent(4500));
  bench.renumbering = 50ms;
  bench.run_until(bench.sent(7503));
  EXPECT_GE(lateness().size(), 7490);
}

TEST_F(TwoTimes, OneThatHasOnlyJustBegunPausesUntilItsNeighboursHaveLeftTheOldPlaceToo) {
  send(0, 2000, 0ms, -1ms);
  bench.run_until(bench.sent(300));
  bench.renumbering = -1ms;
  bench.run_until(bench.sent(2002));
  EXPECT_GE(lateness().size(), 1720);
  for (const auto& [packet, late] : lateness()) ASSERT_TRUE(packet <= 701 || (packet >= 974 && late == 0ns)) << packet;
}

TEST_F(TwoTimes, CopiesThatAreInTimeOnlyForTheOldPlaceDoNotKeepItThere) {
  send(0, 2000, 0ms, 2ms);
  for (std::int64_t n = 0; n < 3000; n += 5) {
    bench.deliver(bench.sent(n) + 4ms, Leg::red, bench.route.stream,
                  ReceiverBench::bytes_of(bench.route.stream, bench.origin + n + 2));
  }
  bench.run_until(bench.sent(1600));  // it has held them back for 1.5 s
  bench.renumbering = 2ms;
  send(2000, 3000, 0ms, 2ms);
  bench.run_until(bench.sent(3002));
  EXPECT_EQ(bench.handed.back().packet, bench.origin + 2999);
  EXPECT_GT(bench.handed.size(), 1125);
}

TEST_F(TwoTimes, ABacklogThatCameTooLateToPlayGivesAnOutputNoPlaceToKeep) {
  send(0, 100, 0ms);
  send(1000, 2000, 1ms, -1ms);
  bench.turn(bench.sent(1000));  // it was frozen
  bench.run_until(bench.sent(2002));
  EXPECT_EQ(lateness().size(), 1000);
  for (const auto& [packet, late] : lateness()) ASSERT_EQ(late, 0ns) << packet;
}

TEST_F(TwoTimes, ItLeavesItsOldPlaceOnTimeThoughItIsBeingRepatched) {
  send(0, 2000, 0ms, -1ms);
  bench.run_until(bench.sent(300));
  bench.renumbering = -1ms;
  bench.run_until(bench.sent(680));
  Route moved = bench.route;
  moved.first_channel = 1;
  bench.receiver.patch({&moved, 1});
  bench.run_until(bench.sent(2002));
  for (const auto& [packet, late] : lateness()) ASSERT_TRUE(packet <= 701 || late == 0ns) << packet;
  EXPECT_GE(lateness().size(), 1720);
}

TEST_F(TwoTimes, AnOldCopyDoesNotCallANewRouteBackToThePlaceThatItIsLeaving) {
  send(0, 300, 0ms, -1ms);
  send(300, 2000, 1ms, -1ms);
  bench.deliver(bench.sent(760), Leg::red, bench.route.stream,
                ReceiverBench::bytes_of(bench.route.stream, bench.origin + 100));
  bench.run_until(bench.sent(750));
  Route moved = bench.route;
  moved.first_channel = 1;
  bench.receiver.patch({&moved, 1});
  bench.run_until(bench.sent(2002));
  for (const auto& [packet, late] : lateness()) ASSERT_TRUE(packet <= 701 || late == 0ns) << packet;
}

/// From packet 4,000 on the output is 20 ms from its place, and at 4,400 it moves.
class LateOutput : public TwoTimes {
 protected:
  LateOutput() {
    send(0, 4000, 0ms, 20ms);
    send(4000, 4700, -20ms, 20ms);
  }

  void assert_pauses_before_it_moves() const {
    for (std::size_t next = 1; next < bench.handed.size(); ++next) {
      const auto& before = bench.handed[next - 1];
      const auto& after = bench.handed[next];
      const auto captured = [](const auto& block) { return load_be<std::uint32_t, 3>(block.content.data()); };
      if (captured(after) > 4000 && captured(after) != captured(before) + 1) {
        ASSERT_GE(after.fire - before.fire, samples_in(3ms)) << captured(after);
      }
    }
  }
};

TEST_F(LateOutput, KeepsItsPlaceIfItsRouteIsBackBeforeItHasPaused) {
  bench.run_until(bench.sent(4100));
  bench.receiver.patch({});
  bench.run_until(bench.sent(4110));
  bench.receiver.patch({&bench.route, 1});
  bench.run_until(bench.sent(4702));
  EXPECT_EQ(lateness().at(4200), 20ms);
  EXPECT_EQ(lateness().at(4699), 0ms);
}

TEST_F(LateOutput, BeginsInItsRightPlaceIfItsRouteIsBackAfterAPause) {
  bench.run_until(bench.sent(4100));
  bench.receiver.patch({});
  bench.run_until(bench.sent(4130));
  bench.receiver.patch({&bench.route, 1});
  bench.run_until(bench.sent(4702));
  EXPECT_EQ(lateness().at(4200), 0ms);
}

TEST_F(LateOutput, PausesThoughItIsRepatchedAsItMoves) {
  bench.run_until(bench.sent(4410));
  Route moved = bench.route;
  moved.first_channel = 1;
  bench.receiver.patch({&moved, 1});
  bench.run_until(bench.sent(4702));
  assert_pauses_before_it_moves();
  EXPECT_EQ(lateness().at(4699), 0ms);
}

TEST(ARenumbering, ThatComesWithAReceiversFirstShowTimeKeepsNoOutputWaiting) {
  for (const Duration after : {0ms, 2ms, 50ms}) {
    RenumberingTracker receiver;
    if (after > 0ms) receiver.set(0ms, kLatency, {});
    receiver.set(4ms, kLatency, LocalTime{} + after);
    EXPECT_EQ(is_unsettled({}, receiver.at(LocalTime{} + 100ms), false), after == 50ms);
  }
}

TEST_F(TwoTimes, ASilentOutputBeginsAtOnceThoughAPacketWasOnItsWayAsBothEndsJumpedFarAndThenALittle) {
  bench.run_until(bench.sent(300));
  bench.renumbering = 283ms;
  send(300, 301, 0ms);
  bench.run_until(bench.sent(303));
  bench.renumbering = 290ms;
  sender_renumbered = 303;
  send(304, 400, 290ms);
  bench.run_until(bench.sent(410));
  EXPECT_EQ(lateness().size(), 96);
}

}  // namespace
}  // namespace corvane::media
