#include "control/codec.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"
#include "control/messages.hpp"
#include "control/model.hpp"
#include "control/schema.pb.h"
#include "control/table/step.hpp"
#include "control/validate.hpp"

namespace corvane::control {
namespace {

proto::Op a_show() {
  Plant plant = test::small_plant(1);
  proto::Op op;
  set_show(op, 1, 1, plant, plant.devices[0], {});
  return op;
}

proto::Grant a_grant() {
  Table table;
  step(table, a_show());
  proto::Op op;
  op.set_request(1);
  op.mutable_save()->set_scene("encore");
  step(table, op);
  op.set_request(2);
  op.set_recall("encore");
  op.set_at(8);
  step(table, op);
  proto::Grant grant;
  *grant.mutable_mirror() = table.whole();
  return grant;
}

void expect_playable(const Table& table) {
  int end = 0;
  for (const media::Route& route : table.routes(forecast(table, {100}).outputs)) {
    ASSERT_TRUE(makes_sense(route.stream) && makes_sense(feed_of(route)));
    ASSERT_LE(route.first_channel + route.channels, channels_of(route.stream));
    ASSERT_LE(std::exchange(end, route.output + route.channels), route.output);
  }
}

TEST(Codec, NoMangledRowOrOperationGivesARouteThatNoDeviceCouldPlay) {
  Random random(1);
  const auto mangled = [&]<class T>(const T& message) {
    Blob bytes = encode(message);
    bytes[random.below(bytes.size())] = static_cast<std::uint8_t>(random.next());
    return decode<T>(bytes).value_or(message);
  };
  const proto::Grant grant = a_grant();
  const proto::Op show = a_show();
  for (int i = 0; i < 3000; ++i) {
    Table table;
    for (const proto::Row& row : grant.mirror().rows()) table.put(random.chance(0.3) ? mangled(row) : row);
    expect_playable(table);
    step(table, mangled(show));
    fire_cues(table, {100});
    expect_playable(table);
  }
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
  const Blob bytes = encode(Message{a_grant()});
  EXPECT_EQ(encode(decode<Message>(bytes).value()), bytes);
  for (std::size_t size = 0; size < bytes.size(); ++size) EXPECT_FALSE(decode<Message>(Bytes(bytes).first(size)));
}

TEST(Codec, MangledBytesDoNoHarm) {
  Random random(1);
  const Blob sound = encode(Message{a_grant()});
  for (int i = 0; i < 20'000; ++i) {
    Blob bytes = sound;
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
  const Blob bytes = encode(Message{a_grant()});
  EXPECT_EQ(encode(decode<Message>(with_unknown_field(bytes)).value()), bytes);
}

TEST(Codec, ATableWithAFieldFromALaterBuildIsRefused) {
  const proto::Grant grant = a_grant();
  for (const proto::Row& row : grant.mirror().rows())
    EXPECT_FALSE(is_valid(decode<proto::Row>(with_unknown_field(encode(row))).value()));
}

TEST(Codec, ANumberTooLargeForItsMemberIsRefused) {
  const auto reading_of_output = [](std::uint8_t high) { return Blob{0x1a, 6, 0x32, 4, 0x08, 0x80, 0x80, high}; };
  EXPECT_TRUE(decode<Message>(reading_of_output(3)));
  EXPECT_FALSE(decode<Message>(reading_of_output(4)));
}

TEST(Codec, AGapForWantOfATableIsSentWithACauseThatEveryBuildOfThisFormatKnows) {
  const Blob bytes = encode(SavedGaps{1, {{{}, media::Gap{.packets = 2, .cause = media::GapCause::no_table}}}});
  EXPECT_EQ(decode<mapped::SavedGaps>(bytes).value().gaps(0).what().gap().cause(), mapped::GAP_CAUSE_MUTED);
  EXPECT_EQ(std::get<media::Gap>(decode<SavedGaps>(bytes).value().gaps.at(0).what).cause, media::GapCause::no_table);
}

TEST(Codec, AWaitIsSentWithACauseThatEveryBuildOfThisFormatKnows) {
  Blob bytes;
  encode(SavedGaps{1, {{{}, media::Gap{.first = 5, .packets = 2, .cause = media::GapCause::waiting}}}}, bytes);
  mapped::SavedGaps sent;
  ASSERT_TRUE(sent.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())));
  EXPECT_EQ(sent.gaps(0).what().gap().cause(), mapped::GAP_CAUSE_LOST);
  EXPECT_EQ(std::get<media::Gap>(decode<SavedGaps>(bytes).value().gaps.at(0).what).cause, media::GapCause::waiting);
}

}  // namespace
}  // namespace corvane::control
