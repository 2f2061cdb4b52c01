// The merge at its edges, through a whole receiver.
#include "media/receiver_bench.hpp"

namespace corvane::media {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Red carries the even packets and blue the odd, so that every one depends on a single copy.
void alternate(ReceiverBench& bench, std::int64_t end, Leg late) {
  for (std::int64_t n = 0; n < end; ++n) {
    const Leg leg = n % 2 == 0 ? Leg::red : Leg::blue;
    bench.arrive(n, leg, bench.sent(n) + kTransit + (leg == late ? 2ms : 0ms));
  }
}

TEST(Merge, LegsThatLoseAlternatePacketsMakeAWholeStreamWithEitherOneLate) {
  for (const Leg late : kLegs) {
    ReceiverBench bench;
    alternate(bench, 1000, late);
    bench.finish(1000);
    EXPECT_EQ(bench.played(), range(0, 1000));
    EXPECT_THAT(bench.gaps, IsEmpty());
    for (const Leg leg : kLegs) {
      EXPECT_EQ(bench.stats.back().legs[leg].received, 500);
      EXPECT_EQ(bench.stats.back().legs[leg].lost, 500);
    }
  }
}

TEST(Merge, PlaysACopyOneNanosecondBeforeItsDeadlineAndNoneFromThenOn) {
  ReceiverBench bench;
  bench.arrive(0, Leg::blue, bench.deadline(0) - 1ns);
  bench.arrive(1, Leg::blue, bench.deadline(1));
  bench.arrive(2, Leg::red, bench.deadline(2) + 1ns);
  bench.arrive_on_both(4, 100);
  bench.finish(100);
  EXPECT_EQ(bench.played().front(), 0);
  EXPECT_EQ(bench.played().size(), 97);
  EXPECT_THAT(bench.missed(), ElementsAre(Missed{1, 2, GapCause::late}, Missed{3, 1, GapCause::lost}));
}

TEST(Merge, FiresEveryBlockAtItsStampPlusTheLatency) {
  ReceiverBench bench;
  alternate(bench, 10, Leg::red);
  bench.finish(10);
  ASSERT_EQ(bench.handed.size(), 10);
  for (const auto& block : bench.handed) {
    EXPECT_EQ(block.stamp.n, block.packet * 48);
    EXPECT_EQ(block.fire - block.stamp, 168);
  }
}

TEST(Merge, PlaysDuplicatedAndReorderedCopiesOnce) {
  ReceiverBench bench;
  for (std::int64_t n = 0; n < 99; ++n) {
    const Duration shuffle = (2 - n % 3) * 1100us;
    for (const Duration again : {0us, 1us, 50us}) bench.arrive(n, Leg::red, bench.sent(n) + shuffle + again);
  }
  bench.finish(99);
  EXPECT_EQ(bench.played(), range(0, 99));
  EXPECT_EQ(bench.stats.back().legs.red.duplicates, 2 * 99);
}

TEST(Merge, AStaleCopyNeverFillsTheSlotOrSequenceNumberOfANewerPacket) {
  for (const std::int64_t age : {512, 1024, 2048, 65'536}) {
    ReceiverBench bench;
    bench.arrive_on_both(0, 10);
    bench.arrive(5, Leg::red, bench.sent(5 + age));
    bench.finish(age + 100);
    EXPECT_EQ(bench.played(), range(0, 10));
    EXPECT_THAT(bench.missed(), ElementsAre(Missed{10, age + 90, GapCause::lost}));
  }
}

TEST(Merge, ACopyTooOldForTheRingIsAStrayAndLeavesTheNewerPacketsCountsAlone) {
  ReceiverBench bench;
  bench.arrive(5 + 4096, Leg::blue, bench.sent(5 + 4096));
  bench.arrive(5, Leg::red, bench.sent(5 + 4096) + 1ms);
  bench.finish(4200);
  EXPECT_EQ(bench.stats.back().legs.red.strays, 1);
  EXPECT_EQ(bench.stats.back().legs.red.lost, 4200);
}

TEST(Merge, ACopyFromTheFarFutureDisturbsNothing) {
  ReceiverBench bench;
  bench.arrive_on_both(0, 100);
  bench.arrive(1024 + 50, Leg::blue, bench.sent(48));
  bench.finish(100);
  EXPECT_EQ(bench.played(), range(0, 100));
  EXPECT_EQ(bench.stats.back().legs.blue.strays, 1);
}

TEST(Merge, SequenceAndTimestampWrapDuringLossOnBothLegs) {
  // Here the 16-bit sequence number and the 32-bit timestamp both return to zero.
  const ShowTime wrap = time_of({(std::int64_t{3} << 32) * 6'700});
  ReceiverBench bench(AudioFormat{}, wrap - 50ms);
  ASSERT_EQ(bench.cadence.place_of(bench.origin + 50).timestamp, 0);
  ASSERT_EQ((bench.origin + 50) % 65'536, 0);
  bench.arrive_on_both(0, 45);
  bench.arrive(49, Leg::blue, bench.sent(49) + 2ms);
  bench.arrive(50, Leg::red, bench.sent(50));
  bench.arrive_on_both(55, 100);
  bench.finish(100);
  EXPECT_EQ(bench.played().size(), 92);
  EXPECT_THAT(bench.missed(), ElementsAre(Missed{45, 4}, Missed{51, 4}));
}

TEST(Merge, ResumesOnTheFirstPacketAfterAnOutageOfAnyLength) {
  // About half a sequence wrap, exactly one, and more than a timestamp wrap.
  for (const std::int64_t outage : {32'768, 65'536, 26 * 3'600'000}) {
    ReceiverBench bench;
    bench.arrive_on_both(0, 10);
    bench.arrive_on_both(10 + outage, 20 + outage);
    bench.finish(20 + outage);
    EXPECT_EQ(bench.played().size(), 20);
    EXPECT_THAT(bench.missed(), ElementsAre(Missed{10, outage}));
    EXPECT_LE(bench.longest_notice, kGapNotice);
  }
}

TEST(Merge, ASenderMayRestartWithNewSequenceNumbers) {
  ReceiverBench bench;
  bench.arrive_on_both(0, 10);
  for (std::int64_t n = 30; n < 40; ++n) {
    auto bytes = ReceiverBench::bytes_of(bench.route.stream, bench.origin + n);
    store_be(&bytes[2], static_cast<std::uint16_t>(bench.origin + n - 30));
    bench.deliver(bench.sent(n), Leg::red, bench.route.stream, bytes);
  }
  bench.finish(40);
  EXPECT_EQ(bench.played().size(), 20);
  EXPECT_THAT(bench.missed(), ElementsAre(Missed{10, 20}));
}

TEST(Merge, CopiesThatQueuedThroughAFreezeAreOverrunsUnlessThereIsStillTime) {
  ReceiverBench bench;
  bench.arrive_on_both(0, 5100);
  bench.run_until(bench.sent(9) + kTransit);
  bench.turn(bench.deadline(5000));
  bench.finish(5100);
  EXPECT_THAT(bench.missed(), ElementsAre(Missed{10, 4991, GapCause::overrun}));
  EXPECT_EQ(bench.played().size(), 10 + 99);
}

TEST(Merge, AFreezeOfAYearIsSettledInAFewSteps) {
  constexpr std::int64_t kYear = 365 * 86'400'000LL;
  ReceiverBench bench;
  bench.turn(bench.sent(kYear - 1));
  bench.arrive_on_both(kYear, kYear + 10);
  bench.finish(kYear + 10);
  EXPECT_THAT(bench.missed(), ElementsAre(Missed{0, kYear}));
  EXPECT_LT(bench.gaps.size(), 20);
}

TEST(Merge, AMutedOutputSaysWhatItDidNotPlay) {
  ReceiverBench bench;
  bench.arrive_on_both(0, 20);
  bench.run_until(bench.sent(10));
  bench.muted = true;
  bench.finish(20);
  EXPECT_THAT(bench.missed(), ElementsAre(Missed{10, 10, GapCause::muted}));
}

TEST(Merge, ReportsSkewMarginAndALegThatIsPastTheDeadline) {
  ReceiverBench bench;
  for (std::int64_t n = 0; n < 100; ++n) {
    bench.arrive(n, Leg::blue, bench.sent(n) + kTransit);
    bench.arrive(n, Leg::red, bench.sent(n) + kTransit + 200ms);
  }
  bench.finish(900);
  const RouteStats& stats = bench.stats.back();
  EXPECT_EQ(stats.skew, -200ms);
  EXPECT_EQ(stats.margin, kLatency - 1ms - kTransit);
  EXPECT_EQ(stats.legs.red.late, 100);
  EXPECT_EQ(stats.legs.red.lost, 800);
  EXPECT_EQ(stats.legs.blue.received, 100);
}

TEST(Merge, AMalformedCopyLeavesItsSlotToTheOtherLeg) {
  ReceiverBench bench;
  auto cut_short = ReceiverBench::bytes_of(bench.route.stream, bench.origin);
  cut_short.pop_back();
  bench.deliver(bench.sent(0), Leg::red, bench.route.stream, cut_short);
  bench.arrive(0, Leg::blue, bench.sent(0) + 2ms);
  bench.finish(1);
  EXPECT_THAT(bench.verdicts, testing::Contains(Receiver::Verdict::malformed));
  EXPECT_THAT(bench.played(), ElementsAre(0));
}

TEST(Merge, PlaysNothingOfAnotherStreamSenderOrFormatAndSaysWhy) {
  const Stream right = stream_of(0);
  std::vector<Stream> wrong(3, right);
  wrong[0].uid += 1;
  wrong[1].sender += 1;
  wrong[2].format = AudioFormat{4, 24};  // packets of the same size
  for (const Stream& stream : wrong) {
    ReceiverBench bench;
    const std::int64_t to_a_packet = 48 / std::get<AudioFormat>(stream.format).samples_per_packet;
    for (std::int64_t n = 0; n < 10; ++n) {
      bench.deliver(bench.sent(n), Leg::red, right, ReceiverBench::bytes_of(stream, (bench.origin + n) * to_a_packet));
    }
    bench.finish(10);
    EXPECT_THAT(bench.played(), IsEmpty());
    EXPECT_THAT(bench.missed(), ElementsAre(Missed{0, 10, GapCause::wrong_stream}));
  }
}

TEST(Merge, AStreamFromAnyAddressKeepsItsSenderUntilThatFallsSilent) {
  ReceiverBench bench;
  const Stream first = bench.route.stream;
  Stream second = first;
  second.flows.red.source.bits += 1;
  bench.route.stream.flows.red.source = {};
  bench.receiver.patch({&bench.route, 1}, bench.cadence.stamp(bench.origin));
  for (std::int64_t n = 0; n < 200; ++n) {
    const auto bytes = ReceiverBench::bytes_of(first, bench.origin + n);
    if (n < 10) bench.deliver(bench.sent(n) + kTransit, Leg::red, first, bytes);
    if (n > 0) bench.deliver(bench.sent(n), Leg::red, second, bytes);
  }
  bench.finish(200);
  EXPECT_THAT(bench.missed(), ElementsAre(Missed{10, 100, GapCause::wrong_stream}));
}

TEST(Merge, IgnoresAnotherSenderOnTheSameGroup) {
  ReceiverBench bench;
  Stream impostor = bench.route.stream;
  impostor.flows.red.source.bits += 1;
  bench.deliver(bench.sent(0), Leg::red, impostor, ReceiverBench::bytes_of(impostor, bench.origin));
  bench.finish(1);
  EXPECT_EQ(bench.verdicts.back(), Receiver::Verdict::unwanted);
  EXPECT_THAT(bench.played(), IsEmpty());
}

TEST(Merge, CountsEachDamagedPictureOnceAndNamesItsMissingPackets) {
  ReceiverBench bench(VideoFormat{});
  ASSERT_EQ(bench.cadence.packets_per_frame(), 24);
  bench.arrive_on_both(0, 25);
  bench.arrive_on_both(26, 40);
  bench.arrive_on_both(50, 120);
  bench.finish(120);
  EXPECT_THAT(bench.missed(), ElementsAre(Missed{25, 1}, Missed{40, 10}));
  EXPECT_EQ(bench.stats.back().damaged_frames, 2);
}

TEST(Merge, WhatASoundCardDidNotFireIsAGapThoughItWasHandedOver) {
  ReceiverBench bench;
  bench.arrive_on_both(0, 150);
  bench.arrive_on_both(160, 500);
  bench.run_until(bench.deadline(300));
  bench.outage = {sample_at(bench.deadline(100)), sample_at(bench.deadline(300))};
  bench.run_until(bench.sent(490));
  bench.finish(500);
  std::ranges::sort(bench.gaps, {}, &Gap::first);
  EXPECT_THAT(bench.missed(),
              ElementsAre(Missed{100, 50, GapCause::overrun}, Missed{150, 10}, Missed{160, 140, GapCause::overrun}));
  EXPECT_EQ(bench.stats.back().played, 300);
  EXPECT_EQ(bench.stats.back().gaps, 200);
}

TEST(Merge, AnOutageOfOtherOutputsIsNoGap) {
  ReceiverBench bench;
  bench.arrive_on_both(0, 500);
  bench.run_until(bench.deadline(300));
  bench.outage = {sample_at(bench.deadline(100)), sample_at(bench.deadline(300))};
  bench.first_output_of_outage = bench.route.output + bench.route.channels;
  bench.run_until(bench.sent(490));
  bench.finish(500);
  EXPECT_EQ(bench.stats.back().gaps, 0);
}

TEST(Merge, AGapIsNotCountedAgainWhenASoundCardMissesItAfterTheLongestDelay) {
  ReceiverBench bench;
  Route delayed = bench.route;
  delayed.delay_samples = kMaxDelaySamples;
  bench.receiver.patch({&delayed, 1}, bench.cadence.stamp(bench.origin));
  bench.arrive_on_both(0, 150);
  bench.arrive_on_both(160, 6500);
  bench.run_until(bench.deadline(6300));
  bench.outage = {sample_at(bench.deadline(6100)), sample_at(bench.deadline(6300))};
  bench.run_until(bench.sent(6490));
  std::ranges::sort(bench.gaps, {}, &Gap::first);
  EXPECT_THAT(bench.missed(),
              ElementsAre(Missed{100, 50, GapCause::overrun}, Missed{150, 10}, Missed{160, 140, GapCause::overrun}));
}

TEST(Merge, WhatWasMutedAsItFiredIsAGapEvenAfterItsRouteHasGone) {
  ReceiverBench bench;
  Route delayed = bench.route;
  delayed.delay_samples = samples_in(2s);
  bench.receiver.patch({&delayed, 1}, bench.cadence.stamp(bench.origin));
  bench.arrive_on_both(0, 1000);
  bench.finish(1000);
  bench.run_until(bench.deadline(2290));
  bench.receiver.player().note_muted(true, sample_at(bench.deadline(2300)));
  bench.run_until(bench.deadline(2500));
  bench.receiver.player().note_muted(false, sample_at(bench.now));
  bench.run_until(bench.deadline(3100));
  EXPECT_THAT(bench.missed(), ElementsAre(Missed{300, 200, GapCause::muted}));
}

/// Packet `n` with other content.
std::vector<std::uint8_t> forged(const ReceiverBench& bench, std::int64_t n) {
  auto bytes = ReceiverBench::bytes_of(bench.route.stream, bench.origin + n);
  bytes.back() ^= 1;
  return bytes;
}

TEST(Merge, OneCopyThatDiffersFromTheOtherLegsIsCounted) {
  ReceiverBench bench;
  bench.arrive_on_both(0, 50);
  bench.deliver(bench.sent(50), Leg::red, bench.route.stream, forged(bench, 50));
  bench.arrive(50, Leg::blue, bench.sent(50) + kTransit);
  bench.arrive_on_both(51, 100);
  bench.finish(100);
  EXPECT_EQ(bench.differing_copies, 1);
  EXPECT_THAT(bench.gaps, IsEmpty());
}

TEST(Merge, ALegThatBringsTwoDifferentCopiesIsNotPlayedWhileTheOtherLegWorks) {
  ReceiverBench bench;
  bench.arrive_on_both(0, 3000);
  for (std::int64_t n = 50; n < 1500; ++n) bench.deliver(bench.sent(n), Leg::red, bench.route.stream, forged(bench, n));
  for (std::int64_t n = 3000; n < 3100; ++n) bench.arrive(n, Leg::red, bench.sent(n));
  bench.run_until(bench.sent(3000));
  bench.finish(3100);
  const auto is_forged = [&](const auto& block) {
    return block.content.back() == forged(bench, block.packet - bench.origin).back();
  };
  EXPECT_EQ(std::ranges::count_if(bench.handed, is_forged), 1);
  EXPECT_THAT(bench.gaps, IsEmpty());
}

TEST(Merge, ASenderThatRestartsIntoPacketNumbersThatItHasUsedIsNoForger) {
  ReceiverBench bench;
  // In its first life it has been renumbered, and its count is 400 ms ahead. Only red brings that life.
  for (std::int64_t n = 0; n < 100; ++n) {
    std::vector<std::uint8_t> bytes(wire::kMaxDatagramPayload, 0xff);
    bytes.resize(Packetiser(bench.route.stream).begin(bench.origin + n + 400, bytes, {.total = -400ms}).packet.size());
    bench.deliver(bench.sent(n) + kTransit, Leg::red, bench.route.stream, bytes);
  }
  for (std::int64_t n = 400; n < 1000; ++n) {
    bench.arrive(n, Leg::red, bench.sent(n) + kTransit);
    if (n != 700) bench.arrive(n, Leg::blue, bench.sent(n) + kTransit);
  }
  bench.finish(1000);
  EXPECT_EQ(bench.differing_copies, 0);
  EXPECT_THAT(bench.played(), testing::IsSupersetOf({50, 699, 700}));
}

TEST(Merge, ACopyFromOneOrTwoTimestampWrapsAgoIsNotPlayed) {
  for (const std::int64_t wraps : {1, 2}) {
    ReceiverBench bench;
    const PacketNumber old = bench.origin + 5 - (wraps << 32) / 48;
    bench.deliver(bench.sent(5), Leg::red, bench.route.stream, ReceiverBench::bytes_of(bench.route.stream, old));
    bench.finish(10);
    EXPECT_THAT(bench.played(), IsEmpty());
  }
}

}  // namespace
}  // namespace corvane::media
