// What a PTP signature covers, and that there is always room for it.
#include "timing/signature.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <set>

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

using Payload = std::vector<std::uint8_t>;
namespace ptp = wire::ptp;

/// A grandmaster and a device with keys, on one cable that takes no time.
class KeyedPair {
 public:
  static constexpr ClockIdentity kGrandmaster = 0x02'02'33'ff'fe'00'00'03;

  KeyedPair(std::vector<Key> grandmasters, std::vector<Key> devices) {
    ends_[0].clock.emplace(Settings{.identity = kGrandmaster, .role = ClockRole::candidate, .ports = {{}}}, now,
                           ShowTime{} + 500'000h, 1, ends_[0]);
    ends_[1].clock.emplace(Settings{.identity = 0x02'03'11'ff'fe'00'00'01, .ports = {{}}}, now, ShowTime{}, 2,
                           ends_[1]);
    ends_[0].clock->set_keys(std::move(grandmasters));
    ends_[1].clock->set_keys(std::move(devices));
    for (End& end : ends_) end.clock->on_carrier(0, true);
  }

  void run_for(Duration span) {
    for (const LocalTime until = now + span; now < until; now += 1ms) {
      for (End& end : ends_) end.clock->run(now);
      while (!ends_[0].sent.empty() || !ends_[1].sent.empty()) carry(ends_[0].sent.empty() ? 1 : 0);
    }
  }

  bool forge(const ptp::Message& message, LocalTime at) {
    std::array<std::uint8_t, 64> room{};
    ByteWriter out(room);
    ptp::begin(out, message);
    return device().on_message(0, {.payload = ptp::finish(out)}, at);
  }

  PtpClock& device() { return *ends_[1].clock; }
  Duration apart() { return abs(ends_[0].clock->timeline()->show_time(now) - device().timeline()->show_time(now)); }

  LocalTime now;

  /// Sees each message of the grandmaster's before the device does, and returns false to lose it.
  std::function<bool(const Payload&)> tap = [](const Payload&) { return true; };

 private:
  struct End final : Transmitter {
    void transmit(PortId, const wire::Datagram& datagram, Ticket ticket) override {
      sent.emplace_back(Payload(datagram.payload.begin(), datagram.payload.end()), ticket);
    }
    std::optional<PtpClock> clock;
    std::deque<std::pair<Payload, Ticket>> sent;
  };

  void carry(int from) {
    const auto [payload, ticket] = std::move(ends_[from].sent.front());
    ends_[from].sent.pop_front();
    if (ticket != 0) ends_[from].clock->on_departure(0, ticket, now);
    if (from == 0 && !tap(payload)) return;
    EXPECT_TRUE(ends_[1 - from].clock->on_message(0, {.payload = payload}, now));
  }

  std::array<End, 2> ends_;
};

// linuxptp 3 takes no TLV in a Sync. linuxptp 4 reads all that follows any message as TLVs, which must fill its length.
TEST(ASignedMessage, EndsAtItsStatedLengthAndASyncHasNoTlv) {
  KeyedPair pair({Key{1}, Key{2}}, {Key{2}});
  std::set<SyncNonce> nonces;
  pair.tap = [&](const Payload& payload) {
    EXPECT_EQ(load_be<std::uint16_t>(&payload[2]), payload.size());
    const ptp::Message message = ptp::parse(payload).value();
    Bytes tlvs = message.tlvs;
    while (const auto tlv = ptp::next_tlv(tlvs)) EXPECT_EQ(tlv->value.size() % 2, 0);
    EXPECT_TRUE(tlvs.empty());
    if (message.type != ptp::Type::sync) return true;
    EXPECT_EQ(payload.size(), 44);
    EXPECT_LE(abs(message.timestamp - (ShowTime{} + 500'000h + (pair.now - LocalTime{}))), 500ms);
    EXPECT_TRUE(nonces.insert(nonce_of(message.timestamp)).second);
    return true;
  };
  pair.run_for(5s);
  EXPECT_GT(nonces.size(), 30);
  EXPECT_EQ(pair.device().status().state, LockState::locked);
}

TEST(ForgedSyncs, InTheirThousandsAroundEachTrueOneCostNoLock) {
  KeyedPair pair({kKey[0]}, {kKey[0]});
  pair.run_for(5s);
  ptp::Message forged;
  pair.tap = [&](const Payload& payload) {
    const ptp::Message message = ptp::parse(payload).value();
    if (message.type == ptp::Type::sync) forged = message;
    if (message.type != ptp::Type::sync && message.type != ptp::Type::follow_up) return true;
    for (int guess = 1; guess <= 2000; ++guess) {
      forged.timestamp += 1ns;
      pair.forge(forged, pair.now - 5us);
    }
    return true;
  };
  for (int step = 0; step < 40; ++step) {
    pair.run_for(100ms);
    ASSERT_EQ(pair.device().status().state, LockState::locked);
    ASSERT_LT(pair.apart(), 20ns);
  }
}

TEST(ForgedSyncs, InPlaceOfTheTrueOnesGiveNoTime) {
  KeyedPair pair({kKey[0]}, {kKey[0]});
  pair.tap = [&](const Payload& payload) {
    ptp::Message message = ptp::parse(payload).value();
    if (message.type != ptp::Type::sync) return true;
    message.timestamp += 1ns;
    pair.forge(message, pair.now);
    return false;
  };
  pair.run_for(5s);
  EXPECT_FALSE(pair.device().has_time());
}

TEST(AnUnsignedMessage, InTheNameOfOurNeighbourIsRefusedIfItCouldGiveATimeByItself) {
  KeyedPair pair({kKey[0]}, {kKey[0]});
  pair.run_for(2s);
  for (const ptp::Type type : {ptp::Type::sync, ptp::Type::follow_up, ptp::Type::delay_resp, ptp::Type::announce}) {
    EXPECT_FALSE(pair.forge({.type = type, .source = {KeyedPair::kGrandmaster, 1}}, pair.now));
    EXPECT_TRUE(pair.forge({.type = type, .source = {0x00'1d'c1'ff'fe'00'00'05, 1}}, pair.now));
  }
}

TEST(ASyncsNonce, DependsOnTheKeyAndIsNotRepeatedWithTheSequenceId) {
  const SyncNonce nonce = make_sync_nonce(Key{1}, 3, 7);
  EXPECT_NE(nonce, make_sync_nonce(Key{2}, 3, 7));
  EXPECT_NE(nonce, make_sync_nonce(Key{1}, 5, 7));
  EXPECT_NE(nonce, make_sync_nonce(Key{1}, 3, 7 + 65536));
  EXPECT_EQ(nonce_of(with_nonce(ShowTime{} - 1h, nonce)), nonce);
}

}  // namespace
}  // namespace corvane::timing
