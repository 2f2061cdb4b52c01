// Whose word a device takes for the latency, and how a sender's packets carry it.
#include "media/latency.hpp"

#include <gtest/gtest.h>

#include "media/packetiser.hpp"
#include "media/receiver_bench.hpp"
#include "media/sender.hpp"

namespace corvane::media {
namespace {

constexpr std::uint64_t kFromFile = LatencyClaim::kFromFile;
constexpr std::uint64_t kNeverChanged = LatencyClaim::kNeverChanged;

TEST(LatencyTracker, OnlyAChangeThatIsLaterThanItsSettingsOverrulesThem) {
  LatencyTracker tracker(4ms);
  tracker.configure(4ms, {}, 100);
  for (const std::uint64_t version : {kFromFile, kNeverChanged, std::uint64_t{100}}) tracker.hear({9ms, version}, {});
  EXPECT_EQ(tracker.best().latency, 4ms);
  tracker.hear({9ms, 101}, {});
  EXPECT_EQ(tracker.best().latency, 9ms);
  EXPECT_EQ(tracker.own().latency, 4ms);
  tracker.configure(5ms, {102, kNoon, 9ms}, 102);
  EXPECT_EQ(tracker.best().latency, 5ms);
}

TEST(LatencyTracker, AForgedClaimLapsesOnceOnlyTheTrueSenderIsHeard) {
  LatencyTracker tracker(4ms);
  tracker.configure(4ms, {}, 100);
  tracker.hear({900ms, 1ull << 55}, {});
  tracker.hear({4ms, kNeverChanged}, LocalTime{} + 900ms);
  EXPECT_TRUE(tracker.is_overruled());
  tracker.hear({4ms, kNeverChanged}, LocalTime{} + 1100ms);
  EXPECT_FALSE(tracker.is_overruled());
}

TEST(LatencyTracker, AmongFilesItFollowsTheFirstSenderUntilOneBearsItsOwnOut) {
  LatencyTracker tracker(4ms);
  for (const Duration heard : {9ms, 20ms}) tracker.hear({heard, kFromFile}, {});
  EXPECT_EQ(tracker.best().latency, 9ms);
  for (const Duration heard : {4ms, 9ms}) tracker.hear({heard, kFromFile}, {});
  EXPECT_EQ(tracker.best().latency, 4ms);
}

TEST(LatencyChange, OneThatComesLateLeavesNoGapReportedBeyondTheEndOfAWaitingRoute) {
  ReceiverBench bench;
  const std::array routes{bench.route, Route{.stream = stream_of(1), .output = 1}};
  bench.receiver.patch(routes);
  bench.run_until(kNoon + 150ms);
  bench.receiver.set_latency(200ms, {2, kNoon + 20ms, kLatency}, 2);
  bench.run_until(kNoon + 2s);
  std::map<OutputId, PacketNumber> reported_until;
  for (const Gap& gap : bench.gaps) {
    EXPECT_GE(gap.first, reported_until[gap.output]) << "reported twice";
    reported_until[gap.output] = gap.first + gap.packets;
  }
}

TEST(LatencyChange, OneThatReachesBackNoticesTheGapsOfItsNewRouteAtOnce) {
  ReceiverBench bench;
  bench.arrive_on_both(0, 10);
  bench.run_until(bench.sent(100) + 3ms);
  bench.receiver.set_latency(20ms, {2, kNoon + 20ms, kLatency}, 2);
  bench.run_until(bench.now + 1us);
  ASSERT_LT(bench.started.at(0), bench.cadence.stamp(bench.origin + 70));
  ASSERT_THAT(bench.noticed, testing::Not(testing::IsEmpty())) << "a power cut before the next sweep would lose it";
  EXPECT_GT(bench.noticed.back().first + bench.noticed.back().packets, bench.origin + 80);
}

TEST(LatencyChange, IsMadeOnceThoughShowTimeGoesBackAndComesToItsStampAgain) {
  ReceiverBench bench;
  bench.receiver.set_latency(9ms, {2, kNoon + 20ms, kLatency}, 2);
  bench.run_until(kNoon + 100ms);
  bench.renumbering = -3s;
  for (Duration since = 100ms; since < 4s; since += 100ms) {
    bench.run_until(kNoon + since);
    ASSERT_EQ(bench.receiver.latency(), 9ms);
  }
}

TEST(LatencyChange, AfterALongFreezeIsNotDatedBackToItsStamp) {
  ReceiverBench bench;
  bench.receiver.set_latency(1ms + kLatency / 2, {2, kNoon + 20ms, kLatency}, 2);
  bench.turn(kNoon + 10s);
  bench.run_until(kNoon + 11s);
  PacketNumber reported_until = bench.origin;
  for (const Gap& gap : bench.gaps) {
    if (gap.first == reported_until) reported_until += gap.packets;
  }
  EXPECT_GT(reported_until - bench.origin, 9'000);
}

TEST(LatencyChange, TheLastPacketsBeforeItAreInTimeByTheOldLatency) {
  for (const Duration latency : {1500us + 0ns, 50ms + 0ns}) {
    ReceiverBench bench;
    bench.receiver.set_latency(latency, {2, kNoon + 20ms, kLatency}, 2);
    bench.arrive(19, Leg::red, bench.sent(19) + 1ms);
    bench.run_until(kNoon + 18ms);
    bench.run_until(kNoon + 100ms);
    EXPECT_THAT(bench.played(), testing::ElementsAre(19));
  }
}

TEST(SenderInfo, TheUsualPacketHasNoExtensionAndStillTellsTheLatency) {
  const SenderInfo info = sender_info(sequence_offset_for(4ms), false, {4ms, kNeverChanged}, true);
  EXPECT_TRUE(info.elements.empty());
  EXPECT_EQ(latency_in({}, info.sequence_offset, true).value().latency, 4ms);
}

TEST(SenderInfo, EveryElementAtOnceFitsBesideTheLargestPicturePacket) {
  const Packetiser packetiser(stream_of(0, VideoFormat{.width = 186, .height = 6}));
  const SenderInfo info = sender_info(192, false, {2s, 1'800'000'000'000'000, kNoon, 4ms}, true);
  std::array<std::uint8_t, wire::kMaxDatagramPayload> buffer{};
  const auto opened = packetiser.open(packetiser.begin(1'000'000, buffer, {-5ms, 20ms}, info).packet).value();
  EXPECT_EQ(opened.renumbering.total, -5ms);
  const LatencyClaim claim = latency_in(opened.extension, 192, true).value();
  EXPECT_EQ(claim.before, 4ms);
  EXPECT_EQ(std::tuple(claim.latency, claim.version, claim.from), std::tuple(2s, 1'800'000'000'000'000u, kNoon));
}

TEST(WhatASenderSays, FitsBesideTheLargestPayloadAndItsTags) {
  for (const Format& format : {Format{AudioFormat{10, 48}}, Format{AudioFormat{2}}, Format{VideoFormat{560, 4}}}) {
    const Stream stream = stream_of(7, format);
    Sender sender(stream, 4ms);
    sender.set_latency(6ms, {6ms, 1'800'000'000'000'000, kNoon, 4ms}, true);
    sender.set_tags({.by_generation = {{{1, 2}}}, .generations = 1});
    for (const Renumbering& renumbering : {Renumbering{}, Renumbering{1s}, Renumbering{1s, 5ms}}) {
      std::vector<std::uint8_t> room(2 * wire::kMaxDatagramPayload);
      const Bytes packet =
          sender.packetiser()
              .begin(1000, MutableBytes(room).first(wire::kMaxDatagramPayload), renumbering, sender.info())
              .packet;
      EXPECT_LE(packet.size(), wire::kMaxDatagramPayload);
      const auto opened = sender.packetiser().open(packet);
      ASSERT_TRUE(opened);
      EXPECT_EQ(opened->renumbering.total, renumbering.total);
      EXPECT_TRUE(renumbering.total != 0ns || source_tag_in(packet, Leg::blue) == 2u);
    }
  }
}

TEST(WhatASenderSays, HasTheTagsOfEveryGenerationOfKeysInEveryPacketThatHasRoom) {
  Sender sender(stream_of(7, AudioFormat{8}), 4ms);
  sender.set_tags({.by_generation = {{{1, 2}, {3, 4}, {5, 6}}}, .generations = 3});
  std::array<std::uint8_t, wire::kMaxDatagramPayload> buffer{};
  const Bytes packet = sender.packetiser().begin(1000, buffer, {}, sender.info()).packet;
  std::vector<std::uint32_t> tags;
  for (const std::size_t pair : {0, 1, 2}) tags.push_back(source_tag_in(packet, Leg::blue, pair).value());
  EXPECT_THAT(tags, testing::UnorderedElementsAre(2, 4, 6));
}

TEST(WhatASenderSays, IsNotPlayedIfItsStreamHasTheSameUidAndAnotherBirth) {
  ReceiverBench bench;
  Stream stream = bench.route.stream;
  stream.ssrc_salt = 0x1000;
  const Sender sender(stream, kLatency);
  std::array<std::uint8_t, wire::kMaxDatagramPayload> buffer{};
  for (std::int64_t n = 0; n < 20; ++n) {
    const Bytes next = sender.packetiser().begin(bench.origin + n, buffer, {}, sender.info()).packet;
    bench.deliver(bench.sent(n) + kTransit, Leg::red, stream, {next.begin(), next.end()});
  }
  bench.run_until(bench.sent(30));
  EXPECT_THAT(bench.played(), testing::IsEmpty());
}

TEST(WhatASenderSays, HasEachLegsTagIfItsReceiversAskForIt) {
  for (const Format& format : {Format{AudioFormat{19, 24}}, Format{AudioFormat{2}}, Format{VideoFormat{550, 6}}}) {
    for (const bool has_only_a_file : {false, true}) {
      const Stream stream = stream_of(7, format);
      Sender sender(stream, 4ms);
      sender.reconfigure(stream, has_only_a_file);
      sender.set_latency(6ms, {6ms, 1'800'000'000'000'000, kNoon, 4ms}, true);
      sender.set_tags({.by_generation = {{{1, 2}}}, .generations = 1});
      sender.set_tag_keys({.count = kMostPacketTags});
      ASSERT_TRUE(has_room_for_source_tags(sender.packetiser()));
      for (const Renumbering& renumbering : {Renumbering{}, Renumbering{-24h * 365 * 60}, Renumbering{1s, 5ms}}) {
        PerLeg<bool> tagged;
        for (const PacketNumber number : {1000, 1001}) {
          std::array<std::uint8_t, wire::kMaxDatagramPayload> buffer{};
          const Bytes packet = sender.packetiser().begin(number, buffer, renumbering, sender.info()).packet;
          const auto opened = sender.packetiser().open(packet).value();
          EXPECT_EQ(opened.renumbering.total, renumbering.total);
          tagged.red |= source_tag_in(packet, Leg::red) == 1u;
          tagged.blue |= source_tag_in(packet, Leg::blue) == 2u;
        }
        EXPECT_TRUE(tagged.red && tagged.blue);
      }
    }
  }
}

}  // namespace
}  // namespace corvane::media
