// A trunk over paths that are narrow, and beside a second machine that has its keys.
#include <gtest/gtest.h>

#include "base/seeds.hpp"
#include "trunk/flow.hpp"

namespace corvane::trunk {
namespace {

void expect_nothing_lost(Cable& cable, Cable::End& caller, Duration span) {
  Flow up(cable, caller, cable.listener);
  Flow down(cable, cable.listener, caller);
  up.carry(span / 2, 2);
  down.carry(span / 2, 2);
  cable.pass(300ms);
  EXPECT_EQ(up.owed.size() + down.owed.size(), 0);
}

void set_latency(Cable& cable, Duration latency) {
  for (Cable::End* end : {&cable.listener, &cable.caller, &cable.spare}) end->settings.latency = latency;
}

TEST(ATrunkOnANarrowPath, PlaysWithin4SWhicheverWayIsNarrowAndWheneverItBecomesSo) {
  struct Path {
    std::size_t mtu;
    std::size_t width;
    std::size_t found;
  };
  constexpr Path kPaths[] = {{1500, 1492, 1400}, {1500, 1300, 1280}, {1500, 1000, 576}, {9000, 1500, 1500}};
  for (const int seed : test::seeds(24)) {
    SCOPED_TRACE(seed);
    const Path path = kPaths[seed % 4];
    Cable cable(seed);
    set_latency(cable, 300ms);
    cable.set(rough(cable.random.chance(0.5) ? 1ms : 25ms, 1ms));
    cable.listener.settings.mtu = cable.caller.settings.mtu = path.mtu;
    const bool is_at_once = seed / 12 % 2 == 0;
    if (!is_at_once) cable.connect(), cable.pass(2s);
    if (seed % 3 != 0) cable.caller.outward.width = path.width;
    if (seed % 3 != 1) cable.listener.outward.width = path.width;
    if (is_at_once) cable.connect();
    cable.pass(4s);
    EXPECT_EQ(cable.listener.trunk->status().mtu, path.found);
    EXPECT_TRUE(cable.caller.trunk->status().has_narrowed);
    expect_nothing_lost(cable, cable.caller, 1s);
  }
}

TEST(ATrunkOnAWidePath, KeepsItsMtuThroughLossStallsAndCuts) {
  Cable cable;
  cable.connect();
  for (int round = 0; round < 20; ++round) {
    const TestTime ends = cable.now + 900ms;
    cable.set({[=](Random&, TestTime now) { return std::max<Duration>(ends - now, 0ns) + 500us; }, 0.3});
    cable.pass(3s);
    cable.set({.loss = 1});
    cable.pass(100ms * round);
  }
  EXPECT_FALSE(cable.caller.trunk->status().has_narrowed);
}

TEST(ASecondMachineWithATrunksKeys, DisplacesNobodyAndTakesOverOnceTheFirstIsGone) {
  for (const int seed : test::seeds(8)) {
    SCOPED_TRACE(seed);
    Cable cable(seed);
    set_latency(cable, 300ms);
    if (seed % 2 == 0) cable.spare.address = {Cable::kCaller.address, 40001};  // behind the same NAT
    const Conditions usual = rough(seed % 4 < 2 ? 500us : 25ms, 1ms);
    cable.set(cable.spare.outward = usual);
    cable.connect();
    cable.spare.start();
    expect_nothing_lost(cable, cable.caller, 2s);
    cable.caller.outward.loss = 1;
    cable.pass(400ms);
    cable.caller.outward = usual;
    expect_nothing_lost(cable, cable.caller, 2s);
    EXPECT_FALSE(cable.spare.trunk->has_carrier());
    EXPECT_EQ(cable.listener.trunk->status().channel.sessions, 1);

    cable.caller.trunk.reset();
    cable.pass(2s);
    expect_nothing_lost(cable, cable.spare, 1s);
  }
}

TEST(ACallerThatRestartsOnAnotherPort, IsBackWithin150Ms) {
  Cable cable;
  cable.connect();
  for (int start = 0; start < 3; ++start) {
    ++cable.caller.address.port;
    cable.caller.start();
    EXPECT_TRUE(cable.gets_carrier_within(150ms));
  }
}

}  // namespace
}  // namespace corvane::trunk
