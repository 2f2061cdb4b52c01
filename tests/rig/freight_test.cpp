#include "rig/freight.hpp"

#include <gtest/gtest.h>

#include "rig/arrivals.hpp"
#include "wire/frame.hpp"

namespace corvane::rig {
namespace {

/// Two switches, each with a device on port 0 and the trunk between them on port 1.
class FreightTest : public testing::Test, Cables {
 protected:
  static constexpr Duration kStale = 600ms;

  static Buffer frame_to(std::uint16_t udp_port, wire::Traffic traffic, std::uint8_t content = 0x55) {
    Buffer payload(1000, content);
    payload[0] = 0x80;
    wire::FrameBuffer buffer;
    const Bytes frame = wire::build_udp_frame(
        buffer, {{{0x0a01'0002}, udp_port}, {{0xef01'0001}, udp_port}, wire::dscp_of(traffic), payload});
    return {frame.begin(), frame.end()};
  }

  /// As the second switch holds it.
  fabric::Frame cross_trunk(const Buffer& frame) {
    EXPECT_TRUE(first.send(*this, 1, first.receive(pool, 0, frame, now), now, now));
    return ref ? second.receive(pool, sent, ref) : second.receive(pool, 1, sent, now);
  }
  bool deliver(const fabric::Frame& frame, TrueTime arrival) {
    sent.clear();
    return second.send(*this, 0, frame, arrival, now);
  }

  SharedMemory depot = SharedMemory::create(FrameStore::footprint(1)).value();
  FreightPlan first_plan{dup(depot.descriptor()), {0, 1}, {0, 1}};
  FreightPlan second_plan{dup(depot.descriptor()), {}, {0, 1}, true};
  Freight first{first_plan, kStale};
  Freight second{second_plan, kStale};
  fabric::FramePool pool;
  TrueTime now;
  Buffer sent;
  fabric::FrameRef ref;

 private:
  void send(PortId port, Bytes frame, TrueTime arrival) override { send_by_ref(port, frame, {}, arrival); }
  void send_by_ref(PortId, Bytes outline, fabric::FrameRef given, TrueTime) override {
    sent.assign(outline.begin(), outline.end());
    ref = given;
  }
  std::optional<TrueTime> send_stamped(PortId, Bytes) override { return {}; }
  void flush(TrueTime) override {}
  bool receive(FrameSink&) override { return false; }
  CableTotals take_totals() override { return {}; }
};

TEST_F(FreightTest, MediaCrossesATrunkAsItsHeadersAndReachesTheDeviceWhole) {
  const Buffer audio = frame_to(5004, wire::Traffic::audio);
  const fabric::Frame held = cross_trunk(audio);
  EXPECT_EQ(sent.size(), fabric::kOutlineBytes);
  EXPECT_TRUE(deliver(held, now));
  EXPECT_EQ(sent, audio);
}

TEST_F(FreightTest, WhateverASwitchMightReadOrRejectCrossesWhole) {
  Buffer damaged = frame_to(5004, wire::Traffic::audio);
  damaged.back() ^= 1;
  for (const Buffer& frame : {frame_to(5004, wire::Traffic::control), frame_to(320, wire::Traffic::audio), damaged}) {
    cross_trunk(frame);
    EXPECT_EQ(sent, frame);
  }
}

TEST_F(FreightTest, OnceTheDepotIsFullMediaCrossesWhole) {
  const Buffer audio = frame_to(5004, wire::Traffic::audio);
  for (int frame = 0; frame < 300; ++frame) cross_trunk(audio);
  EXPECT_EQ(sent, audio);
}

TEST_F(FreightTest, AnExpiredFrameRefDeliversNothingAndIsALossUnlessTheFrameWasDeadAnyway) {
  const fabric::Frame held = cross_trunk(frame_to(5004, wire::Traffic::audio));
  for (int frame = 0; frame < 300; ++frame, now = now + 1s) cross_trunk(frame_to(5004, wire::Traffic::audio, 1));
  EXPECT_FALSE(deliver(held, now));
  EXPECT_TRUE(sent.empty());
  EXPECT_TRUE(deliver(held, now - kStale));
  EXPECT_TRUE(sent.empty());
}

}  // namespace
}  // namespace corvane::rig
