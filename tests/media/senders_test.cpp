// Which sender an output plays, where the show fixes no address and more than one box sends to a group.
#include "media/receiver_bench.hpp"
#include "wire/rtp.hpp"

namespace corvane::media {
namespace {

/// Every sample that a box sends is its `sound`, and its address ends in its `host`.
struct Box {
  std::uint8_t host = 0;
  std::uint8_t sound = 0;
  Duration transit = kTransit;
};

constexpr Box kDesk{1, 1};
constexpr Box kRival{2, 2, kTransit / 2};

class Senders : public testing::Test {
 protected:
  Senders() {
    for (const Leg leg : kLegs) stream.flows[leg].source = {};
    const Route route{.stream = stream, .output = 1};
    bench.receiver.patch({&route, 1});
  }

  void send(const Box& box, Leg leg, int first, int end, int step = 1) {
    Stream from = stream;
    from.flows[leg].source = wire::Ipv4::of(10, leg == Leg::red ? 1 : 2, 0, box.host);
    for (int n = first; n < end; n += step) {
      std::vector<std::uint8_t> bytes = ReceiverBench::bytes_of(stream, bench.origin + n);
      std::fill(bytes.begin() + wire::kRtpHeaderSize, bytes.end(), box.sound);
      bench.deliver(bench.sent(n) + box.transit, leg, from, std::move(bytes));
    }
  }
  void send(const Box& box, int first, int end) {
    for (const Leg leg : kLegs) send(box, leg, first, end);
  }

  /// How many of the packets [first, end) were played with the sound of `box`.
  std::int64_t played(const Box& box, int first, int end) {
    bench.run_until(std::max(bench.now, bench.deadline(end)));
    return std::ranges::count_if(bench.handed, [&](const ReceiverBench::Handed& block) {
      return block.packet >= bench.origin + first && block.packet < bench.origin + end && block.content[0] == box.sound;
    });
  }

  ReceiverBench bench;
  Stream stream = stream_of(9);
};

TEST_F(Senders, TheFirstPacketIsTakenWhicheverOfItsSendersKeysTheReceiverStillHas) {
  Stream from = stream;
  from.flows.red.source = wire::Ipv4::of(10, 1, 0, kDesk.host);
  std::vector<std::uint8_t> bytes(wire::kMaxDatagramPayload);
  const SenderInfo info{.tags = {.by_generation = {{{1, 2}, {3, 4}, {5, 6}}}, .generations = 3}};
  bytes.resize(Packetiser(stream).begin(bench.origin, bytes, {}, info).packet.size());
  for (const std::uint32_t tag : {1, 3, 5, 2, 7}) {
    ReceiverBench fresh;
    const Route route{.stream = stream, .output = 1};
    fresh.receiver.patch({&route, 1});
    fresh.tag = tag;
    fresh.deliver(fresh.sent(0) + kTransit, Leg::red, from, bytes);
    fresh.run_until(fresh.deadline(0));
    EXPECT_EQ(fresh.verdicts.back() == Receiver::Verdict::taken, tag != 2 && tag != 7) << tag;
  }
}

TEST_F(Senders, ARivalDoesNotGetALegWhoseCableIsPulled) {
  send(kDesk, Leg::blue, 0, 6000);
  send(kDesk, Leg::red, 0, 1000);
  send(kDesk, Leg::red, 5000, 7000);
  send(kRival, 500, 7000);
  EXPECT_EQ(played(kDesk, 0, 7000), 7000);
}

TEST_F(Senders, ARivalIsNotPlayedWhileBothCablesBlink) {
  send(kDesk, 0, 1500);
  send(kDesk, 2500, 3000);
  send(kRival, 500, 3000);
  EXPECT_EQ(played(kRival, 0, 3000), 0);
  EXPECT_EQ(played(kDesk, 0, 3000), 2000);
}

TEST_F(Senders, ARivalIsNotPlayedWhenTheReceiversOwnCablesReturn) {
  send(kDesk, 0, 1500);
  send(kRival, 500, 1500);
  send(kDesk, 5000, 5500);
  send(kRival, 5000, 5500);
  EXPECT_EQ(played(kRival, 0, 5500), 0);
}

TEST_F(Senders, ACopyTakesOverFromASenderThatStaysSilent) {
  send(kDesk, 0, 1500);
  send(kRival, 500, 5000);
  EXPECT_EQ(played(kRival, 3600, 5000), 1400);
}

TEST_F(Senders, ASpareTakesOverWithinATenthOfASecondAndKeepsTheStream) {
  send(kDesk, 0, 500);
  send(kRival, 500, 3000);
  send(kDesk, 2000, 3000);
  EXPECT_EQ(played(kRival, 605, 3000), 2395);
}

TEST_F(Senders, ASenderTakesItsStreamBackFromAGuestOnOneNetwork) {
  send(kDesk, 0, 500);
  send(kRival, Leg::red, 1000, 4000);
  send(kDesk, 3000, 4000);
  EXPECT_EQ(played(kDesk, 3001, 4000), 999);
}

TEST_F(Senders, TwoBoxesThatAreFirstOnOneLegEachAreNotMixed) {
  send(kDesk, Leg::red, 0, 1000);
  send(kRival, 1, 1000);
  send(kDesk, Leg::blue, 2, 1500);
  EXPECT_LE(played(kRival, 0, 1500), 1);
  EXPECT_GE(played(kDesk, 0, 1500), 1499);
}

TEST_F(Senders, ANewAddressOnOneLegIsTakenOnceItsPacketsAgreeWithTheOtherLegs) {
  send(kDesk, Leg::blue, 0, 1000);
  send(kDesk, Leg::red, 0, 500);
  send({3, kDesk.sound, 2ms}, Leg::red, 500, 1500);
  send(kRival, Leg::red, 100, 1500);
  EXPECT_EQ(played(kDesk, 0, 1500), 1500);
}

TEST_F(Senders, AGuestThatRepeatsTheOtherLegLosesItsLegAtTheFirstForgery) {
  send(kDesk, Leg::blue, 0, 3000);
  send(kDesk, Leg::red, 0, 500);
  send({kRival.host, kDesk.sound, 2 * kTransit}, Leg::red, 500, 2000);
  send(kRival, Leg::red, 2000, 3000);
  EXPECT_LE(played(kRival, 0, 3000), 1);
}

TEST_F(Senders, LegsThatNeverDeliverTheSamePacketAreBothPlayed) {
  send(kDesk, Leg::red, 0, 1000, 2);
  send(kDesk, Leg::blue, 1, 1000, 2);
  EXPECT_EQ(played(kDesk, 0, 1000), 1000);
}

}  // namespace
}  // namespace corvane::media
