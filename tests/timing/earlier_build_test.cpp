// A rolling upgrade from build 1477d47, whose claims, ballots and declarations have the first layout.
#include <gtest/gtest.h>

#include <deque>

#include "timing/ptp_clock.hpp"

namespace corvane::timing {
namespace {

namespace ptp = wire::ptp;
using Payload = std::vector<std::uint8_t>;

/// Recorded from that build: a device's Delay_Req, with its pledge, to a device that leads for want of a grandmaster.
constexpr std::string_view kRecorded =
    "0102018400000000000000000000000000000000020390fffe9fc10d00010022017f0000000000000000000000080010020368fffe04ddf1"
    "020390fffe9fc10d0003001e024356000001845a1fff0739dc03000000018ec0c0d4000000007fffffff000300b40243560000021e86363b"
    "b567b82f0200000018f819833becc89f000000000000000000007b7c122e9cbfe4e6fff8feffffff020368fffe04ddf10000000190e0081a"
    "00010021000000018744ecb118f819842e6293cb3e9828f64212dedc000000018ead5fbb00000000c8f4b19a401400000000000040140000"
    "000000000000000000000000417275b82576ec604196e00d6c3129494604f4350000000000000000d069efd6000000018744ecb100000000"
    "00000003001a0243560000041e86363bb567b82f0000000190e0081a000001020003002e024356000003233923642c2aa2f3000000018746"
    "45ec0000000189790b8200000001897169d500000001873ef26e00030016024356800001b85677b07c8a4e848895acce1b0e9913";

constexpr std::size_t kClaimSize = 180;
constexpr std::uint8_t kReading = 1, kClaim = 2, kBallot = 4;

Payload recorded() {
  Payload bytes;
  for (std::size_t at = 0; at < kRecorded.size(); at += 2)
    bytes.push_back(static_cast<std::uint8_t>(std::stoi(std::string(kRecorded.substr(at, 2)), nullptr, 16)));
  return bytes;
}

/// Empty if there is none.
Payload value_of(Bytes tlvs, std::uint8_t subtype) {
  while (const auto tlv = ptp::next_tlv(tlvs)) {
    if (tlv->type == ptp::TlvType::organization_extension && tlv->value[3] == 0 && tlv->value[5] == subtype)
      return {tlv->value.begin(), tlv->value.end()};
  }
  return {};
}

TEST(AnEarlierBuild, IsUnderstood) {
  const Payload bytes = recorded();
  Extensions said;
  ASSERT_TRUE(parse_extensions(ptp::parse(bytes).value().tlvs, said));
  const AnnounceData& claim = said.claim.value();
  EXPECT_EQ(claim.reign.id, 0x1e86363bb567b82f);
  EXPECT_EQ(claim.reign.office, LeaderKind::acting);
  EXPECT_FALSE(claim.reign.backed);
  EXPECT_EQ(claim.reign.voter_list, 0x7b7c122e);
  EXPECT_EQ(claim.reign.leader.identity, 0x020368fffe04ddf1);
  EXPECT_EQ(claim.estimate.timeline.reading.ns, 0x18f819842e6293cb);
  EXPECT_EQ(claim.estimate.uncertainty.doubt, 5);
  EXPECT_NEAR(claim.estimate.uncertainty.offset_variance, 19'356'546, 2);
  EXPECT_EQ(claim.estimate.uncertainty.linked_at.ns, 0x18744ecb1);
  EXPECT_EQ(said.ballot.value().first, 1);
  EXPECT_EQ(said.ballot->bits[0], 2);
}

TEST(AnEarlierBuild, IsWrittenToInItsOwnLayoutAndLaterBuildsLoseNothing) {
  const Payload bytes = recorded();
  const Bytes theirs = ptp::parse(bytes).value().tlvs;
  Extensions said;
  ASSERT_TRUE(parse_extensions(theirs, said));
  said.reading->venue = 77;
  said.claim->reign.failing = true;
  said.claim->reign.predecessor = 9;
  Ballot ballot{.reign = said.ballot->reign, .pulse = said.ballot->pulse, .voters = VoterSet(16)};
  ballot.voters.insert(9);
  std::array<std::uint8_t, 400> room{};
  ByteWriter out(room);
  write_in_first_layout(out, *said.reading, *said.claim, {.serial = 5, .on = VoterSet(3)}, LocalTime{} + 300ms);
  write(out, ballot, Layout::first);

  EXPECT_EQ(value_of(out.written(), kReading), value_of(theirs, kReading));
  EXPECT_EQ(value_of(out.written(), kBallot), value_of(theirs, kBallot));
  Payload ours = value_of(out.written(), kClaim);
  Payload expected = value_of(theirs, kClaim);
  for (Payload* claim : {&ours, &expected}) {
    claim->resize(kClaimSize - 1);  // the last byte is padding
    // The two variances come back with a float's precision.
    for (const int low_half : {138, 146}) std::fill_n(claim->begin() + low_half, 4, 0);
  }
  EXPECT_EQ(ours, expected);

  Extensions again;
  ASSERT_TRUE(parse_extensions(out.written(), again));
  EXPECT_FALSE(again.reading->knows_only_first_layout);
  EXPECT_EQ(again.reading->venue, 77);
  EXPECT_TRUE(again.claim->reign.failing);
  EXPECT_EQ(again.claim->reign.predecessor, 9);
  EXPECT_EQ(again.declaration.value().age_ms, 300);
}

/// A grandmaster and a device on one cable. One of them hears and says only what the earlier build could.
class MixedPair {
 public:
  explicit MixedPair(std::optional<int> earlier) : earlier_(earlier) {
    for (int end = 0; end < 2; ++end) {
      Settings settings{.identity = ClockIdentity(41 + end),
                        .role = end == 0 ? ClockRole::candidate : ClockRole::device,
                        .ports = {{}}};
      settings.voters = 2;
      settings.voter = end;
      ends_[end].clock.emplace(settings, now_, ShowTime{} + 500'000h + end * 1s, 1 + end, ends_[end]);
      ends_[end].clock->on_carrier(0, true);
    }
  }

  void run_for(Duration span) {
    for (const LocalTime until = now_ + span; now_ < until; now_ += 1ms) {
      for (End& end : ends_) end.clock->run(now_);
      while (!ends_[0].sent.empty() || !ends_[1].sent.empty()) carry(ends_[0].sent.empty() ? 1 : 0);
    }
  }

  void upgrade() { earlier_.reset(); }
  const PtpClock& clock(int end) const { return *ends_[end].clock; }
  Duration apart() const { return abs(clock(0).timeline()->show_time(now_) - clock(1).timeline()->show_time(now_)); }

  std::size_t last_claim_size = 0;

  /// If set, the grandmaster speaks as a switch of build f7a7247f does, 3 µs from its leader.
  enum class Upstream { sound, lengthened };
  std::optional<Upstream> upstream;

 private:
  struct End final : Transmitter {
    void transmit(PortId, const wire::Datagram& datagram, Ticket ticket) override {
      sent.emplace_back(Payload(datagram.payload.begin(), datagram.payload.end()), ticket);
    }
    std::optional<PtpClock> clock;
    std::deque<std::pair<Payload, Ticket>> sent;
  };

  void carry(int from) {
    auto [payload, ticket] = std::move(ends_[from].sent.front());
    ends_[from].sent.pop_front();
    if (ticket != 0) ends_[from].clock->on_departure(0, ticket, now_);
    if (from == earlier_) payload = as_the_earlier_build_says(payload);
    if (from == 0 && upstream) payload = as_a_switch_says(payload);
    const std::size_t size = value_of(ptp::parse(payload).value().tlvs, kClaim).size();
    if (size > 0) last_claim_size = size;
    const bool is_unreadable = size == kClaimSize + 2;
    if (1 - from == earlier_ && is_unreadable) return;
    EXPECT_TRUE(ends_[1 - from].clock->on_message(0, {.payload = payload}, now_));
  }

  Payload as_a_switch_says(const Payload& payload) const {
    const ptp::Message message = ptp::parse(payload).value();
    Extensions said;
    EXPECT_TRUE(parse_extensions(message.tlvs, said));
    if (!said.claim) return payload;
    said.claim->estimate.uncertainty.reach = 3000;
    std::array<std::uint8_t, 900> room{};
    ByteWriter out(room);
    ptp::begin(out, message);
    out.append(message.tlvs);
    write(out, *said.claim);  // the later one counts
    const std::array<std::uint8_t, 28> lengthened_link{0, 3, 0, 24, 2, 0x43, 0x56, 0, 0, 12};
    if (upstream == Upstream::lengthened) out.append(lengthened_link);
    const Bytes whole = ptp::finish(out);
    return {whole.begin(), whole.end()};
  }

  Payload as_the_earlier_build_says(const Payload& payload) const {
    const ptp::Message message = ptp::parse(payload).value();
    Extensions said;
    EXPECT_TRUE(parse_extensions(message.tlvs, said));
    if (!said.claim) return payload;
    std::array<std::uint8_t, 300> stance_room{};
    ByteWriter stance(stance_room);
    write_in_first_layout(stance, *said.reading, *said.claim, {.on = VoterSet(0)}, now_);

    std::array<std::uint8_t, 600> room{};
    ByteWriter out(room);
    ptp::begin(out, message);
    for (Bytes rest = message.tlvs; const auto tlv = ptp::next_tlv(rest);) {
      Payload value(tlv->value.begin(), tlv->value.end());
      const std::uint8_t subtype = tlv->type == ptp::TlvType::organization_extension ? value[5] : 0;
      if (subtype > 7) continue;
      if (subtype == kReading || subtype == kClaim) value = value_of(stance.written(), subtype);
      if (subtype == kClaim) value.resize(kClaimSize);
      if (subtype == kBallot && said.layout == Layout::present) value.erase(value.begin() + 23);
      ptp::write_tlv(out, tlv->type, [&] { out.append(value); });
    }
    const Bytes whole = ptp::finish(out);
    return {whole.begin(), whole.end()};
  }

  LocalTime now_;
  std::optional<int> earlier_;
  std::array<End, 2> ends_;
};

TEST(AnEarlierBuild, GetsAndGivesTimeAndVotesAtEitherEndOfACable) {
  for (const int earlier : {0, 1}) {
    MixedPair pair(earlier);
    pair.run_for(8s);
    for (const int end : {0, 1}) ASSERT_EQ(pair.clock(end).status().state, LockState::locked) << earlier << end;
    EXPECT_LT(pair.apart(), 100ns);

    pair.upgrade();
    for (int step = 0; step < 120; ++step) {
      pair.run_for(100ms);
      ASSERT_EQ(pair.clock(1).status().state, LockState::locked);
    }
    EXPECT_EQ(pair.last_claim_size, kClaimSize + 2);
  }
}

// Build f7a7247f keeps a narrow bound under a delay both ways, and tells of the delay only in a TLV of its own.
TEST(AnEarlierBuild, GivesNoLockThroughALinkThatItSaysIsLengthened) {
  MixedPair pair(std::nullopt);
  pair.upstream = MixedPair::Upstream::sound;
  pair.run_for(8s);
  ASSERT_EQ(pair.clock(1).status().state, LockState::locked);
  pair.upstream = MixedPair::Upstream::lengthened;
  pair.run_for(1s);
  EXPECT_EQ(pair.clock(1).status().state, LockState::holdover);
  pair.upstream = MixedPair::Upstream::sound;
  pair.run_for(5s);
  EXPECT_EQ(pair.clock(1).status().state, LockState::locked);
}

TEST(AnEarlierBuild, BeginsNoDeclarationAsItsOwnNeverLapse) {
  Payload tlvs = recorded();
  tlvs.erase(tlvs.begin(), tlvs.begin() + 44);
  tlvs.insert(tlvs.end(), {0, 3, 0, 14, 2, 0x43, 0x56, 0, 0, 5, 0, 0, 0, 1, 0, 0, 1, 0});
  Extensions said;
  ASSERT_TRUE(parse_extensions(tlvs, said));
  ASSERT_EQ(said.declaration.value().serial, 1);
  Settings settings;
  settings.voters = 3;
  Electorate electorate(settings, {}, Random(1));
  electorate.hear(*said.declaration, true, LocalTime{} + 1h);
  EXPECT_EQ(electorate.declaration().serial, 0);
}

TEST(AnEarlierBuild, IsSentNoMessageThatOverflows) {
  struct Wire : Transmitter {
    void transmit(PortId, const wire::Datagram& datagram, Ticket) override { size = datagram.payload.size(); }
    std::size_t size = 0;
  } wire;
  const Settings settings{.ports = {{}}};
  const AnnounceData claim;
  PathTrace path;
  while (!path.full()) path.append(1);
  Ballot ballot{.voters = VoterSet(kMostVoters)};
  for (const std::uint16_t voter : {0, kMostVoters - 1}) ballot.voters.insert(voter);
  const Declaration none{.on = VoterSet(0)};
  MessageWriter voice(settings, 1, {claim, path, ballot, none}, wire);
  voice.set_keys(std::vector<Key>(kMostKeys));
  voice.note_earlier_build(0, {});
  voice.delay_req(0, 0, {}, Echo{}, {});
  EXPECT_LE(wire.size, wire::kMaxDatagramPayload);
}

}  // namespace
}  // namespace corvane::timing
