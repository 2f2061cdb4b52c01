#include "trunk/trunk.hpp"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include "trunk/flow.hpp"
#include "wire/ptp.hpp"

namespace corvane::trunk {
namespace {

// ---- Frames

TEST(Trunk, DeliversEachFrameOnceAndInTimeDespiteLossReorderingAndDuplication) {
  for (const std::size_t mtu : {576, 1500, 9000, 60'000}) {
    Cable cable(mtu);
    cable.set(rough(500us, 5ms));
    cable.listener.settings.mtu = cable.caller.settings.mtu = mtu;
    cable.connect();
    Flow up(cable, cable.caller, cable.listener);
    Flow down(cable, cable.listener, cable.caller);
    up.carry(5s);
    down.carry(5s);
    cable.pass(100ms);
    for (const Flow* flow : {&up, &down}) {
      EXPECT_EQ(flow->owed.size(), 0) << mtu;
      EXPECT_LT(flow->slowest, 100ms) << mtu;
    }
    EXPECT_GT(cable.listener.trunk->status().pieces.lost, 0);
  }
}

TEST(Trunk, DoesNotAskAgainForWhatIsOnlyOutOfOrder) {
  Cable cable;
  cable.set({rough(500us, 10ms).delay});
  cable.connect();
  Flow flow(cable, cable.caller, cable.listener);
  flow.carry(5s, 20);
  EXPECT_LT(cable.caller.bytes_sent, flow.bytes * 110 / 100);
}

TEST(Trunk, RepairsAllWithin300MsOverARoundTripOf80) {
  Cable cable;
  cable.set(rough(40ms, 1ms));
  cable.listener.settings.latency = cable.caller.settings.latency = 300ms;
  cable.caller.oscillator.ppm = 50;
  cable.connect();
  Flow flow(cable, cable.listener, cable.caller);
  flow.carry(2min, 3);
  cable.pass(300ms);
  EXPECT_EQ(flow.owed.size(), 0);
  EXPECT_LT(flow.slowest, 280ms);
  EXPECT_LT(cable.listener.bytes_sent, flow.bytes * 115 / 100);
}

TEST(Trunk, TakesMemoryForItsLoadAndNotForItsBandwidth) {
  const auto page_faults = [] {
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_minflt;
  };
  Cable cable;
  cable.listener.settings.bits_per_second = cable.caller.settings.bits_per_second = 10'000'000'000;
  cable.connect();
  Flow flow(cable, cable.caller, cable.listener);
  const auto before = page_faults();
  flow.carry(20s);
  EXPECT_GT(flow.bytes, 50'000'000);
  EXPECT_LT(page_faults() - before, 2000);
}

TEST(Trunk, PacksSmallFramesIntoFullDatagrams) {
  Cable cable;
  cable.connect();
  Flow flow(cable, cable.caller, cable.listener);
  for (int count = 0; count < 100; ++count) flow.send(158);
  cable.pass(1ms);
  EXPECT_EQ(flow.owed.size(), 0);
  EXPECT_EQ(cable.listener.trunk->status().pieces.datagrams, 15);
}

TEST(Trunk, EndsAgreeOnTheSmallerMtu) {
  for (const bool callers : {false, true}) {
    Cable cable;
    (callers ? cable.caller : cable.listener).settings.mtu = 9000;
    cable.connect();
    cable.caller.settings.mtu = cable.listener.settings.mtu = 1500;  // which the cable enforces
    Flow up(cable, cable.caller, cable.listener);
    Flow down(cable, cable.listener, cable.caller);
    up.carry(100ms);
    down.carry(100ms);
    EXPECT_EQ(up.owed.size() + down.owed.size(), 0);
  }
}

TEST(Trunk, PtpGoesAheadOfMediaAndIsNeverRepaired) {
  Cable cable;
  cable.connect();
  Flow flow(cable, cable.caller, cable.listener);
  for (int count = 0; count < 20; ++count) flow.send(1000);
  flow.send(44, wire::ptp::kEventPort);
  cable.arrive_until(cable.now + 1ms);
  EXPECT_EQ(flow.owed.size(), 20);
  cable.pass(5ms);
  EXPECT_EQ(cable.listener.trunk->status().pieces.lost, 0);

  cable.caller.outward.loss = 1;
  flow.send(1000);
  flow.send(44, wire::ptp::kGeneralPort);
  cable.pass(1ms);
  cable.caller.outward.loss = 0;
  cable.pass(200ms);
  ASSERT_EQ(flow.owed.size(), 1);
  EXPECT_EQ(flow.owed.begin()->first, flow.frames);
}

TEST(Trunk, CarriesPtpThatIsLongerThanADatagram) {
  Cable cable;
  cable.connect();
  Flow flow(cable, cable.caller, cable.listener);
  flow.send(wire::kMaxDatagramPayload, wire::ptp::kGeneralPort);
  cable.pass(1ms);
  EXPECT_EQ(flow.owed.size(), 0);
}

// ---- Sessions

TEST(Trunk, HasNoCarrierWithAnotherKey) {
  Cable cable;
  cable.caller.settings.keys = {{2}};
  cable.listener.start();
  cable.caller.start();
  EXPECT_FALSE(cable.gets_carrier_within(2s));
  EXPECT_EQ(cable.listener.bytes_sent, 0);
  EXPECT_GT(cable.listener.trunk->status().channel.forged, 0);
}

TEST(Trunk, ConnectsWhileOnlyOneEndHasBeenGivenANewKey) {
  for (const bool callers : {false, true}) {
    Cable cable;
    (callers ? cable.caller : cable.listener).settings.keys = {{3}, {2}, {1}};
    cable.connect();
  }
}

TEST(Trunk, UsesAesOnlyIfBothEndsHaveIt) {
  for (int lacking = 0; lacking < 3; ++lacking) {
    Cable cable;
    if (lacking > 0) (lacking == 1 ? cable.caller : cable.listener).settings.suite = Suite::chacha_poly;
    cable.caller.records = true;
    cable.connect();
    const Buffer& second_hello = cable.caller.recorded.at(1).bytes;
    EXPECT_EQ(static_cast<Suite>(second_hello.at(13)), lacking == 0 ? best_suite() : Suite::chacha_poly);
  }
}

TEST(Trunk, ConnectsThroughHeavyLossAndOverALongPath) {
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    Cable cable(seed);
    cable.set({rough(seed % 2 == 0 ? 1ms : 350ms, 20ms).delay, 0.3, 0.3});
    cable.connect();
  }
}

TEST(Trunk, HidesItsFramesUnderFreshKeysAtEachStart) {
  const Buffer secret(64, 0x5a);
  std::vector<Buffer> datagrams;
  for (int start = 0; start < 2; ++start) {
    Cable cable;
    cable.connect();
    cable.caller.send(udp_frame(5004, secret));
    cable.caller.trunk->flush(cable.caller.now());
    datagrams.push_back(cable.caller.queued.at(0).bytes);
    EXPECT_EQ(memmem(datagrams.back().data(), datagrams.back().size(), secret.data(), 8), nullptr);
  }
  EXPECT_NE(datagrams[0], datagrams[1]);
}

TEST(Trunk, RefusesADatagramWithAnyBitChanged) {
  Cable cable;
  cable.connect();
  Flow flow(cable, cable.caller, cable.listener);
  flow.send(100);
  cable.caller.trunk->flush(cable.caller.now());
  const Cable::Datagram sound = cable.caller.queued.at(0);
  for (std::size_t bit = 0; bit < 8 * sound.bytes.size(); ++bit) {
    Cable::Datagram changed = sound;
    changed.bytes[bit / 8] ^= static_cast<std::uint8_t>(1 << bit % 8);
    cable.hand_over(changed);
  }
  EXPECT_EQ(flow.owed.size(), 1);
  cable.hand_over(sound);
  EXPECT_EQ(flow.owed.size(), 0);
}

TEST(Trunk, ARecordingChangesNothingInItsOwnSessionOrAfterARestart) {
  Cable cable;
  cable.caller.records = cable.listener.records = true;
  cable.connect();
  Flow flow(cable, cable.caller, cable.listener);
  flow.carry(100ms);
  flow.send(44, wire::ptp::kEventPort);
  cable.pass(5ms);
  cable.caller.records = cable.listener.records = false;
  for (const bool restarts : {false, true}) {
    if (restarts) cable.connect();
    for (const Cable::End* end : {&cable.caller, &cable.listener}) {
      for (Cable::Datagram datagram : end->recorded) {
        datagram.from.port = 666;
        cable.hand_over(datagram);
        ASSERT_EQ(cable.listener.trunk->status().peer, Cable::kCaller);
      }
    }
    flow.carry(100ms);
    EXPECT_EQ(flow.owed.size(), 0);
    EXPECT_EQ(cable.listener.trunk->status().channel.sessions, 1);
    EXPECT_EQ(cable.caller.trunk->status().channel.sessions, 1);
  }
}

TEST(Trunk, RecordedHellosDoNotKeepACallerOut) {
  Cable cable;
  std::vector<Cable::Datagram> hellos;
  cable.caller.records = true;
  cable.listener.start();
  for (int start = 0; start < 3; ++start) {
    cable.caller.start();
    for (int turn = 0; turn < 60; ++turn) {
      cable.pass(1ms);
      for (const Cable::Datagram& hello : hellos) cable.hand_over(hello);
    }
    ASSERT_TRUE(cable.has_carrier());
    for (Cable::Datagram& datagram : std::exchange(cable.caller.recorded, {})) {
      datagram.from.port = 666;
      if (datagram.bytes[4] == 1) hellos.push_back(datagram);
    }
  }
}

TEST(Trunk, WorksOnOnlyOneFalseHelloInAMillisecond) {
  Cable cable;
  cable.caller.records = true;
  cable.listener.start();
  cable.caller.start();
  cable.pass(1ms);
  const Cable::Datagram sound = cable.caller.recorded.at(1);
  Cable::Datagram spoilt = sound;
  spoilt.bytes.back() ^= 1;
  cable.hand_over(spoilt);
  const std::size_t said = cable.listener.bytes_sent;
  cable.hand_over(sound);
  EXPECT_EQ(cable.listener.bytes_sent, said);
  EXPECT_TRUE(cable.gets_carrier_within(200ms));
}

TEST(Trunk, FollowsACallerWhoseAddressChangesAndRepairsWhatWentToTheOldOne) {
  Cable cable;
  cable.set(rough(40ms, 1ms));
  cable.listener.settings.latency = cable.caller.settings.latency = 300ms;
  cable.connect();
  Flow flow(cable, cable.listener, cable.caller);
  flow.carry(1s);
  cable.caller.address = {wire::Ipv4::of(203, 0, 113, 9), 1234};
  flow.carry(1s);
  cable.pass(300ms);
  EXPECT_EQ(flow.owed.size(), 0);
  EXPECT_EQ(cable.listener.trunk->status().peer, cable.caller.address);
}

// The test above has time for only two repeats of what the move lost, so at 2% loss other seeds lose a batch.
TEST(Trunk, RepairsAllThatAChangeOfAddressAloneHasLost) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Cable cable(seed);
    cable.set({rough(40ms, 1ms).delay});
    cable.listener.settings.latency = cable.caller.settings.latency = 300ms;
    cable.connect();
    Flow flow(cable, cable.listener, cable.caller);
    flow.carry(1s);
    cable.caller.address = {wire::Ipv4::of(203, 0, 113, 9), 1234};
    flow.carry(500ms);
    cable.pass(300ms);
    EXPECT_EQ(flow.owed.size(), 0) << seed;
    EXPECT_LT(flow.slowest, 300ms) << seed;
  }
}

TEST(Trunk, ADatagramThatWasHeldBackDoesNotMoveTheCaller) {
  Cable cable;
  cable.connect();
  Flow flow(cable, cable.caller, cable.listener);
  flow.send(100);
  cable.caller.trunk->flush(cable.caller.now());
  Cable::Datagram held = std::exchange(cable.caller.queued, {}).at(0);
  cable.pass(10ms);
  held.from.port = 666;
  cable.hand_over(held);
  EXPECT_EQ(cable.listener.trunk->status().peer, Cable::kCaller);
}

TEST(Trunk, ARestartOfEitherEndDropsBothCarriersAndTheyReturnWithinASecond) {
  Cable cable;
  cable.connect();
  for (Cable::End* end : {&cable.caller, &cable.listener, &cable.listener, &cable.caller}) {
    const Cable::End& other = end == &cable.caller ? cable.listener : cable.caller;
    end->oscillator.origin /= 2;
    end->start();
    bool dropped = false;
    for (int turn = 0; turn < 700; ++turn, cable.pass(1ms)) dropped |= !other.trunk->has_carrier();
    EXPECT_TRUE(dropped);
    EXPECT_TRUE(cable.has_carrier());
    cable.set(rough(500us, 1ms));
    Flow up(cable, cable.caller, cable.listener);
    Flow down(cable, cable.listener, cable.caller);
    up.carry(200ms);
    down.carry(200ms);
    cable.pass(100ms);
    EXPECT_EQ(up.owed.size() + down.owed.size(), 0);
    cable.set({});
  }
}

TEST(Trunk, KeepsItsCarrierThroughAStallAndLosesItAtBothEndsToACutOneWay) {
  for (const bool callers : {false, true}) {
    Cable cable;
    cable.connect();
    const TestTime stall_ends = cable.now + 800ms;
    cable.set({[=](Random&, TestTime now) { return std::max<Duration>(stall_ends - now, 0ns) + 500us; }});
    for (int turn = 0; turn < 2000; ++turn, cable.pass(1ms)) ASSERT_TRUE(cable.has_carrier()) << turn;

    (callers ? cable.caller : cable.listener).outward.loss = 1;
    cable.pass(2100ms);
    EXPECT_FALSE(cable.caller.trunk->has_carrier() || cable.listener.trunk->has_carrier());
    cable.set({});
    EXPECT_TRUE(cable.gets_carrier_within(250ms));
  }
}

TEST(Trunk, TakesALongerLatencyWithoutALossAndThenRepairsForThatLong) {
  Cable cable;
  cable.connect();
  cable.listener.settings.latency = cable.caller.settings.latency = 800ms;
  Flow flow(cable, cable.listener, cable.caller);
  flow.carry(500ms);
  for (Cable::End* end : {&cable.listener, &cable.caller}) end->trunk->set_latency(800ms);
  flow.carry(500ms);
  cable.set({.loss = 1});
  flow.carry(300ms);
  cable.set({});
  flow.carry(2s);
  EXPECT_EQ(flow.owed.size() + flow.late.size(), 0);
}

TEST(Trunk, LosesNothingToAStallOrACutThatIsShorterThanALongLatency) {
  for (const bool is_cut : {false, true}) {
    Cable cable;
    cable.listener.settings.latency = cable.caller.settings.latency = 2s;
    cable.connect();
    Flow flow(cable, cable.listener, cable.caller);
    flow.carry(1s);
    const TestTime ends = cable.now + 1400ms;
    cable.set({[=](Random&, TestTime now) { return std::max<Duration>(ends - now, 0ns) + 500us; }, is_cut ? 1.0 : 0.0});
    flow.carry(1400ms);
    cable.set({});
    flow.carry(2s);
    EXPECT_EQ(flow.owed.size() + flow.late.size(), 0) << is_cut;
  }
}

}  // namespace
}  // namespace corvane::trunk
