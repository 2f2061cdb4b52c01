// Live changes to a receiver's routes, judged sample by sample at its outputs.
#include "media/receiver_bench.hpp"

namespace corvane::media {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// A stretch in which an output fired consecutive samples of one stream. Times are samples from the bench's start.
struct Take {
  StreamId stream;
  std::int64_t stamp;
  std::int64_t fire;
  std::int64_t samples;

  bool operator==(const Take&) const = default;
};

class Patch : public testing::Test {
 protected:
  Patch() { bench.arrive_on_both(0, 1000); }

  SampleTime at(std::int64_t sample) const { return bench.cadence.stamp(bench.origin) + sample; }

  void send(const Stream& stream, std::int64_t first) {
    for (std::int64_t n = first; n < 1000; ++n) {
      bench.deliver(bench.sent(n) + 2ms, Leg::blue, stream, ReceiverBench::bytes_of(stream, bench.origin + n));
    }
  }

  std::vector<Take> takes(OutputId output) {
    std::ranges::sort(bench.handed, {}, &ReceiverBench::Handed::fire);
    std::vector<Take> heard;
    for (const auto& block : bench.handed) {
      if (block.route.output != output) continue;
      EXPECT_EQ((load_be<std::int64_t, 3>(block.content.data())), block.stamp.n * 2 % (1 << 24));
      const Take piece{block.route.stream.id, block.stamp - at(0), block.fire - at(168), std::ssize(block.content) / 6};
      Take* last = heard.empty() ? nullptr : &heard.back();
      if (last && piece == Take{last->stream, last->stamp + last->samples, last->fire + last->samples, piece.samples}) {
        last->samples += piece.samples;
      } else {
        heard.push_back(piece);
      }
    }
    return heard;
  }

  ReceiverBench bench;
  const Route spare{.stream = stream_of(1)};
  const Route beside{.stream = stream_of(1), .output = 8};
};

TEST_F(Patch, ASwapChangesSourceOnOneSampleWithNoGapAndNoOverlap) {
  send(spare.stream, 0);
  bench.receiver.prepare({&spare, 1});
  bench.run_until(bench.sent(20));
  EXPECT_EQ(bench.receiver.patch({&spare, 1}, at(2011)), at(2011));
  bench.finish(100);
  EXPECT_THAT(takes(0), ElementsAre(Take{0, 0, 0, 2011}, Take{1, 2011, 2011, 4800 - 2011}));
  EXPECT_THAT(bench.gaps, IsEmpty());
}

TEST_F(Patch, AStampThatIsPastBecomesTheNextWholeMillisecond) {
  bench.run_until(bench.sent(19) + 300us);
  EXPECT_EQ(bench.receiver.patch({}, at(5)), at(21 * 48));
}

TEST_F(Patch, NeverCutsIntoWhatAnEarlySenderHasDeliveredAlready) {
  bench.arrive(60, Leg::red, bench.sent(10));
  bench.run_until(bench.sent(20));
  EXPECT_EQ(bench.receiver.patch({}, at(30 * 48)), at(61 * 48));
}

TEST_F(Patch, ALongerDelayPlaysEverySampleOnceAfterASilence) {
  Route delayed = bench.route;
  delayed.delay_samples = kMaxDelaySamples;
  bench.run_until(bench.sent(20));
  bench.receiver.patch({&delayed, 1}, at(2400));
  bench.finish(100);
  EXPECT_THAT(takes(0), ElementsAre(Take{0, 0, 0, 2400}, Take{0, 2400, 2400 + kMaxDelaySamples, 2400}));
  EXPECT_THAT(bench.gaps, IsEmpty());
}

TEST_F(Patch, AShorterDelaySkipsExactlyTheDifference) {
  Route delayed = bench.route;
  delayed.delay_samples = 10'007;
  bench.receiver.patch({&delayed, 1}, at(0));
  bench.run_until(bench.sent(20));
  bench.receiver.patch({&bench.route, 1}, at(2400));
  bench.finish(500);
  EXPECT_THAT(takes(0), ElementsAre(Take{0, 0, 10'007, 2400}, Take{0, 12'407, 12'407, 24'000 - 12'407}));
  EXPECT_THAT(bench.gaps, IsEmpty());
}

TEST_F(Patch, RoutesOfOneStreamShareAMembershipAndComeAndGoAlone) {
  const std::array both{bench.route, Route{.stream = bench.route.stream, .first_channel = 1, .output = 3}};
  bench.run_until(bench.sent(20));
  bench.receiver.patch(both, at(2400));
  bench.run_until(bench.sent(60));
  bench.receiver.patch({&bench.route, 1}, at(4800));
  bench.run_until(bench.sent(150));
  EXPECT_EQ(bench.memberships[0], 1);
  bench.finish(200);
  EXPECT_THAT(takes(0), ElementsAre(Take{0, 0, 0, 9600}));
  EXPECT_THAT(takes(3), ElementsAre(Take{0, 2400, 2400, 2400}));
}

TEST_F(Patch, ARemovalHoldsAsSoonAsBothLegsHaveBroughtItsLastPacket) {
  bench.receiver.patch({}, at(480));
  bench.run_until(bench.sent(9) + kTransit - 1ns);
  EXPECT_FALSE(bench.receiver.patched());
  EXPECT_EQ(bench.memberships[0], 1);
  bench.run_until(bench.sent(9) + kTransit);
  EXPECT_TRUE(bench.receiver.patched());
  EXPECT_EQ(bench.memberships[0], 0);
}

TEST_F(Patch, ARemovalWaitsUntilTheDeadlineForAMissingPacket) {
  bench.arrive_on_both(1001, 1002);
  bench.arrive(1000, Leg::blue, bench.deadline(1000) - 1ns);
  bench.receiver.patch({}, at(1002 * 48));
  bench.run_until(bench.deadline(1001));
  EXPECT_TRUE(bench.receiver.patched());
  EXPECT_EQ(bench.played(), range(0, 1002));
}

TEST_F(Patch, AnUnpreparedRouteOnSilentOutputsBeginsWithItsFirstPacket) {
  send(spare.stream, 100);
  bench.receiver.patch({&beside, 1}, at(0));
  bench.run_until(bench.sent(150));
  bench.finish(200);
  EXPECT_THAT(takes(8), ElementsAre(Take{1, 4800, 4800, 4800}));
  EXPECT_THAT(bench.gaps, IsEmpty());
}

TEST_F(Patch, ARouteThatBeganWithAnOvertakingPacketStillPlaysTheOlderOne) {
  send(spare.stream, 100);
  bench.deliver(bench.sent(101), Leg::red, spare.stream, ReceiverBench::bytes_of(spare.stream, bench.origin + 101));
  bench.receiver.patch({&beside, 1}, at(0));
  bench.run_until(bench.sent(150));
  bench.finish(200);
  EXPECT_THAT(takes(8), ElementsAre(Take{1, 4800, 4800, 4800}));
  EXPECT_EQ(bench.started[8], at(4800));
}

TEST_F(Patch, AWaitForAFirstPacketThatIsLongerThanAJoinTakesIsAGap) {
  send(spare.stream, 300);
  bench.receiver.patch({&beside, 1}, at(0));
  bench.finish(400);
  EXPECT_THAT(bench.missed(), ElementsAre(Missed{0, 300, GapCause::lost}));
}

TEST_F(Patch, AWaitThatIsJustLongerThanItsPatienceIsAGap) {
  bench.run_until(bench.sent(3));
  bench.receiver.patch({&beside, 1}, at(5 * 48));
  send(spare.stream, 205);
  bench.finish(400);
  EXPECT_THAT(bench.missed(), ElementsAre(Missed{5, 200, GapCause::lost}));
}

TEST_F(Patch, AnUnpreparedRouteThatTakesOverAnOutputReportsItsWait) {
  send(spare.stream, 300);
  bench.receiver.patch({&spare, 1}, at(0));
  bench.finish(400);
  EXPECT_THAT(takes(0), ElementsAre(Take{1, 14'400, 14'400, 4800}));
  EXPECT_THAT(bench.missed(), ElementsAre(Missed{0, 300, GapCause::lost}));
}

TEST_F(Patch, ARouteWhoseFirstPacketIsInMidPictureShowsTheRestAndReportsTheTop) {
  ReceiverBench screen(VideoFormat{});
  screen.receiver.patch({}, screen.cadence.stamp(screen.origin));
  screen.run_until(screen.sent(48));
  screen.receiver.patch({&screen.route, 1});
  screen.arrive_on_both(250, 288);
  screen.run_until(screen.sent(260));
  screen.finish(288);
  EXPECT_EQ(screen.played(), range(250, 288));
  EXPECT_THAT(screen.missed(), ElementsAre(Missed{240, 10}));
}

TEST_F(Patch, AStreamThatNeverComesBecomesAGap) {
  bench.receiver.patch({&spare, 1}, at(0));
  bench.run_until(bench.sent(0) + kRoutePatience + 1s);
  ASSERT_THAT(bench.missed(), testing::SizeIs(1));
  EXPECT_EQ(bench.gaps.front().first * 48, bench.started[0].n);
  EXPECT_EQ(bench.started[0], at(0));
  EXPECT_GT(bench.missed().front().packets, (kRoutePatience + 850ms) / 1ms);
}

TEST_F(Patch, ARouteThatIsFrozenWhileItWaitsReportsAllOfItsSilence) {
  bench.receiver.patch({&spare, 1}, at(0));
  bench.run_until(bench.sent(100));
  bench.turn(bench.sent(3000));
  bench.run_until(bench.sent(3300));
  EXPECT_EQ(bench.started[0], at(0));
  ASSERT_THAT(bench.missed(), testing::SizeIs(1));
  EXPECT_GT(bench.missed().front().packets, 3000);
}

TEST_F(Patch, ARouteThatIsFrozenWhileItWaitsReportsItsSilenceThoughAPacketComesFirstAtTheThaw) {
  bench.receiver.patch({&beside, 1}, at(0));
  bench.run_until(bench.sent(100));
  bench.deliver(bench.sent(3000), Leg::red, beside.stream, ReceiverBench::bytes_of(beside.stream, bench.origin + 3000));
  bench.turn(bench.sent(3000));
  bench.run_until(bench.sent(3300));
  EXPECT_EQ(bench.started[beside.output], at(0));
}

TEST_F(Patch, ARouteThatIsRemovedWhileItWaitsReportsItsSilenceAtOnce) {
  bench.receiver.patch({&beside, 1}, at(0));
  bench.run_until(bench.sent(150));
  bench.receiver.patch({}, {});
  ASSERT_THAT(bench.missed(), testing::SizeIs(1));
  EXPECT_GT(bench.missed().front().packets, 90);
}

TEST_F(Patch, ARouteThatIsRemovedWhileItWaitsNoticesWhatIsTooRecentToSettle) {
  bench.receiver.patch({&beside, 1}, at(0));
  bench.run_until(bench.sent(40));
  bench.receiver.patch({}, {});
  EXPECT_THAT(bench.gaps, testing::IsEmpty());
  ASSERT_THAT(bench.noticed, testing::SizeIs(1)) << "a power cut before the next sweep would lose it";
  EXPECT_EQ(bench.noticed.front().first, bench.origin);
  EXPECT_GT(bench.noticed.front().packets, 30);
  EXPECT_LE(bench.deadline(bench.noticed.front().packets - 1), bench.now);
}

TEST_F(Patch, ARouteThatBeginsAfterAWaitNoticesThatWaitAtOnce) {
  bench.receiver.prepare({&beside, 1});
  bench.receiver.patch({&beside, 1}, at(0));
  bench.deliver(bench.sent(44), Leg::red, beside.stream, ReceiverBench::bytes_of(beside.stream, bench.origin + 44));
  bench.run_until(bench.sent(44) + 1us);
  ASSERT_THAT(bench.noticed, testing::SizeIs(1)) << "a power cut before the next sweep would lose it";
  EXPECT_EQ(bench.noticed.front().first, bench.origin);
  EXPECT_GT(bench.noticed.front().packets, 40);
}

TEST_F(Patch, ProofOfArrivalIsForOneLegAndIgnoresStaleCopies) {
  bench.deliver(bench.sent(1050), Leg::red, spare.stream, ReceiverBench::bytes_of(spare.stream, bench.origin));
  send(spare.stream, 990);
  bench.receiver.prepare({&spare, 1});
  bench.run_until(bench.sent(1100));
  EXPECT_EQ(bench.receiver.last_arrival(spare.stream, Leg::blue), LocalTime{(bench.sent(999) + 2ms).ns});
  EXPECT_EQ(bench.receiver.last_arrival(spare.stream, Leg::red), std::nullopt);
}

TEST_F(Patch, ALegIsSteadyFromItsFirstPacketAfterAPause) {
  bench.receiver.prepare({&spare, 1});
  const auto deliver = [&](std::initializer_list<int> packets) {
    for (const int each : packets) {
      bench.deliver(bench.sent(each), Leg::red, spare.stream,
                    ReceiverBench::bytes_of(spare.stream, bench.origin + each));
      bench.run_until(bench.sent(each) + 1us);
    }
    return bench.receiver.steady_since(spare.stream, Leg::red);
  };
  EXPECT_EQ(deliver({10, 11, 14}), LocalTime{bench.sent(10).ns});
  EXPECT_EQ(deliver({19, 20}), LocalTime{bench.sent(19).ns});
  EXPECT_EQ(bench.receiver.steady_since(spare.stream, Leg::blue), std::nullopt);
}

TEST(ARouteThatWaits, ReportsWhatItRefusedBeforeItsSenderStartedAgainUnderTheRightId) {
  for (const bool has_refused : {false, true}) {
    ReceiverBench bench;
    bench.finish(0);
    const Route route{.stream = stream_of(1)};
    Stream former = route.stream;
    former.uid = 7;
    bench.receiver.prepare({&route, 1});
    bench.receiver.patch({&route, 1}, bench.cadence.stamp(bench.origin + 200));
    for (int n = 200; has_refused && n < 310; ++n)
      bench.deliver(bench.sent(n), Leg::red, former, ReceiverBench::bytes_of(former, bench.origin + n));
    std::vector<std::uint8_t> first = ReceiverBench::bytes_of(route.stream, bench.origin + 310);
    first[1] |= 0x80;  // RTP's marker
    bench.deliver(bench.sent(310), Leg::red, route.stream, first);
    bench.run_until(bench.sent(310));
    bench.finish(311);
    EXPECT_EQ(bench.started[0], bench.cadence.stamp(bench.origin + (has_refused ? 200 : 310)));
    EXPECT_EQ(std::ranges::count(bench.missed(), Missed{200, 110, GapCause::wrong_stream}), has_refused);
  }
}

TEST(Patching, AReceiverThatShutsDownReportsNoGapForThePacketThatIsOnItsWay) {
  ReceiverBench bench;
  bench.arrive_on_both(0, 10);
  bench.run_until(bench.sent(9) + 500us);
  bench.receiver.leave_all();
  EXPECT_EQ(bench.played(), range(0, 10));
  EXPECT_THAT(bench.missed(), testing::IsEmpty());
}

TEST(Patching, AReceiverThatShutsDownHandsOverAnOutputOnlyOnceBothItsSourcesHavePlayedOut) {
  ReceiverBench bench;
  bench.route.backup = {{stream_of(1)}};
  bench.receiver.patch({&bench.route, 1}, bench.cadence.stamp(bench.origin));
  bench.arrive_on_both(0, 10);
  bench.run_until(bench.sent(9) + 500us);
  bench.receiver.leave_all();
  ASSERT_EQ(bench.played(), range(0, 10));
  EXPECT_EQ(bench.receiver.silent_from().at(0).n, bench.handed.back().fire.n + samples_in(1ms));
}

TEST(Patching, AReceiverThatShutsDownEndsARouteOnlyAfterWhatItsBackupHasHandedOver) {
  ReceiverBench bench;
  bench.route.backup = {{stream_of(1)}};
  bench.receiver.patch({&bench.route, 1}, bench.cadence.stamp(bench.origin));
  bench.arrive_on_both(0, 5);
  const Stream& backup = bench.route.backup->stream;
  for (int n = 0; n < 15; ++n)
    bench.deliver(bench.sent(n), Leg::red, backup, ReceiverBench::bytes_of(backup, bench.origin + n));
  bench.run_until(bench.sent(14) + 500us);
  bench.receiver.leave_all();
  ASSERT_EQ(bench.handed.back().packet, bench.origin + 14);
  EXPECT_EQ(bench.stopped.at(0), bench.cadence.stamp(bench.origin + 15));
}

TEST(Patching, APacketFromASenderThatIsFarAheadDoesNotPutOffThePatch) {
  ReceiverBench bench;
  const std::vector<Route> routes{bench.route, {.stream = stream_of(1), .output = 8}};
  bench.receiver.prepare(routes);
  bench.deliver(bench.sent(0), Leg::red, routes[1].stream, bench.bytes_of(routes[1].stream, bench.origin + 200));
  bench.run_until(bench.sent(1));
  EXPECT_LE(bench.receiver.patch(routes, {}), bench.cadence.stamp(bench.origin + 3));
}

TEST(Patching, AJoinedRouteStillReportsItsWaitAfterAChangeOfLatency) {
  ReceiverBench bench;
  const Route route{.stream = stream_of(1), .output = 8};
  const SampleTime from = bench.cadence.stamp(bench.origin + 10);
  bench.receiver.prepare({&route, 1});
  bench.receiver.patch({&route, 1}, from);
  bench.receiver.prepare({});
  bench.receiver.set_latency(40ms, {}, 1);
  bench.deliver(bench.sent(150), Leg::red, route.stream, bench.bytes_of(route.stream, bench.origin + 150));
  bench.run_until(bench.sent(160));
  EXPECT_EQ(bench.started.at(8), from);
}

}  // namespace
}  // namespace corvane::media
