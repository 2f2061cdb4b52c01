// Other people's streams, cut and timed in their own ways.
#include "base/random.hpp"
#include "media/description.hpp"
#include "media/foreign_clock.hpp"
#include "media/receiver_bench.hpp"
#include "wire/rtp.hpp"
#include "wire/sap.hpp"

namespace corvane::media {
namespace {

constexpr std::uint32_t kOffset = 0xfedc'ba98;
const SampleTime kFirst = sample_at(kNoon) + 17;

/// A sender of mono audio, whose every sample is its own number, and a receiver that plays it on output 1.
class Foreign : public testing::Test {
 protected:
  void play(Dialect dialect, Format format = AudioFormat{1}) {
    stream = stream_of(9, format);
    stream.id |= kForeignBit;
    stream.dialect = dialect;
    const Route route{.stream = stream, .output = 1};
    bench.receiver.patch({&route, 1});
  }

  std::vector<std::uint8_t> packet(std::int64_t first, int samples, std::uint32_t offset = kOffset) const {
    const int width = stream.dialect->bits / 8;
    std::vector<std::uint8_t> bytes(wire::kRtpHeaderSize + samples * width);
    const auto timestamp = static_cast<std::uint32_t>(kFirst.n + first + offset);
    const MutableBytes payload = wire::write_rtp({.payload_type = 96, .timestamp = timestamp}, bytes);
    for (int i = 0; i < samples; ++i) {
      if (width == 3) store_be<std::int64_t, 3>(&payload[3 * i], first + i);
      if (width == 2) store_be<std::int64_t, 2>(&payload[2 * i], first + i);
    }
    return bytes;
  }

  static ShowTime captured(std::int64_t sample) { return time_of(kFirst + sample) + kTransit; }

  void send(Leg leg, std::int64_t first, int samples) {
    bench.deliver(captured(first + samples), leg, stream, packet(first, samples));
  }

  /// A packet of 1 ms for each of `milliseconds`, by a clock that is `ppm` fast.
  void send_free_running(int milliseconds, double ppm) {
    for (int n = 0; n < milliseconds; ++n) {
      bench.deliver(kNoon + from_seconds(n / 1000.0 / (1 + ppm / 1e6)), Leg::red, stream, packet(48 * n, 48));
    }
    bench.run_until(kNoon + from_seconds(milliseconds / 1000.0 / (1 + ppm / 1e6)));
  }

  /// By stamp, counted from kFirst.
  std::map<std::int64_t, std::int64_t> heard() const {
    std::map<std::int64_t, std::int64_t> samples;
    for (const auto& block : bench.handed) {
      for (std::size_t i = 0; i < block.content.size() / 3; ++i) {
        const auto value = load_be<std::uint32_t, 3>(&block.content[3 * i]);
        EXPECT_TRUE(samples.emplace(block.stamp - kFirst + i, value).second);
      }
    }
    return samples;
  }

  /// Places where the sound is not the next sample. Each must be where a gap was reported.
  int breaks() const {
    int count = 0;
    const auto samples = heard();
    for (auto last = samples.begin(), next = std::next(last); next != samples.end(); last = next++) {
      if (next->second == last->second + 1 && next->first == last->first + 1) continue;
      ++count;
      EXPECT_EQ(std::ranges::count(bench.gaps, (kFirst.n + last->first + 1) / 48, &Gap::first), 1);
    }
    return count;
  }

  ReceiverBench bench;
  Stream stream;
};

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
  for (int n = 10; n < 30; ++n) send_numbered(n, 48);
  bench.run_until(captured(48 * 31));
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

/// A sender on show time, which plays for a second, is away for half of one, and returns with another offset and SSRC.
class ForeignRestart : public Foreign {
 protected:
  static constexpr std::uint32_t kNewOffset = 0x1234'5678;

  ForeignRestart() { play({96, 24, kOffset}); }

  void send_span(int from_ms, int to_ms, std::uint32_t offset, Duration extra = {}) {
    for (int n = from_ms; n < to_ms; ++n) {
      std::vector<std::uint8_t> bytes = packet(48 * n, 48, offset);
      store_be(&bytes[8], offset);
      bench.deliver(captured(48 * n + 48) + extra + Duration{random_.next() % 300'000}, Leg::red, stream, bytes);
    }
    bench.run_until(captured(48 * to_ms) + 1ms);
  }

  void announce(std::uint32_t offset) {
    Stream restarted = stream;
    restarted.dialect->clock_offset = offset;
    const std::string sdp = wire::write_sdp(describe_foreign("desk", restarted));
    ASSERT_TRUE(wire::parse_sdp(sdp)) << wire::parse_sdp(sdp).error().message << sdp;
    bench.receiver.on_announcement(wire::write_sap({.sdp = sdp}));
  }

  /// How many samples late it plays at the end of its millisecond `ms`. Nothing if it is silent.
  std::optional<std::int64_t> lateness_at(int ms) const {
    const auto samples = heard();
    return samples.contains(48 * ms) ? std::optional(48 * ms - samples.at(48 * ms)) : std::nullopt;
  }

 private:
  Random random_{1};
};

TEST_F(ForeignRestart, IsFollowedOnTheSameSampleWithNoAnnouncement) {
  send_span(0, 1000, kOffset);
  send_span(1500, 2000, kNewOffset);
  EXPECT_EQ(lateness_at(1710), 0);
  EXPECT_EQ(breaks(), 1);
}

TEST_F(ForeignRestart, IsFollowedAtOnceByItsAnnouncementEvenIfTheOldOffsetWasNeverHeard) {
  send_span(0, 500, kNewOffset);
  EXPECT_TRUE(heard().empty());
  announce(kNewOffset);
  send_span(502, 600, kNewOffset);
  EXPECT_EQ(lateness_at(510), 0);
}

TEST_F(ForeignRestart, IsFollowedByItsAnnouncementToAnOffsetUnderASecondAway) {
  send_span(0, 1000, kOffset);
  int ms = 1000;
  for (const std::uint32_t offset : {kOffset + 24'000, kOffset - 12'000, kOffset}) {
    announce(offset);
    send_span(ms + 100, ms + 1500, offset);
    ms += 1500;
    EXPECT_EQ(lateness_at(ms - 500), 0) << ms;
  }
}

TEST_F(ForeignRestart, GoesBackToTheOffsetOfItsRouteWithNoAnnouncement) {
  send_span(0, 500, kOffset);
  announce(kOffset + 24'000);
  send_span(600, 1500, kOffset + 24'000);
  EXPECT_EQ(lateness_at(1400), 0);
  send_span(1600, 2500, kOffset);
  EXPECT_EQ(lateness_at(2400), 0);
}

TEST_F(ForeignRestart, AnAnnouncementDoesNotMoveASenderThatIsAlwaysEarly) {
  send_span(100, 500, kOffset, -50ms);
  announce(kOffset + 2400);
  send_span(560, 1500, kOffset, -50ms);
  EXPECT_EQ(lateness_at(1400), 0);
}

// An open bug: tests/bugs/early-offset-is-not-followed.
TEST_F(ForeignRestart, DISABLED_IsFollowedByALateAnnouncementThoughItsNewOffsetOnlyMakesItEarly) {
  send_span(0, 500, kOffset);
  send_span(600, 1500, kOffset + 480);
  announce(kOffset + 480);
  send_span(1502, 2000, kOffset + 480);
  EXPECT_EQ(lateness_at(1900), 0);
}

TEST_F(ForeignRestart, AForgedAnnouncementThatFitsALongDelayLastsNoLongerThanTheDelay) {
  send_span(0, 500, kOffset);
  announce(kOffset - 480);
  send_span(500, 1000, kOffset, 10ms);
  send_span(1012, 1500, kOffset);
  EXPECT_EQ(lateness_at(1400), 0);
}

// An open bug: tests/bugs/near-offset-needs-an-announcement.
TEST_F(ForeignRestart, DISABLED_IsFollowedToAnOffsetUnderASecondAwayWithNoAnnouncement) {
  send_span(0, 1000, kOffset);
  send_span(1500, 3000, kOffset - 24'000);
  EXPECT_EQ(lateness_at(2900), 0);
}

// An open bug: tests/bugs/early-offset-is-not-followed.
TEST_F(ForeignRestart, DISABLED_IsFollowedToANearOffsetThoughTheOldWasNeverHeard) {
  send_span(0, 500, kOffset + 7200);
  announce(kOffset + 7200);
  send_span(502, 2000, kOffset + 7200);
  EXPECT_EQ(lateness_at(1900), 0);
}

TEST_F(ForeignRestart, AReceiverThatComesLatePlaysInStepWithOneThatHeardEveryOffset) {
  const auto hear = [](ForeignClock& clock, int from_ms, std::uint32_t offset) {
    clock.hear_announced(offset);
    wire::RtpHeader header;
    header.ssrc = offset;
    ShowTime arrival;
    for (int n = from_ms; n < from_ms + 1000; ++n) {
      header.timestamp = static_cast<std::uint32_t>(sample_at(kNoon).n + 48 * n) + offset;
      arrival = kNoon + n * 1ms + 1200us;
      clock.hear(header, arrival);
    }
    return clock.stamp(header.timestamp, arrival).n;
  };
  const std::vector<int> moves_ms{0, 10, 150, 240, 300, 900, 5000, -10, -150, -240, -900, -5000};
  for (const Duration latency : {4ms, 200ms}) {
    for (const int first : moves_ms) {
      for (const int second : moves_ms) {
        ForeignClock early(stream, latency);
        ForeignClock late(stream, latency);
        hear(early, 0, kOffset);
        hear(early, 1000, kOffset + 48 * first);
        EXPECT_EQ(hear(early, 2000, kOffset + 48 * second), hear(late, 2000, kOffset + 48 * second))
            << first << " ms, then " << second << " ms, at " << latency.count();
      }
    }
  }
}

TEST_F(ForeignRestart, AShortDelayDoesNotSendItBackToTheOffsetOfItsRoute) {
  announce(kOffset + 24'000);
  send_span(0, 1000, kOffset + 24'000);
  send_span(1000, 1100, kOffset + 24'000, 400ms);
  send_span(1502, 2000, kOffset + 24'000);
  EXPECT_EQ(lateness_at(1550), 0);
}

TEST_F(ForeignRestart, ADelayThatFitsAnAnnouncementForUnder200MsMovesNothing) {
  send_span(0, 500, kOffset);
  announce(kOffset - 480);
  send_span(500, 650, kOffset, 10ms);
  send_span(662, 1000, kOffset);
  EXPECT_EQ(lateness_at(640), std::nullopt);
  EXPECT_EQ(lateness_at(670), 0);
}

TEST_F(ForeignRestart, AChangeOfLatencyLosesNoSampleThoughOurPacketsStraddleTheirs) {
  send_span(0, 500, kOffset);
  bench.receiver.set_latency(8ms, {}, 2);
  send_span(500, 1000, kOffset);
  EXPECT_GE(heard().size(), 998 * 48);
  EXPECT_EQ(breaks(), 0);
}

TEST_F(ForeignRestart, AnAnnouncementCorrectsAnEstimate) {
  send_span(0, 1000, kOffset);
  send_span(1500, 2000, kNewOffset, 500us);
  EXPECT_EQ(lateness_at(1900), 24);
  announce(kNewOffset);
  send_span(2001, 2100, kNewOffset, 500us);
  EXPECT_EQ(lateness_at(2050), 0);
}

TEST_F(ForeignRestart, AForgedAnnouncementOrStrayPacketsMoveNothingThatPlays) {
  send_span(0, 500, kOffset);
  announce(kOffset - 10);
  for (int n = 500; n < 1000; ++n) bench.deliver(captured(48 * n + 96), Leg::blue, stream, packet(48 * n, 48, 5));
  send_span(500, 1000, kOffset);
  EXPECT_EQ(lateness_at(990), 0);
  EXPECT_EQ(breaks(), 0);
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
  EXPECT_GE(heard().size(), 29'950 * 48);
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
  EXPECT_EQ(heard().size(), 800 * 48);
}

/// Senders whose packets are numbered, as RFC 3550 says, and last for 1 ms.
class ForeignSenders : public Foreign {
 protected:
  /// A packet of `samples` in the route's format has that many bytes, whatever the sender means by them.
  void send_from(std::uint32_t ssrc, Leg leg, int n, ShowTime at, int samples = 48) {
    std::vector<std::uint8_t> bytes = packet(48 * n, samples);
    store_be(&bytes[2], static_cast<std::uint16_t>(n));
    store_be(&bytes[8], ssrc);
    if (ssrc == kWrong) std::fill(bytes.begin() + wire::kRtpHeaderSize, bytes.end(), 0xff);
    bench.deliver(at, leg, stream, bytes);
  }

  void expect_no_sample_wrong_or_repeated() const {
    std::int64_t last = -1;
    for (const auto& [stamp, value] : heard()) {
      ASSERT_LT(value, 0xff'ff00);
      ASSERT_LT(std::exchange(last, value), value);
    }
  }

  static constexpr std::uint32_t kWrong = 8;
};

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

TEST_F(ForeignSenders, OneThatCatchesUpAfterAStallIsNotTakenForAnotherRate) {
  play({96, 24});
  const auto at = [](int n) { return kNoon + n * 1ms + (n < 1000 ? 0us : std::max(0us, 150ms - (n - 1000) * 50us)); };
  for (int n = 0; n < 6000; ++n) send_from(7, Leg::red, n, at(n));
  bench.run_until(at(6000));
  EXPECT_EQ(std::ranges::count(bench.gaps, GapCause::wrong_stream, &Gap::cause), 0);
}

// An open bug: tests/bugs/wrong-rate-sounds-until-it-is-timed.
TEST_F(ForeignSenders, DISABLED_AnotherSampleRateIsNeverHeard) {
  play({96, 24});
  for (int n = 0; n < 1000; ++n) send_from(7, Leg::red, n, kNoon + Duration{1s} * 48 * n / 44'100);
  bench.run_until(kNoon + 1100ms);
  EXPECT_EQ(heard().size(), 0);
}

class AtAnotherRate : public ForeignSenders, public testing::WithParamInterface<std::pair<int, Duration>> {};

TEST_P(AtAnotherRate, ASenderIsSilentOnceItsPaceTellsAndStaysSo) {
  const auto [rate, known_after] = GetParam();
  play({96, 24});
  Random random(3);
  const int packets = static_cast<int>(seconds(known_after + 3s) * rate / 48);
  for (int n = 0; n < packets; ++n) {
    // In bursts of 21 packets, as ffmpeg sends them.
    const ShowTime at = kNoon + Duration{1s} * 48 * (n / 21 * 21) / rate + n % 21 * 20us + random.next() % 20 * 1us;
    send_from(7, Leg::red, n, at);
  }
  bench.run_until(kNoon + known_after);
  const std::size_t until_it_was_known = heard().size();
  bench.run_until(kNoon + known_after + 3s);
  EXPECT_EQ(heard().size(), until_it_was_known);
  EXPECT_GE(std::ranges::count(bench.gaps, GapCause::wrong_stream, &Gap::cause), 1);
}

INSTANTIATE_TEST_SUITE_P(Hertz, AtAnotherRate,
                         testing::Values(std::pair{44'100, 500ms}, std::pair{32'000, 550ms}, std::pair{96'000, 500ms},
                                         std::pair{64'000, 500ms}, std::pair{50'000, 130s}, std::pair{56'000, 3500ms},
                                         std::pair{51'300, 80s}));

// An open bug: tests/bugs/fifty-kilohertz-sounds-for-two-minutes.
INSTANTIATE_TEST_SUITE_P(DISABLED_FiftyKilohertzSoon, AtAnotherRate, testing::Values(std::pair{50'000, 2500ms}));

TEST_F(ForeignSenders, OneThatIsFirstHeardWhileItCatchesUpIsNotTakenForAnotherRate) {
  play({96, 24});
  const auto at = [](int n) { return kNoon + n * 1ms + std::max(0us, 1s - n * 50us); };
  for (int n = 0; n < 22'000; ++n) send_from(7, Leg::red, n, at(n));
  bench.run_until(at(22'000));
  EXPECT_EQ(std::ranges::count(bench.gaps, GapCause::wrong_stream, &Gap::cause), 0);
}

class CatchingUp : public ForeignSenders, public testing::WithParamInterface<double> {};

TEST_P(CatchingUp, ASenderThatIsFirstHeardAtThePaceOf50KilohertzIsNotTakenForIt) {
  play({96, 24});
  const auto at = [](int n) { return kNoon + std::max<Duration>(from_seconds(n / 1e3 / GetParam()), n * 1ms - 300ms); };
  for (int n = 0; n < 10'000; ++n) send_from(7, Leg::red, n, at(n));
  bench.run_until(at(10'000));
  EXPECT_EQ(std::ranges::count(bench.gaps, GapCause::wrong_stream, &Gap::cause), 0);
}

INSTANTIATE_TEST_SUITE_P(Pace, CatchingUp, testing::Values(1.04, 50.0 / 48, 1.045));

TEST_F(ForeignSenders, OneThatMakesUpALongStallAtThePaceOfAUsualRateIsNotTakenForIt) {
  play({96, 24});
  const auto at = [](int n) { return kNoon + n * 1ms + (n < 1500 ? 0us : std::max(0us, 2s - (n - 1500) * 250us)); };
  for (int n = 0; n < 11'000; ++n) send_from(7, Leg::red, n, at(n));
  bench.run_until(at(11'000));
  EXPECT_EQ(std::ranges::count(bench.gaps, GapCause::wrong_stream, &Gap::cause), 0);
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
  EXPECT_GE(heard().size(), 995 * 48);
}

TEST_F(ForeignSenders, ASenderThatStartsAgainFromItsFirstTimestampIsPlayed) {
  play({96, 24});
  for (int n = 0; n < 2000; ++n) send_from(7, Leg::red, n % 1000, kNoon + n * 1ms);
  bench.run_until(kNoon + 2s);
  EXPECT_GE(heard().size(), 1790 * 48);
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

  for (int group = 0, groups = 0; group < 642 * 5; group += groups) {
    groups = std::min(1 + static_cast<int>(random.next() % 290), 642 - group % 642);
    const wire::RowSegment segment{static_cast<std::uint16_t>(5 * groups), static_cast<std::uint16_t>(group / 642),
                                   static_cast<std::uint16_t>(group % 642 * 2)};
    std::vector<std::uint8_t> bytes(wire::kRtpHeaderSize + 8 + segment.bytes);
    const MutableBytes payload = wire::write_rtp({.payload_type = 96, .timestamp = timestamp}, bytes);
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
