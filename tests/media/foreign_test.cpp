// Other people's streams, cut and timed in their own ways.
#include "base/random.hpp"
#include "media/foreign_bench.hpp"

namespace corvane::media {
namespace {

TEST_F(Foreign, APresumedFormatPlaysOnlyWhileTheTimestampsBearItOut) {
  play({Dialect::kPresumed});
  const auto send_numbered = [&](int n, int samples) {
    std::vector<std::uint8_t> bytes = packet(48 * n, samples);
    store_be(&bytes[2], static_cast<std::uint16_t>(n));
    bench.deliver(captured(48 * n + 48), Leg::red, stream, bytes);
  };
  // Stereo. After a loss, its timestamp has moved by just as much as a mono packet of that size lasts.
  for (const int n : {0, 1, 2, 4, 6, 7, 8, 9}) send_numbered(n, 96);
  bench.run_until(captured(48 * 10));
  EXPECT_TRUE(heard().empty());
  for (int n = 10; n < 30 + kTimedMs; ++n) send_numbered(n, 48);
  bench.run_until(captured(48 * (31 + kTimedMs)));
  ASSERT_EQ(heard().size(), 19 * 48);
  EXPECT_EQ(breaks(), 0);
}

TEST_F(Foreign, PacketsOfAnyLengthPlayAtTheirStampsLessTheOffset) {
  play({96, 16, kOffset});
  Random random(1);
  for (std::int64_t first = 0, samples = 0; first < 48'000; first += samples) {
    send(Leg::blue, first, static_cast<int>(samples = 1 + random.next() % 100));
  }
  bench.run_until(kNoon + 1100ms);
  const auto samples = heard();
  EXPECT_GE(samples.size(), 47'900);
  EXPECT_EQ(samples.rbegin()->first - samples.begin()->first + 1, samples.size());
  for (const auto& [stamp, value] : samples) ASSERT_EQ(value, stamp << 8);
}

TEST_F(Foreign, ACopyFromOneTimestampWrapAgoIsNotPlayedAmongTheSendersPackets) {
  play({96, 24, kOffset});
  const auto send_numbered = [&](std::int64_t n, ShowTime at) {
    std::vector<std::uint8_t> bytes = packet(48 * n, 48);
    store_be(&bytes[2], static_cast<std::uint16_t>(n));
    if (n < 0) std::fill(bytes.begin() + wire::kRtpHeaderSize, bytes.end(), 0xff);  // the samples' numbers wrap too
    bench.deliver(at, Leg::red, stream, bytes);
  };
  for (int n = 0; n < 100; ++n) {
    send_numbered(n, captured(48 * n + 48));
    if (n >= 50) send_numbered(n - (std::int64_t{1} << 32) / 48, captured(48 * n + 24));
  }
  bench.run_until(captured(48 * 101));
  EXPECT_GE(heard().size(), 98 * 48);
  for (const auto& [stamp, value] : heard()) ASSERT_EQ(value, stamp);
}

TEST_F(Foreign, AJumpOfTheSequenceNumberAloneLosesNothing) {
  play({96, 24, kOffset});
  for (int n = 0; n < 300; ++n) {
    std::vector<std::uint8_t> bytes = packet(48 * n, 48);
    store_be(&bytes[2], static_cast<std::uint16_t>(n < 100 ? n : n + 20'000));
    bench.deliver(captured(48 * n + 48), Leg::red, stream, bytes);
  }
  bench.run_until(captured(48 * 301));
  EXPECT_EQ(heard().size(), 299 * 48);
}

TEST_F(Foreign, WhatIsLostBeforeTheFirstPacketOfAStreamThatHasBeenJoinedIsAGap) {
  stream = stream_of(9, AudioFormat{1});
  stream.id |= kForeignBit;
  stream.dialect = {96, 24, kOffset};
  const Route route{.stream = stream, .output = 1};
  bench.receiver.prepare({&route, 1});
  bench.receiver.patch({&route, 1}, sample_at(kNoon));
  for (int n = 140; n < 400; ++n) send(Leg::red, 48 * n - 17, 48);
  bench.run_until(captured(48 * 400));
  EXPECT_THAT(bench.missed(), testing::ElementsAre(Missed{0, 140}));
}

TEST_F(Foreign, EachLegMayLoseEveryOtherPacketThoughOursStraddleTwoOfTheirs) {
  play({96, 24, kOffset});
  for (int n = 0; n < 500; ++n) send(kLegs[n % 2], 48 * n, 48);
  bench.run_until(kNoon + 502ms);
  EXPECT_EQ(heard().size(), 499 * 48);
  EXPECT_EQ(breaks(), 0);
}

TEST_F(Foreign, UnevenPacketsAreAllPlayedThoughTheSkewedLegsLoseThemInTurns) {
  play({96, 24, kOffset});
  Random random(1);
  std::multimap<ShowTime, std::pair<Leg, std::vector<std::uint8_t>>> arrivals;
  std::int64_t first = 0;
  for (std::uint16_t n = 0; n < 3000; ++n) {
    const int samples = n % 3 == 2 ? 11 : 17;
    std::vector<std::uint8_t> bytes = packet(first, samples);
    store_be(&bytes[2], n);
    first += samples;
    const std::uint64_t fate = n < 10 ? 0 : random.next() % 4;
    if (fate != 1) arrivals.insert({captured(first), {Leg::red, bytes}});
    if (fate != 2) arrivals.insert({captured(first) + 1500us, {Leg::blue, bytes}});
  }
  for (const auto& [at, copy] : arrivals) bench.deliver(at, copy.first, stream, copy.second);
  bench.run_until(captured(first));
  const auto samples = heard();
  EXPECT_GE(samples.size(), first - 300);
  EXPECT_EQ(samples.rbegin()->first - samples.begin()->first + 1, samples.size());
  for (const auto& [stamp, value] : samples) ASSERT_EQ(value, stamp);
}

TEST_F(Foreign, AnUnevenPacketThatWasOvertakenOnItsOwnLegIsPlayed) {
  play({96, 24, kOffset});
  std::int64_t first = 0;
  for (std::uint16_t n = 0; n < 300; ++n) {
    const int samples = 44 + 4 * (n % 3);
    std::vector<std::uint8_t> bytes = packet(first, samples);
    store_be(&bytes[2], n);
    first += samples;
    bench.deliver(captured(first) + (n % 10 == 9 ? 1200us : 0us), Leg::red, stream, bytes);
  }
  bench.run_until(captured(first));
  const auto samples = heard();
  EXPECT_GE(samples.size(), first - 300);
  EXPECT_EQ(samples.rbegin()->first - samples.begin()->first + 1, samples.size());
}

TEST_F(Foreign, TheSamePacketOnBothLegsIsKnownHoweverLongItsPacketsAre) {
  play({96, 24, kOffset});
  for (std::int64_t first = 0; first < 2000; first += 460) {
    send(Leg::red, first, 460);
    bench.deliver(captured(first + 460) + 1ms, Leg::blue, stream, packet(first, 460));
    bench.run_until(captured(first + 460) + 500us);
    EXPECT_FALSE(bench.receiver.has_same_last_packet(stream));
    bench.run_until(captured(first + 460) + 2ms);
    EXPECT_TRUE(bench.receiver.has_same_last_packet(stream));
  }
}

TEST_F(Foreign, ASenderThatClaimsShowTimeAndLacksItIsNotPlayed) {
  play({96, 24, kOffset + 48'000});
  send_free_running(2000, 0);
  EXPECT_TRUE(bench.handed.empty());
  EXPECT_FALSE(bench.receiver.last_arrival(stream, Leg::red));
}

class OwnClock : public Foreign, public testing::WithParamInterface<std::pair<double, int>> {};

TEST_P(OwnClock, PlaysBitExactBetweenSlipsAndEachSlipIsAReportedGap) {
  play({96, 24});
  send_free_running(30'000, GetParam().first);
  EXPECT_EQ(breaks(), GetParam().second);
  EXPECT_GE(heard().size(), (29'950 - kTimedMs) * 48);
}

INSTANTIATE_TEST_SUITE_P(PartsPerMillion, OwnClock,
                         testing::Values(std::pair{0.0, 0}, std::pair{20.0, 0}, std::pair{-20.0, 0},
                                         std::pair{1000.0, 1}, std::pair{-100.0, 1}));

TEST_F(Foreign, AStrayPacketOrAStallDoesNotMoveAFreeRunningSender) {
  play({96, 24});
  bench.deliver(kNoon + 100ms, Leg::red, stream, packet(0, 48, 0x1234'5678));
  for (int n = 0; n < 2000; ++n) {
    const Duration sent = n >= 500 && n < 900 ? 900ms : n * 1ms;
    bench.deliver(kNoon + sent, Leg::red, stream, packet(48 * n, 48));
  }
  bench.run_until(kNoon + 2s);
  const auto samples = heard();
  EXPECT_EQ(breaks(), 1);
  EXPECT_EQ(samples.begin()->first - samples.begin()->second, samples.rbegin()->first - samples.rbegin()->second);
}

TEST_F(Foreign, AFreeRunningSenderThatStartsAgainIsTakenUpAgain) {
  play({96, 24});
  for (int n = 0; n < 1000; ++n) {
    bench.deliver(kNoon + n * 1ms, Leg::red, stream, packet(48 * n, 48, n < 300 ? kOffset : 0x4000'0000));
  }
  bench.run_until(kNoon + 1s);
  EXPECT_EQ(breaks(), 1);
  EXPECT_EQ(heard().size(), (799 - 2 * kTimedMs) * 48);
}

TEST_F(ForeignSenders, NoPacketInAnotherFormatIsPlayedAndTheGapSaysWhy) {
  play({96, 24, kOffset});
  for (const Leg leg : kLegs) {
    for (int n = 0; n < 300; ++n) send_from(7, leg, n, captured(48 * n + 48));
    for (int n = 500; n < 800; ++n) send_from(kWrong, leg, n, captured(48 * n + 48), 96);
    for (int n = 1000; n < 1300; ++n) send_from(9, leg, n, captured(48 * n + 48));
  }
  bench.run_until(captured(48 * 1301));
  expect_no_sample_wrong_or_repeated();
  EXPECT_EQ(heard().size(), 2 * 299 * 48);
  EXPECT_GE(std::ranges::count(bench.gaps, GapCause::wrong_stream, &Gap::cause), 1);
}

TEST_F(ForeignSenders, AFormatThatChangesInMidStreamIsNotPlayed) {
  play({96, 24, kOffset});
  for (int n = 0; n < 600; ++n) send_from(7, Leg::red, n, captured(48 * n + 48), n < 300 ? 48 : 32);
  bench.run_until(captured(48 * 601));
  EXPECT_EQ(heard().size(), 299 * 48);
}

TEST_F(ForeignSenders, ASecondSenderOnTheGroupIsNotMixedIn) {
  play({96, 24, kOffset});
  for (const Leg leg : kLegs) {
    for (int n = 0; n < 600; ++n) send_from(7, leg, n, captured(48 * n + 48));
    for (int n = 200; n < 600; ++n) send_from(kWrong, leg, n, captured(48 * n + 48) - kTransit / 2);
  }
  bench.run_until(captured(48 * 601));
  expect_no_sample_wrong_or_repeated();
  EXPECT_EQ(heard().size(), 599 * 48);
}

TEST_F(ForeignSenders, ASlipDoesNotPlayTheLaterLegsCopiesAgain) {
  play({96, 24});
  for (int n = 0; n < 1000; ++n) {
    if (n < 400) send_from(7, Leg::red, n, kNoon + n * 1ms);
    send_from(7, Leg::blue, n, kNoon + n * 1ms + (n < 50 ? 1ms : 290ms));
  }
  bench.run_until(kNoon + 1300ms);
  expect_no_sample_wrong_or_repeated();
  EXPECT_GE(heard().size(), (995 - kTimedMs) * 48);
}

TEST_F(ForeignSenders, ASlowerLegThatIsInTimePlaysOnAloneWithNoSlip) {
  play({96, 24});
  bench.receiver.set_latency(400ms, {}, 2);
  for (int n = 0; n < 3000; ++n) {
    if (n < 1000) send_from(7, Leg::red, n, kNoon + n * 1ms);
    send_from(7, Leg::blue, n, kNoon + n * 1ms + 250ms);
  }
  bench.run_until(kNoon + 3300ms);
  EXPECT_EQ(breaks(), 0);
  EXPECT_EQ(heard().rbegin()->second, 3000 * 48 - 1);
}

/// Blue is heard first, and stops after a second.
class AQuickerLeg : public ForeignSenders {
 protected:
  void expect_it_plays_on(Duration latency, int lead_ms, int first_heard_ms) {
    play({96, 24});
    bench.receiver.set_latency(latency, {}, 2);
    for (int n = 0; n < 3000; ++n) {
      if (n < 1000) send_from(7, Leg::blue, n, kNoon + n * 1ms);
      if (n >= first_heard_ms) send_from(7, Leg::red, n + lead_ms, kNoon + n * 1ms + 100us);
    }
    bench.run_until(kNoon + 3s + latency + lead_ms * 1ms);
    EXPECT_EQ(breaks(), 0);
    EXPECT_GE(heard().rbegin()->second, (2999 + lead_ms) * 48 - 1);
    expect_no_sample_wrong_or_repeated();
  }
};

TEST_F(AQuickerLeg, ThatLeadsByMoreThanTheLatencyPlaysOnAloneWithNoSlip) { expect_it_plays_on(4ms, 30, 0); }
TEST_F(AQuickerLeg, ThatComesUpLaterPlaysOnAloneWithNoSlip) { expect_it_plays_on(100ms, 150, 500); }
TEST_F(AQuickerLeg, WhosePacketsWouldBeTooEarlyToKeepPlaysOnAloneWithNoSlip) { expect_it_plays_on(400ms, 300, 0); }

TEST_F(ForeignSenders, ASlowerLegWhoseJitterMakesItLateSlipsAndThenPlaysWhole) {
  play({96, 24});
  bench.receiver.set_latency(400ms, {}, 2);
  for (int n = 0; n < 6000; ++n) {
    if (n < 1000) send_from(7, Leg::red, n, kNoon + n * 1ms);
    send_from(7, Leg::blue, n, kNoon + n / 20 * 20ms + n % 20 * 1us + 405ms);
  }
  bench.run_until(kNoon + 6400ms);
  EXPECT_EQ(std::ranges::count_if(heard(), [](const auto& it) { return it.second >= 4000 * 48; }), 2000 * 48);
}

TEST_F(ForeignSenders, ASenderThatStartsAgainFromItsFirstTimestampIsPlayed) {
  play({96, 24});
  for (int n = 0; n < 2000; ++n) send_from(7, Leg::red, n % 1000, kNoon + n * 1ms);
  bench.run_until(kNoon + 2s);
  EXPECT_GE(heard().size(), (1790 - 2 * kTimedMs) * 48);
}

/// As ffmpeg with a Matroska file: blocks of 1,024 samples in five packets, stamped to the millisecond.
class RoundedTimestamps : public Foreign {
 protected:
  void send_with_loss(PerLeg<double> loss) {
    play({96, 24});
    bench.receiver.set_latency(200ms, {}, 2);
    Random random(1);
    std::uint16_t sequence = 0;
    for (int block = 0; block < 200 * 1024; block += 1024) {
      const auto error = static_cast<std::uint32_t>((block + 24) / 48 * 48 - block);
      for (int first = block; first < block + 1024; first += 243) {
        std::vector<std::uint8_t> bytes = packet(first, std::min(243, block + 1024 - first), kOffset + error);
        store_be(&bytes[2], ++sequence);
        for (const Leg leg : kLegs) {
          if (block < 48'000 || !random.chance(loss[leg]))
            bench.deliver(captured(block + 1024) + (leg == Leg::red ? 0us : 500us), leg, stream, bytes);
        }
      }
    }
    bench.run_until(captured(200 * 1024) + 400ms);
  }
};

TEST_F(RoundedTimestamps, OfASenderWithItsOwnClockPlayEverySampleOnce) {
  send_with_loss({});
  EXPECT_EQ(breaks(), 0);
  EXPECT_GT(heard().size(), 150 * 1024);
}

TEST_F(RoundedTimestamps, HaveEachBreakReportedWhenPacketsAreLost) {
  send_with_loss({0.05, 0.05});
  EXPECT_LT(breaks(), 30);
  EXPECT_GT(heard().size(), 140 * 1024);
}

TEST_F(RoundedTimestamps, DISABLED_LoseNothingWhileOnlyTheQuickerLegLosesPackets) {
  send_with_loss({0.05, 0});
  EXPECT_EQ(breaks(), 0);
}

TEST_F(ForeignSenders, AMillisecondThatTheSenderLeavesOutIsAReportedGapEachTime) {
  play({96, 24});
  bench.receiver.set_latency(200ms, {}, 2);
  std::uint16_t sequence = 0;
  for (int n = 0; n < 4000; ++n) {
    if (n == 500 || n == 800 || n == 2000 || n == 3500) continue;
    std::vector<std::uint8_t> bytes = packet(48 * n, 48);
    store_be(&bytes[2], ++sequence);
    bench.deliver(captured(48 * n), Leg::red, stream, bytes);
  }
  bench.run_until(captured(48 * 4000) + 400ms);
  EXPECT_EQ(breaks(), 4);
}

/// As GStreamer, which keeps its time in nanoseconds.
TEST_F(ForeignSenders, TimestampsThatAreASampleOutLoseNothingWhileTheSlowerLegIsWhole) {
  constexpr int kBehind = 50;
  play({96, 24});
  bench.receiver.set_latency(200ms, {}, 2);
  Random random(1);
  for (int tick = 0; tick < 4000; ++tick) {
    for (const auto& [leg, n] : {std::pair{Leg::red, tick}, {Leg::blue, tick - kBehind}}) {
      if (n < 0 || (leg == Leg::red && n > 500 && random.chance(0.05))) continue;
      std::vector<std::uint8_t> bytes = packet(48 * n, 48, kOffset - (n / 20 % 3 == 1 ? 1 : 0));
      store_be(&bytes[2], static_cast<std::uint16_t>(n));
      bench.deliver(captured(48 * tick), leg, stream, bytes);
    }
  }
  bench.run_until(captured(48 * 3900));
  EXPECT_EQ(breaks(), 0);
  EXPECT_GT(heard().size(), 48 * 3500);
}

TEST_F(Foreign, PicturesThatEachLegNumbersInItsOwnWayAreTakenFromBoth) {
  play({96, 10, kOffset}, VideoFormat{.width = 128, .height = 4});
  for (int n = 0; n < 4 * 100; ++n) {
    for (const Leg leg : kLegs) {
      const bool is_red = leg == Leg::red;
      if (is_red && n >= 4 * 50) continue;
      const auto timestamp = static_cast<std::uint32_t>(kNoon.ns / 1'000'000'000 * 90'000 + kOffset + n / 4 * 1800);
      const auto sequence = static_cast<std::uint16_t>(n + (is_red ? 0 : 30'000));
      std::vector<std::uint8_t> bytes(wire::kRtpHeaderSize + 8 + 320);
      const MutableBytes payload = wire::write_rtp(
          {.payload_type = 96, .sequence = sequence, .timestamp = timestamp, .ssrc = is_red ? 1u : 2u}, bytes);
      wire::write_raw_video(is_red, {{wire::RowSegment{320, static_cast<std::uint16_t>(n % 4), 0}}, 1}, payload);
      bench.deliver(kNoon + n * 5ms + kTransit, leg, stream, bytes);
    }
  }
  bench.run_until(kNoon + 2s);
  EXPECT_EQ(std::ranges::count(bench.gaps, 1, &Gap::output), 0);
  EXPECT_EQ(bench.verdicts.back(), Receiver::Verdict::taken);
}

TEST_F(Foreign, RowsMayBeCutAnywhereAndDamagedHeadersNeverReachOutsideThePicture) {
  const VideoFormat format{.width = 1284, .height = 5};
  play({96, 10, kOffset}, format);
  Random random(2);
  std::vector<std::uint8_t> picture(642 * 5 * 5), shown;
  std::ranges::generate(picture, [&] { return static_cast<std::uint8_t>(random.next()); });
  const auto timestamp = static_cast<std::uint32_t>(kNoon.ns / 1'000'000'000 * 90'000 + kOffset + 1800 + 77);

  std::uint16_t sequence = 0;
  for (const Leg leg : kLegs) {  // the end of the picture before, which shows the format
    std::vector<std::uint8_t> bytes(wire::kRtpHeaderSize + 8 + 5);
    const MutableBytes payload = wire::write_rtp({.payload_type = 96, .timestamp = timestamp - 1800}, bytes);
    wire::write_raw_video(0, {{wire::RowSegment{5, 4, 1282}}, 1}, payload);
    bench.deliver(kNoon + 20ms, leg, stream, bytes);
  }
  for (int group = 0, groups = 0; group < 642 * 5; group += groups) {
    groups = std::min(1 + static_cast<int>(random.next() % 290), 642 - group % 642);
    const wire::RowSegment segment{static_cast<std::uint16_t>(5 * groups), static_cast<std::uint16_t>(group / 642),
                                   static_cast<std::uint16_t>(group % 642 * 2)};
    std::vector<std::uint8_t> bytes(wire::kRtpHeaderSize + 8 + segment.bytes);
    const MutableBytes payload =
        wire::write_rtp({.payload_type = 96, .sequence = ++sequence, .timestamp = timestamp}, bytes);
    std::copy_n(&picture[5 * group], segment.bytes, wire::write_raw_video(0, {{segment}, 1}, payload).begin());
    bench.deliver(kNoon + 25ms, Leg::red, stream, bytes);
    for (int harms = 0; harms < 200; ++harms) {
      bytes[wire::kRtpHeaderSize + random.next() % 8] =
          static_cast<std::uint8_t>(random.next() % 300 / (1 + harms % 99));
      bench.deliver(kNoon + 26ms, Leg::blue, stream, bytes);
    }
  }
  bench.run_until(kNoon + 30ms);
  for (const auto& block : bench.handed) {
    EXPECT_EQ(block.stamp, sample_at(kNoon + 20ms));
    shown.insert(shown.end(), block.content.begin(), block.content.end());
  }
  EXPECT_EQ(shown, picture);
}

}  // namespace
}  // namespace corvane::media
