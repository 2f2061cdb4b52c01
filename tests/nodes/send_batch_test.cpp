// Which packets a lane lets the kernel take as one message.
#include <gtest/gtest.h>

#include "nodes/wide_desk.hpp"

namespace corvane::nodes {
namespace {

/// A letter for each of red's packets, which is a capital in a burst, and a bar for each flush.
struct Cable final : QuietPlatform {
  bool play(const media::Block& /*block*/) override { return false; }
  void send(Leg leg, const wire::Datagram& /*datagram*/) override { sent += leg == Leg::red ? "p" : ""; }
  void send_in_burst(Leg leg, const wire::Datagram& /*datagram*/) override { sent += leg == Leg::red ? "P" : ""; }
  void flush() override { sent += "|"; }

  std::string sent;
};

TEST(ACardsPeriod, GoesAsOneBurstThatNoFlushCutsButALonePacketAndAFilesBacklogDoNot) {
  Cable cable;
  SendBatch batch(cable, media::FeedInput::Lane::first);
  media::TagKeys keys;
  keys.count = 1;
  std::vector<Sending> streams;
  for (StreamId id = 0; id < 4; ++id)
    streams.emplace_back(Sending{{eight_channels(id), 4ms}}).sender.set_tag_keys(keys);
  for (StreamId id = 0; id < 4; ++id) {
    if (id < 3) batch.begin_period();
    for (media::PacketNumber packet = 0; packet < std::array{11, 10, 1, 3}[id]; ++packet) {
      batch.send(streams[id], packet, {});
      batch.add(nullptr, packet);
    }
    batch.end_period();
  }
  batch.flush();
  EXPECT_EQ(cable.sent, "PPPPPPPPPPP|PPPPPPPPPP|pppp|");
}

}  // namespace
}  // namespace corvane::nodes
