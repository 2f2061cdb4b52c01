// In a plant with keys, only what a stream's sender has tagged is played.
#include "media/receiver_bench.hpp"
#include "media/sender.hpp"

namespace corvane::media {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Packet = std::vector<std::uint8_t>;

constexpr std::uint8_t kTrueContent = 0x55;

TagKeys generations(std::initializer_list<std::uint8_t> numbers) {
  TagKeys keys;
  for (const std::uint8_t number : numbers) keys.all[keys.count++].fill(number);
  return keys;
}

Packet made_by(const Sender& sender, PacketNumber number, const Renumbering& renumbering = {}) {
  Packet bytes(wire::kMaxDatagramPayload);
  const Packetiser::Blank blank = sender.packetiser().begin(number, bytes, renumbering, sender.info());
  std::ranges::fill(blank.content, kTrueContent);
  bytes.resize(blank.packet.size());
  sender.sign(number, bytes);
  return bytes;
}

class Tags : public testing::Test {
 protected:
  Tags() { bench.receiver.set_tag_keys(generations({1})); }

  Packet packet(std::int64_t n, const TagKeys& keys = generations({1})) const {
    Sender sender(bench.route.stream, kLatency);
    sender.set_tag_keys(keys);
    return made_by(sender, bench.origin + n);
  }

  void send(Leg leg, int first, int end, const TagKeys& keys = generations({1})) {
    for (int n = first; n < end; ++n) bench.deliver(bench.sent(n) + kTransit, leg, bench.route.stream, packet(n, keys));
  }

  /// On red, with other content, and ahead of the true copies unless it is `late`.
  void forge(int n, Packet bytes, Duration late = {}) {
    bytes.back() ^= 1;
    bench.deliver(bench.sent(n) + late, Leg::red, bench.route.stream, bytes);
  }

  void TearDown() override {
    for (const auto& block : bench.handed) ASSERT_THAT(block.content, testing::Each(kTrueContent));
  }

  ReceiverBench bench;
};

TEST_F(Tags, AForgedCopyThatComesFirstIsNotPlayedEvenAsTheRouteBegins) {
  for (const Leg leg : kLegs) send(leg, 0, 100);
  forge(0, packet(0, {}));
  forge(50, packet(50));
  forge(60, packet(60, {}));
  forge(70, packet(70, generations({9})));
  bench.finish(100);
  EXPECT_EQ(bench.played(), range(0, 100));
  EXPECT_EQ(bench.differing_copies, 4);
}

TEST_F(Tags, NoBitOfAPacketCanBeChanged) {
  send(Leg::red, 0, 50);
  for (std::size_t bit = 0; bit < 8 * packet(50).size(); ++bit) {
    Packet bytes = packet(50);
    bytes[bit / 8] ^= static_cast<std::uint8_t>(1 << bit % 8);
    bench.deliver(bench.sent(50), Leg::red, bench.route.stream, bytes);
  }
  bench.finish(100);
  EXPECT_EQ(bench.played(), range(0, 50));
}

TEST_F(Tags, NoBitOfASecondCopyCanBeChanged) {
  send(Leg::red, 0, 100), send(Leg::blue, 0, 50), send(Leg::blue, 51, 100);
  const std::size_t headers = packet(50).size() - Packetiser(bench.route.stream).open(packet(50))->content.size();
  for (std::size_t bit = 0; bit < 8 * packet(50).size(); bit += bit < 8 * headers ? 1 : 7) {
    Packet bytes = packet(50);
    bytes[bit / 8] ^= static_cast<std::uint8_t>(1 << bit % 8);
    bench.deliver(bench.sent(50) + 2 * kTransit, Leg::blue, bench.route.stream, bytes);
  }
  bench.finish(100);
  const RouteStats& stats = bench.stats.back();
  EXPECT_EQ(stats.legs.blue.lost, 1);
  EXPECT_EQ(stats.legs.blue.received, 99);
}

// Its tag would fail, were it looked at.
TEST_F(Tags, ASecondCopyWithTheSameBytesIsCountedWithoutASecondLookAtItsTag) {
  for (int n = 0; n < 5; ++n) bench.deliver(bench.sent(n) + kTransit, Leg::red, bench.route.stream, packet(n));
  bench.deliver(bench.sent(0) + kTransit, Leg::blue, bench.route.stream, packet(0));
  bench.run_until(bench.sent(4) + 2 * kTransit);
  bench.receiver.set_tag_keys(generations({2}));
  for (int n = 1; n < 6; ++n) bench.deliver(bench.sent(5), Leg::blue, bench.route.stream, packet(n));
  bench.finish(6);
  const RouteStats& stats = bench.stats.back();
  EXPECT_EQ(stats.legs.blue.received + stats.legs.blue.late, 5);
  EXPECT_EQ(bench.played(), range(0, 5));
  EXPECT_EQ(bench.differing_copies, 1);
}

TEST_F(Tags, ACopyThatIsKnownOnlyByItsDigestIsNeverPlayed) {
  send(Leg::red, 0, 5);
  bench.deliver(bench.sent(5) + 2 * kLatency, Leg::red, bench.route.stream, packet(5));
  bench.run_until(bench.sent(5) + 3 * kLatency);
  bench.receiver.set_tag_keys(generations({2}));
  const LocalTime in_time{(bench.sent(5) + kTransit).ns};
  const Packet bytes = packet(5);
  const Flow& flow = bench.route.stream.flows.blue;
  EXPECT_EQ(bench.receiver.player().on_datagram(Leg::blue, {{flow.source}, flow.group, 0, bytes}, in_time),
            Verdict::unwanted);
  bench.finish(6);
  EXPECT_EQ(bench.played(), range(0, 5));
}

TEST_F(Tags, AForgerIsNotPlayedOnceTheSenderHasGoneAndTheGapSaysWhy) {
  send(Leg::blue, 0, 100);
  for (int n = 100; n < 5000; ++n) forge(n, packet(n, {}));
  bench.finish(5000);
  EXPECT_THAT(bench.missed(), ElementsAre(Missed{100, 4900, GapCause::wrong_stream}));
}

TEST_F(Tags, ALegWithAForgerOnItStillMendsTheOther) {
  send(Leg::red, 0, 100), send(Leg::blue, 0, 50), send(Leg::blue, 55, 100);
  for (int n = 0; n < 100; ++n) forge(n, packet(n)), forge(n, packet(n), 2 * kTransit);
  bench.finish(100);
  EXPECT_THAT(bench.gaps, IsEmpty());
}

TEST_F(Tags, ATruePacketFromThreeTimestampWrapsAgoIsNotPlayed) {
  const Packet old = packet(5 - (std::int64_t{3} << 32) / 48);
  ASSERT_EQ(wire::parse_rtp(old)->header, wire::parse_rtp(packet(5))->header);
  bench.deliver(bench.sent(5), Leg::red, bench.route.stream, old);
  bench.finish(10);
  EXPECT_THAT(bench.played(), IsEmpty());
}

TEST_F(Tags, ASenderWithoutTagsIsSilentUntilItsUpgrade) {
  send(Leg::red, 0, 100, {}), send(Leg::red, 100, 200);
  bench.finish(200);
  EXPECT_EQ(bench.played(), range(100, 200));
}

TEST_F(Tags, AChangeOfKeysLosesNothing) {
  send(Leg::red, 0, 50), send(Leg::red, 50, 150, generations({1, 3, 2})), send(Leg::red, 150, 200, generations({3}));
  bench.run_until(bench.sent(100));
  bench.receiver.set_tag_keys(generations({2, 3}));
  bench.finish(200);
  EXPECT_EQ(bench.played(), range(0, 200));
}

TEST_F(Tags, AForgerIsNotPlayedWhileTheSenderHasYetToStart) {
  for (int n = 0; n < 100; ++n) forge(n, packet(n, {}));
  bench.finish(100);
  EXPECT_THAT(bench.played(), IsEmpty());
}

bool passes(const Sender& sender, const TagKeys& keys, const Packet& bytes) {
  return sender.packetiser().open(bytes).has_value() && find_good_tag(keys, bytes).has_value();
}

class LargestPackets : public testing::TestWithParam<Format> {};

TEST_P(LargestPackets, AreNotTakenWithoutATag) {
  const Sender forger(stream_of(0, GetParam()), kLatency);
  Sender sender = forger;
  sender.set_tags({{{{11, 12}, {11, 12}}}, 2});
  sender.set_tag_keys(generations({1, 2}));
  EXPECT_TRUE(passes(sender, generations({1}), made_by(sender, 1000)));
  EXPECT_TRUE(passes(sender, generations({2}), made_by(sender, 1000)));
  EXPECT_FALSE(passes(sender, generations({1}), made_by(forger, 1001)));
}

TEST_P(LargestPackets, HaveTheOldestKeysTagWhateverElseTheySay) {
  Sender sender(stream_of(0, GetParam()), kLatency);
  sender.set_latency(kLatency, {kLatency, 5}, true);
  sender.set_tags({{{{11, 12}, {11, 12}, {11, 12}}}, 3});
  sender.set_tag_keys(generations({1, 2, 3}));
  for (const std::optional<Duration> age : {std::optional<Duration>(), std::optional<Duration>(5ms)}) {
    for (const bool is_adrift : {false, true}) {
      const Packet bytes = made_by(sender, 1000, {.total = -24h * 365 * 60, .age = age, .is_adrift = is_adrift});
      EXPECT_TRUE(passes(sender, generations({1}), bytes));
      const Renumbering said = sender.packetiser().open(bytes).value().renumbering;
      EXPECT_EQ(said.total, -24h * 365 * 60);
      EXPECT_EQ(said.is_adrift, is_adrift && !said.age);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Formats, LargestPackets,
                         testing::Values(AudioFormat{10, 48}, AudioFormat{79, 6}, AudioFormat{39, 12},
                                         VideoFormat{1680, 1050}, VideoFormat{186, 6}, VideoFormat{280, 6}));

TEST(TagLayout, TagsFitBesideAllElseAndLeaveTheSourceTagsWhereTheFirstReleaseLooks) {
  for (const Format& format : std::vector<Format>{AudioFormat{1}, AudioFormat{19, 24}, VideoFormat{3840, 2160}}) {
    Sender sender(stream_of(0, format), kLatency);
    sender.set_latency(kLatency, {kLatency, 5}, true);
    sender.set_tags({{{{11, 12}, {11, 12}, {11, 12}}}, 3});
    sender.set_tag_keys(generations({1, 2, 3}));
    const Packet bytes = made_by(sender, 1000, {.total = 20ms, .age = 5ms});
    EXPECT_EQ(bytes[0] % 2, 0) << "an odd count of contributing sources meant fingerprints";
    EXPECT_EQ(source_tag_in(bytes, Leg::blue), 12);
    EXPECT_TRUE(sender.packetiser().open(bytes));
    EXPECT_TRUE(find_good_tag(generations({3}), bytes).has_value());
    EXPECT_FALSE(find_good_tag(generations({4}), bytes).has_value());
  }
}

}  // namespace
}  // namespace corvane::media
