#include "control/transport.hpp"

#include <gtest/gtest.h>

namespace corvane::control {
namespace {

struct Cables final : Outlet {
  void send(Leg, NodeId, Bytes datagram) override { sent.emplace_back(datagram.begin(), datagram.end()); }
  void commit(Transaction) override {}
  KeyStore& keys() override { return key_store; }

  KeyStore key_store{Keyring::none().for_box("box")};
  std::vector<Blob> sent;  ///< each piece on red, then on blue
};

// A removal is acknowledged only when one report has come by each network.
TEST(ControlTransport, ALongMessageArrivesOnceByEachLegThoughItsPiecesAlternate) {
  Cables cables;
  ControlTransport sender(1, cables);
  ControlTransport receiver(2, cables);
  sender.send(2, Status{.disk_trouble = std::string(2000, 'x')});

  std::vector<bool> whole;
  for (const Blob& datagram : cables.sent) whole.push_back(receiver.receive(datagram).message.has_value());
  EXPECT_EQ(whole, (std::vector{false, false, true, true}));
}

TEST(ControlTransport, ABoxTakesEachSendingOnceThoughBothLegsBringIt) {
  Cables cables;
  ControlTransport sender(1, cables);
  ControlTransport box(2, cables);
  sender.send(2, Poll{.device = 1});
  sender.send(2, Poll{.device = 2});
  const auto takes = [&](Leg leg, std::size_t sent) {
    const ControlTransport::Delivery delivery = box.receive_once(leg, cables.sent[sent]);
    EXPECT_TRUE(delivery.authentic);
    return delivery.message.has_value();
  };
  EXPECT_TRUE(takes(Leg::red, 0));
  EXPECT_TRUE(takes(Leg::red, 2));
  EXPECT_FALSE(takes(Leg::blue, 1));
  EXPECT_FALSE(takes(Leg::blue, 3));
  EXPECT_TRUE(takes(Leg::blue, 1)) << "a repeat";
  EXPECT_TRUE(takes(Leg::blue, 1)) << "another, which red has lost too";
}

class AFloodOfPieces : public testing::Test {
 protected:
  /// The datagrams of a long message, on one leg.
  static std::vector<Blob> pieces(const std::string& box, Uid from, std::size_t bytes = 2000, char letter = 'x') {
    Cables cables;
    cables.key_store.replace(Keyring::none().for_box(box));
    const Status message{.disk_trouble = std::string(bytes, letter)};
    ControlTransport(from, cables).send(2, message, {holder_of(box)}, Leg::red);
    return cables.sent;
  }

  void begin(const std::vector<Blob>& message) {
    for (std::size_t i = 0; i + 1 < message.size(); ++i) receiver.receive(message[i]);
  }
  bool completes(const std::vector<Blob>& message) { return receiver.receive(message.back()).message.has_value(); }

  void SetUp() override { controller.key_store.replace(Keyring::none()); }

  Cables controller;
  ControlTransport receiver{2, controller};
};

TEST_F(AFloodOfPieces, UnderManySendersCostsItsOwnKeyItsOldestMessagesAndNoOtherKeyAny) {
  begin(pieces("honest", 1));
  for (Uid from = 100; from < 200; ++from) begin(pieces("box", from));
  EXPECT_TRUE(completes(pieces("honest", 1)));
  EXPECT_TRUE(completes(pieces("box", 199)));
  EXPECT_FALSE(completes(pieces("box", 100)));
}

TEST_F(AFloodOfPieces, IsBoundedInBytesForOneKeyAndForAll) {
  constexpr std::size_t kHuge = 15 << 20;
  for (const char letter : {'a', 'b'}) begin(pieces("box", 1, kHuge, letter));
  EXPECT_FALSE(completes(pieces("box", 1, kHuge, 'a')));
  for (int box = 0; box < 8; ++box) begin(pieces(std::to_string(box), 1, kHuge));
  EXPECT_TRUE(completes(pieces("7", 1, kHuge)));
  EXPECT_FALSE(completes(pieces("0", 1, kHuge)));
}

}  // namespace
}  // namespace corvane::control
