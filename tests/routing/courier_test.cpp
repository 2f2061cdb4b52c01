#include "routing/courier.hpp"

#include <gtest/gtest.h>

namespace corvane::routing {
namespace {

struct Cables final : Outlet {
  void send(Leg, NodeId, Bytes datagram) override { sent.emplace_back(datagram.begin(), datagram.end()); }
  void commit(Transaction) override {}
  KeyStore& keys() override { return key_store; }

  KeyStore key_store{Keyring::none().for_box("box")};
  std::vector<Blob> sent;  ///< each piece on red, then on blue
};

// A removal is acknowledged only when one report has come by each network.
TEST(Courier, ALongMessageArrivesOnceByEachLegThoughItsPiecesAlternate) {
  Cables cables;
  Courier sender(1, cables);
  Courier receiver(2, cables);
  sender.send(2, Handover{.table = {.shares = {{std::string(2000, 'x')}}}});

  std::vector<bool> whole;
  for (const Blob& datagram : cables.sent) whole.push_back(receiver.receive(datagram).message.has_value());
  EXPECT_EQ(whole, (std::vector{false, false, true, true}));
}

}  // namespace
}  // namespace corvane::routing
