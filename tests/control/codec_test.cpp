#include "control/codec.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"
#include "control/messages.hpp"
#include "control/stored.hpp"

namespace corvane::control {
namespace {

Table a_table() {
  const media::Stream stream{3, media::VideoFormat{}, {{{1}, {{2}, 5004}}, {{3}, {{4}, 5004}}}};
  const Feed feed{{1, 2}, 3, 4, -5};
  return {3, 6, {5, 77}, {feed}, {{{8}, true, 9, {{{1, 2}}, {feed}}}}, {{"encore", {feed}}}, {{"mix", stream}}, {9}};
}

Table a_playable_table() {
  Table table = a_table();
  table.for_each_list([](Feeds& feeds) { feeds = {{{1, 2}, 3, 4, 5}}; });
  table.sources[0].stream.format = media::AudioFormat{8};
  return table;
}

TEST(Codec, ATableThatNoDeviceCouldPlayIsRefused) {
  const auto survives = [](void (*spoil)(Table&)) {
    Table table = a_playable_table();
    spoil(table);
    return decode<Table>(encode(table)).has_value();
  };
  EXPECT_TRUE(survives([](Table&) {}));
  EXPECT_FALSE(survives([](Table& it) { it.sources.clear(); }));
  EXPECT_FALSE(survives([](Table& it) { it.feeds[0].first_channel = 7; }));
  EXPECT_FALSE(survives([](Table& it) { it.feeds.push_back(it.feeds[0]); }));
  EXPECT_FALSE(survives([](Table& it) { it.cues[0].change.cleared.clear(); }));
  EXPECT_FALSE(survives([](Table& it) { it.cues[0].at.n = ~0ULL >> 1; }));
  EXPECT_FALSE(survives([](Table& it) { it.sources[0].stream.format = media::AudioFormat{8, 0}; }));
}

TEST(Codec, AWordThatIsNotInTheListIsRefused) {
  const auto survives = [](Incident incident) {
    return decode<Message>(encode(Message{Status{.incidents = {incident}}})).has_value();
  };
  EXPECT_TRUE(survives({{}, CarrierChanged{Leg::blue}}));
  EXPECT_FALSE(survives({{}, CarrierChanged{Leg{2}}}));
  EXPECT_FALSE(survives({{}, timing::ClockStatus{.reason = timing::Reason{200}}}));
}

TEST(Codec, AMessageSurvivesTheTripAndNoShorterOneParses) {
  const Blob bytes = encode(Message{Directive{{1, ~0ull}, 2, 3, a_playable_table()}});
  EXPECT_EQ(encode(decode<Message>(bytes).value()), bytes);
  for (std::size_t size = 0; size < bytes.size(); ++size) EXPECT_FALSE(decode<Message>(Bytes(bytes).first(size)));
}

TEST(Codec, MangledBytesDoNoHarm) {
  Random random(1);
  for (int i = 0; i < 20'000; ++i) {
    Blob bytes = encode(Message{Handover{1, 2, a_playable_table()}});
    for (int flips = 0; flips < 3; ++flips)
      bytes[random.below(bytes.size())] = static_cast<std::uint8_t>(random.next());
    decode<Message>(bytes);
  }
}

/// Field 1000, holding the number 1.
const Blob kUnknownField{0xc0, 0x3e, 0x01};

Blob with_unknown_field(Blob bytes) {
  bytes.insert(bytes.end(), kUnknownField.begin(), kUnknownField.end());
  return bytes;
}

TEST(Codec, AFieldFromALaterBuildIsSkipped) {
  const Blob bytes = encode(Message{Directive{{1, 2}, 3, 4, a_playable_table()}});
  EXPECT_EQ(encode(decode<Message>(with_unknown_field(bytes)).value()), bytes);
}

TEST(Codec, ATableWithAFieldFromALaterBuildIsRefused) {
  EXPECT_FALSE(decode<Table>(with_unknown_field(encode(a_playable_table()))));
}

TEST(Codec, ANumberTooLargeForItsMemberIsRefused) {
  const auto reading_of_output = [](std::uint8_t high) { return Blob{0x22, 6, 0x32, 4, 0x08, 0x80, 0x80, high}; };
  EXPECT_TRUE(decode<Message>(reading_of_output(3)));
  EXPECT_FALSE(decode<Message>(reading_of_output(4)));
}

}  // namespace
}  // namespace corvane::control
