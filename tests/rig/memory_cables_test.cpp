// A cable made of rings, whose far end has fallen behind.
#include "rig/memory_cables.hpp"

#include <gtest/gtest.h>

#include "arrivals.hpp"
#include "wire/classify.hpp"

namespace corvane::rig {
namespace {

Buffer frame_of(wire::Traffic traffic) {
  const std::uint16_t port = traffic == wire::Traffic::timing ? 319 : 5004;
  wire::FrameBuffer buffer;
  const Buffer payload(200 - wire::kUdpFrameOverhead);
  const Bytes frame = wire::build_udp_frame(buffer, {{}, {.port = port}, wire::dscp_of(traffic), payload});
  return {frame.begin(), frame.end()};
}

struct BusyCable : testing::Test {
  static RingPair end(const SharedMemory& out, const SharedMemory& in) {
    return {dup(out.descriptor()), dup(in.descriptor()), true};
  }
  void send(int frames, wire::Traffic traffic) {
    for (int sent = 0; sent < frames; ++sent) near.send(0, frame_of(traffic), {});
  }

  SharedMemory down = SharedMemory::create(Ring::footprint(2 << 20)).value();
  SharedMemory up = SharedMemory::create(Ring::footprint(4096)).value();
  MemoryCables near{{end(down, up)}};
  MemoryCables far{{end(up, down)}};
  Arrivals arrivals;
};

TEST_F(BusyCable, TimingNeitherWaitsBehindMediaNorIsLostWithIt) {
  send(20'000, wire::Traffic::audio);
  ASSERT_GT(Ring(down.bytes()).lost(), 0u);
  send(1, wire::Traffic::timing);
  EXPECT_TRUE(far.receive(arrivals));
  EXPECT_EQ(arrivals.all.front().frame, frame_of(wire::Traffic::timing));
}

TEST_F(BusyCable, WhatDoesNotFitTheTimingLaneGoesWithTheMedia) {
  send(2'000, wire::Traffic::timing);
  while (far.receive(arrivals)) {
  }
  EXPECT_EQ(arrivals.all.size(), 2'000u);
}

TEST_F(BusyCable, TheReserveTakesABurstButNotTheBacklogOfAFrozenReader) {
  RingPair port = end(down, up);
  port.out_size = {.usual = 4096, .reserve = 2 << 20, .longest_backlog = 20ms};
  MemoryCables sender{{port}};
  for (int sent = 0; sent < 2000; ++sent) sender.send(0, frame_of(wire::Traffic::video), TrueTime{} + sent * 10us);
  EXPECT_EQ(Ring(down.bytes()).lost(), 0u);
  sender.send(0, frame_of(wire::Traffic::video), TrueTime{} + 30ms);
  EXPECT_EQ(Ring(down.bytes()).lost(), 1u);
}

}  // namespace
}  // namespace corvane::rig
