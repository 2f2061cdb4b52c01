// What a PTP signature covers, and that there is always room for it.
#include "timing/signature.hpp"

#include <gtest/gtest.h>

#include "timing/extensions.hpp"
#include "timing/ptp_clock.hpp"

namespace corvane::timing {
namespace {

constexpr std::array<Key, 1> kKey{Key{1, 2, 3}};

void write_longest_message(ByteWriter& out) {
  PathTrace path;
  while (!path.full()) path.append(7);
  Ballot ballot{.voters = VoterSet(kMostVoters)};
  for (const std::uint16_t voter : {0, kMostVoters - 1}) ballot.voters.insert(voter);

  wire::ptp::begin(out, {.type = wire::ptp::Type::delay_req});
  write(out, path);
  write(out, Reading{});
  write(out, AnnounceData{});
  write(out, ballot);
  write(out, Echo{});
}

TEST(Signature, AMessageSignedWithSeveralKeysIsAcceptedByWhoeverHasOne) {
  const std::array<Key, kMostKeys> keys{Key{1}, Key{2}, Key{3}};
  std::array<std::uint8_t, wire::kMaxDatagramPayload> buffer;
  ByteWriter out(buffer);
  write_longest_message(out);
  const Bytes message = sign(out, keys);
  EXPECT_TRUE(wire::ptp::parse(message));
  for (const Key& key : keys) EXPECT_TRUE(is_signed(message, std::array{Key{4}, key}));
  EXPECT_FALSE(is_signed(message, std::array{Key{4}, Key{5}}));
}

TEST(Signature, CoversEveryByteOfTheLongestMessageButItsCorrection) {
  std::array<std::uint8_t, wire::kMaxDatagramPayload> buffer;
  ByteWriter out(buffer);
  write_longest_message(out);
  sign(out, kKey);

  const MutableBytes message = out.written();
  EXPECT_TRUE(wire::ptp::parse(message) && is_signed(message, kKey));
  EXPECT_FALSE(is_signed(message, std::array<Key, 1>{}));
  for (std::size_t at = 0; at < message.size(); ++at) {
    message[at] ^= 1;
    EXPECT_EQ(is_signed(message, kKey), at >= 8 && at < 16) << at;
    message[at] ^= 1;
  }
}

TEST(Signature, ASyncInTheNameOfOurNeighbourIsDroppedUnlessItIsSigned) {
  struct Nowhere final : Transmitter {
    void transmit(PortId, const wire::Datagram&, Ticket) override {}
  } nowhere;
  PtpClock device({.identity = 0x02'03'11'ff'fe'00'00'01, .ports = {{}}}, {}, ShowTime{} + 500'000h, 1, nowhere);
  device.set_keys({kKey[0]});
  device.on_carrier(0, true);
  const auto takes = [&](wire::ptp::Type type, ClockIdentity sender, bool signs) {
    std::array<std::uint8_t, wire::kMaxDatagramPayload> buffer{};
    ByteWriter out(buffer);
    wire::ptp::begin(out, {.type = type, .domain = Profile{}.domain, .source = {sender, 1}});
    if (type == wire::ptp::Type::announce) {
      write(out, Reading{});
      write(out, AnnounceData{});
    }
    return device.on_message(0, {.payload = signs ? sign(out, kKey) : wire::ptp::finish(out)}, {});
  };
  constexpr ClockIdentity kGrandmaster = 0x02'02'33'ff'fe'00'00'03;
  ASSERT_TRUE(takes(wire::ptp::Type::announce, kGrandmaster, true));
  EXPECT_TRUE(takes(wire::ptp::Type::sync, kGrandmaster, true));
  EXPECT_FALSE(takes(wire::ptp::Type::sync, kGrandmaster, false));
  EXPECT_TRUE(takes(wire::ptp::Type::sync, 0x00'1d'c1'ff'fe'00'00'05, false));
}

}  // namespace
}  // namespace corvane::timing
