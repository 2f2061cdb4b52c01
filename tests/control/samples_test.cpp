// Datagrams that an earlier build sent are authentic to this one, and lose nothing in being read. See tests/samples/.
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "control/codec.hpp"
#include "control/transport.hpp"

namespace corvane::control {
namespace {

struct Nowhere final : Outlet {
  void send(Leg, Uid, Bytes) override {}
  void commit(Transaction) override {}
  KeyStore& keys() override { return key_store; }

  KeyStore key_store;
};

TEST(RecordedDatagrams, AreReadWithEveryField) {
  int read = 0;
  for (const auto& entry : std::filesystem::directory_iterator(CORVANE_SOURCE_DIR "/tests/samples/format-4")) {
    if (!entry.path().filename().string().starts_with("message-")) continue;
    std::ifstream file(entry.path());
    const Blob datagram{std::istreambuf_iterator<char>(file), {}};
    Nowhere outlet;
    const std::optional<Message> message =
        ControlTransport(ControlTransport::recipient_of(datagram), outlet).receive(datagram).message;
    ASSERT_TRUE(message) << entry.path();
    EXPECT_EQ(encode(*message), Blob(datagram.begin() + 36, datagram.end() - 16)) << entry.path();
    ++read;
  }
  EXPECT_GE(read, 5);
}

TEST(RecordedDatagrams, OfTheFormerProtocolAreDropped) {
  int dropped = 0;
  for (const auto& entry : std::filesystem::directory_iterator(CORVANE_SOURCE_DIR "/tests/samples/format-3")) {
    if (!entry.path().filename().string().starts_with("message-")) continue;
    std::ifstream file(entry.path());
    const Blob datagram{std::istreambuf_iterator<char>(file), {}};
    Nowhere outlet;
    EXPECT_FALSE(ControlTransport(ControlTransport::recipient_of(datagram), outlet).receive(datagram).message);
    ++dropped;
  }
  EXPECT_GE(dropped, 5);
}

}  // namespace
}  // namespace corvane::control
