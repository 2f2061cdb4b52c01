// Cables over real sockets on loopback, which deliver before a send returns.
#include "rig/socket_cables.hpp"

#include <gtest/gtest.h>

#include "os/shared_memory.hpp"
#include "rig/arrivals.hpp"

namespace corvane::rig {
namespace {

constexpr RunToken kRun = 77;

struct SocketCablesTest : testing::Test {
  CableSocket near_socket = CableSocket::open(200'000).value();
  CableSocket far_socket = CableSocket::open(200'000).value();
  SocketCables far{{kRun, 9000, {far_socket.descriptor()}, {{}, {near_socket.udp_port(), 0}}}};
  Arrivals arrivals;

  void send(const std::vector<Arrival>& frames, RunToken run = kRun) {
    SocketCables near({run, 9000, {near_socket.descriptor()}, {{far_socket.udp_port(), 1}}});
    for (const Arrival& frame : frames) near.send(0, frame.frame, frame.at);
    near.flush(TrueTime{} + 1ms);
  }
};

TEST_F(SocketCablesTest, FramesReachTheFarPortInOrder) {
  const std::vector<Arrival> frames = random_frames(1, 100, 1);
  send(frames);
  while (far.receive(arrivals)) {
  }
  EXPECT_EQ(arrivals.all, frames);
}

TEST_F(SocketCablesTest, FramesWaitForTheLastTurnBeforeTheFarEndWakesButNeverPastAMissedOne) {
  SocketCables near({kRun, 9000, {near_socket.descriptor()}, {{far_socket.udp_port(), 1, 1ms}}});
  const auto arrived_after_turn = [&](Duration next_turn) {
    near.send(0, Buffer(100), {});
    near.flush(TrueTime{} + next_turn);
    far.receive(arrivals);
    return arrivals.all.size();
  };
  EXPECT_EQ(arrived_after_turn(500us), 0u);
  EXPECT_EQ(arrived_after_turn(1000us), 2u);
  EXPECT_EQ(arrived_after_turn(1000us), 3u);
  EXPECT_EQ(arrived_after_turn(1500us), 3u);
  EXPECT_EQ(arrived_after_turn(2500us), 5u);
}

TEST_F(SocketCablesTest, AStrangersDatagramsAreCountedAndDropped) {
  send(random_frames(1, 1, 2), kRun + 1);
  far.receive(arrivals);
  EXPECT_TRUE(arrivals.all.empty());
  EXPECT_EQ(far.take_totals().junk, 1u);
}

TEST_F(SocketCablesTest, InLockstepThereIsMoreUntilEveryDatagramSentHasBeenReadOrLost) {
  const SharedMemory memory = SharedMemory::create(Lockstep::footprint(2)).value();
  const Lockstep lockstep(memory.bytes());
  SocketCables near({kRun, 9000, {near_socket.descriptor()}, {{far_socket.udp_port(), 0, 1ns, 1}}}, lockstep, 0);
  SocketCables counted({kRun, 9000, {far_socket.descriptor()}, {{near_socket.udp_port(), 0}}}, lockstep, 1);
  for (const Arrival& frame : random_frames(0, 2000, 3)) near.send(0, frame.frame, frame.at);
  near.flush(TrueTime{} + 1ms);
  while (counted.receive(arrivals)) {
  }
  EXPECT_GT(far_socket.overflowed(), 0u);
  EXPECT_EQ(lockstep.datagrams(1).sent, lockstep.datagrams(1).read + far_socket.overflowed());

  ++lockstep.datagrams(1).sent;  // and still on its way through the kernel
  EXPECT_TRUE(counted.receive(arrivals));
}

TEST_F(SocketCablesTest, WhatAFullSocketLosesIsCounted) {
  EXPECT_EQ(far_socket.overflowed(), 0u);
  send(random_frames(1, 2000, 3));
  EXPECT_GT(far_socket.overflowed(), 0u);
}

}  // namespace
}  // namespace corvane::rig
