// A foreign sender on show time whose offset changes, or whose time does.
#include "media/foreign_clock.hpp"

#include "base/random.hpp"
#include "media/description.hpp"
#include "media/foreign_bench.hpp"
#include "wire/sap.hpp"

namespace corvane::media {
namespace {

/// A sender on show time, which plays for a second, is away for half of one, and returns with another offset and SSRC.
class ForeignRestart : public Foreign {
 protected:
  static constexpr std::uint32_t kNewOffset = 0x1234'5678;

  ForeignRestart() { play({96, 24, kOffset}); }

  void send_span(int from_ms, int to_ms, std::uint32_t offset, Duration extra = {}) {
    for (int n = from_ms; n < to_ms; ++n) {
      std::vector<std::uint8_t> bytes = packet(48 * n, 48, offset);
      store_be(&bytes[8], kept_ssrc.value_or(offset));
      bench.deliver(captured(48 * n + 48) + extra + Duration{random_.next() % 300'000}, Leg::red, stream, bytes);
    }
    bench.run_until(captured(48 * to_ms) + 1ms);
  }

  void announce_itself(std::uint32_t offset) { announce(offset, stream.flows.red.source); }

  void announce(std::uint32_t offset, wire::Ipv4 from = wire::Ipv4::of(10, 1, 6, 6)) {
    Stream restarted = stream;
    restarted.dialect->clock_offset = offset;
    const std::string sdp = wire::write_sdp(describe_foreign("desk", restarted));
    ASSERT_TRUE(wire::parse_sdp(sdp)) << wire::parse_sdp(sdp).error().message << sdp;
    bench.receiver.on_announcement({{from}, wire::kSapGroup, 0, wire::write_sap({.sdp = sdp})});
  }

  /// How many samples late it plays at the end of its millisecond `ms`. Nothing if it is silent.
  std::optional<std::int64_t> lateness_at(int ms) const {
    const auto samples = heard();
    return samples.contains(48 * ms) ? std::optional(48 * ms - samples.at(48 * ms)) : std::nullopt;
  }

  std::optional<std::uint32_t> kept_ssrc;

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
  announce_itself(kOffset);
  announce(kOffset + 2400);
  send_span(560, 1500, kOffset, -50ms);
  EXPECT_EQ(lateness_at(1400), 0);
}

TEST_F(ForeignRestart, IsFollowedByALateAnnouncementThoughItsNewOffsetOnlyMakesItEarly) {
  send_span(0, 500, kOffset);
  send_span(600, 1500, kOffset + 480);
  announce_itself(kOffset + 480);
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

TEST_F(ForeignRestart, IsFollowedToAnOffsetUnderASecondAwayWithNoAnnouncement) {
  send_span(0, 1000, kOffset);
  send_span(1500, 3000, kOffset - 24'000);
  EXPECT_EQ(lateness_at(2900), 0);
}

TEST_F(ForeignRestart, IsFollowedToANearOffsetThoughTheOldWasNeverHeard) {
  send_span(0, 500, kOffset + 7200);
  announce_itself(kOffset + 7200);
  send_span(502, 2000, kOffset + 7200);
  EXPECT_EQ(lateness_at(1900), 0);
}

class Announced : public ForeignRestart, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(ByItsSender, Announced, testing::Bool());

TEST_P(Announced, AReceiverThatComesLatePlaysInStepWithOneThatHeardEveryOffset) {
  const auto hear = [](ForeignClock& clock, int from_ms, std::uint32_t offset) {
    clock.hear_announced(offset, GetParam());
    wire::RtpHeader header;
    header.ssrc = offset;
    ShowTime arrival;
    for (int n = from_ms; n < from_ms + 1000; ++n) {
      header.timestamp = static_cast<std::uint32_t>(sample_at(kNoon).n + 48 * n) + offset;
      arrival = kNoon + n * 1ms + 1200us;
      clock.hear(Leg::red, header, arrival);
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

TEST_F(Foreign, ASenderThatLagsAndThenDropsItsBacklogIsNotOutOfPlace) {
  play({96, 24, kOffset});
  std::uint16_t sequence = 0;
  for (int n = 0; n < 6000; ++n) {
    if (n >= 2000 && n < 2005) continue;
    std::vector<std::uint8_t> bytes = packet(48 * n, 48);
    store_be(&bytes[2], sequence++);
    bench.deliver(captured(48 * n + 48) + (n >= 1000 && n < 2000 ? 2250us : 0us), Leg::red, stream, bytes);
  }
  bench.run_until(captured(48 * 6000));
  ASSERT_FALSE(bench.stats.empty());
  EXPECT_EQ(std::ranges::count(bench.stats, true, &RouteStats::out_of_place), 0);
}

// A limit: see docs/reference/limits.md.
TEST_F(ForeignRestart, AMoveThatLooksLikeAnotherDelayPlaysThatMuchOutOfStepUntilItIsAnnounced) {
  send_span(0, 1000, kOffset);
  send_span(1100, 4000, kOffset - 48);
  EXPECT_EQ(lateness_at(3900), -48);
  EXPECT_FALSE(bench.stats.back().out_of_place);
  announce_itself(kOffset - 48);
  send_span(4002, 6000, kOffset - 48);
  EXPECT_EQ(lateness_at(5900), 0);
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

// tests/bugs/forged-foreign-packet-plays
TEST_F(ForeignRestart, DISABLED_AForgedCopyThatComesFirstIsNotPlayed) {
  send_span(0, 500, kOffset);
  CORVANE_ASSERT(lateness_at(490) == 0);
  std::vector<std::uint8_t> forged = packet(48 * 502, 48, kOffset);
  store_be(&forged[8], kOffset);
  std::fill(forged.begin() + 12, forged.end(), 0);
  bench.deliver(captured(48 * 503) - 1us, Leg::red, stream, forged);
  send_span(501, 600, kOffset);
  EXPECT_EQ(lateness_at(502).value_or(0), 0);
}

TEST_F(ForeignRestart, AForgedAnnouncementOrStrayPacketsMoveNothingThatPlays) {
  send_span(0, 500, kOffset);
  announce(kOffset - 10);
  for (int n = 500; n < 1000; ++n) bench.deliver(captured(48 * n + 96), Leg::blue, stream, packet(48 * n, 48, 5));
  send_span(500, 1000, kOffset);
  EXPECT_EQ(lateness_at(990), 0);
  EXPECT_EQ(breaks(), 0);
}

TEST_F(ForeignRestart, IsFollowedWithNoAnnouncementWheneverItsOldOffsetCannotPlayIt) {
  send_span(0, 1000, kOffset);
  int ms = 1000;
  for (const int move_ms : {-10, 300, 400, -900, 900, 0}) {
    send_span(ms + 100, ms + 1000, kOffset + 48 * move_ms);
    ms += 1000;
    EXPECT_EQ(lateness_at(ms - 100), 0) << move_ms;
  }
  for (const auto& [stamp, value] : heard()) ASSERT_EQ(value, stamp);
}

TEST_F(ForeignRestart, IsSilentAndSaysSoUntilItAnnouncesAnOffsetThatALaterReceiverCouldNotFind) {
  send_span(0, 500, kOffset);
  send_span(600, 1500, kOffset + 4800);
  EXPECT_EQ(lateness_at(1400), std::nullopt);
  EXPECT_EQ(bench.gaps.back().cause, GapCause::wrong_stream);
  announce_itself(kOffset + 4800);
  send_span(1502, 2000, kOffset + 4800);
  EXPECT_EQ(lateness_at(1510), 0);
  for (const auto& [stamp, value] : heard()) ASSERT_EQ(value, stamp);
}

TEST_F(ForeignRestart, IsFollowedByItsAnnouncementToAnOffsetWithinTheLatency) {
  send_span(0, 500, kOffset);
  announce_itself(kOffset - 48);
  announce(kOffset);
  send_span(600, 1500, kOffset - 48);
  EXPECT_EQ(lateness_at(1400), 0);
}

TEST_F(ForeignRestart, IsNotPlayedLateByAReceiverThatMissedItsMoveAhead) {
  send_span(0, 1000, kOffset + 4800);
  EXPECT_EQ(lateness_at(900).value_or(0), 0);
}

TEST_F(ForeignRestart, IsNotPlayedLateIfItMovesAheadAndKeepsItsSsrc) {
  send_span(0, 500, kOffset);
  announce_itself(kOffset);
  kept_ssrc = kOffset;
  send_span(600, 1500, kOffset + 4800);
  EXPECT_EQ(bench.gaps.back().cause, GapCause::wrong_stream);
  announce_itself(kOffset + 4800);
  send_span(1502, 2000, kOffset + 4800);
  EXPECT_EQ(lateness_at(1900), 0);
  for (const auto& [stamp, value] : heard()) ASSERT_EQ(value, stamp);
}

class RestartAtAnotherRate : public ForeignRestart, public testing::WithParamInterface<int> {};

TEST_P(RestartAtAnotherRate, IsNeverHeardAndPlaysOnceItIsBackAt48Kilohertz) {
  send_span(0, 1000, kOffset);
  for (int n = 0; n < 3 * GetParam() / 48; ++n) {
    std::vector<std::uint8_t> bytes = packet(48 * n, 48, kNewOffset);
    store_be(&bytes[2], static_cast<std::uint16_t>(n));
    bench.deliver(captured(48 * 1500) + Duration{1s} * 48 * n / GetParam(), Leg::red, stream, bytes);
  }
  bench.run_until(captured(48 * 4500));
  EXPECT_EQ(bench.gaps.back().cause, GapCause::wrong_stream);
  send_span(5000, 6000, kNewOffset / 2);
  EXPECT_EQ(lateness_at(5900), 0);
  EXPECT_EQ(std::ranges::count_if(heard(), [](const auto& sample) { return sample.first != sample.second; }), 0);
}

INSTANTIATE_TEST_SUITE_P(Hertz, RestartAtAnotherRate, testing::Values(44'100, 50'000, 96'000));

class LeaderReboot : public ForeignRestart, public testing::WithParamInterface<int> {};

TEST_P(LeaderReboot, ASenderThatIsOnTheNewTimeBeforeItsReceiverEndsInItsPlace) {
  const std::uint32_t on_new_time = kOffset + 48 * GetParam();
  send_span(0, 1000, kOffset);
  send_span(2000, 4000, on_new_time);
  bench.renumbering = GetParam() * 1ms;
  send_span(4002, 7000, on_new_time);
  EXPECT_EQ(lateness_at(5000), 0);
  EXPECT_FALSE(bench.handed.back().unlocked);
  send_span(9000, 10'000, on_new_time);
  EXPECT_EQ(lateness_at(9010), 0) << "after a cut";
  for (const auto& [stamp, value] : heard()) ASSERT_EQ(value, stamp);
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, LeaderReboot, testing::Values(-2'500'000, -600, 600, 2'500'000));

}  // namespace
}  // namespace corvane::media
