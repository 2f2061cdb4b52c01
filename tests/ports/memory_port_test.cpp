#include "ports/memory_port.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <fstream>

#include "base/key_value.hpp"
#include "ports/greeting.hpp"
#include "ports/plug.hpp"
#include "wire/frame.hpp"
#include "wire/ptp.hpp"
#include "worlds/scratch.hpp"

namespace corvane::ports {
namespace {

using testing::HasSubstr;

constexpr wire::Ipv4 kHost = wire::Ipv4::of(10, 1, 0, 9);

Blob frame_to(wire::Endpoint destination) {
  wire::FrameBuffer buffer;
  const Bytes frame = wire::build_udp_frame(buffer, {{kHost, 5004}, destination, 0, Blob(20)});
  return {frame.begin(), frame.end()};
}
Blob media_frame() { return frame_to({wire::Ipv4::of(239, 1, 0, 1), 5004}); }
Blob timing_frame() { return frame_to({wire::ptp::kGroup, wire::ptp::kEventPort}); }

bool is_ringing(const Bell& bell) {
  pollfd socket = bell.to_watch();
  return poll(&socket, 1, 0) > 0;
}

class MemoryPorts : public testing::Test, Port::Receiver {
 protected:
  void turn(Port& each, std::size_t most = 100) {
    now += 1ms;
    poller.wait(0ns);
    has_left_some = each.receive(now, most, *this);
    each.flush(now);
  }

  /// False if it has not after a tenth of a second of the port's time.
  bool plug_in(Plug& plug) {
    for (int tries = 0; tries < 100 && !(plug.link() && !plug.link()->has_hung_up()); ++tries) {
      plug.attend();
      turn(*port);
    }
    return plug.link() != nullptr;
  }

  std::unique_ptr<Port> open() { return open_jack_port(poller, path, {.address = kHost}).value(); }

  void arrived(Bytes frame, TrueTime at) override { arrivals.emplace_back(Blob(frame.begin(), frame.end()), at); }
  void departed(platform::StampTag, TrueTime) override { ADD_FAILURE(); }

  evidence::Scratch scratch;
  std::filesystem::path path = scratch.path() / "amp.red";
  Poller poller;
  TrueTime now{1'000'000'000'000};
  std::unique_ptr<Port> port = open();
  std::vector<std::pair<Blob, TrueTime>> arrivals;
  bool has_left_some = false;
  wire::FrameBuffer buffer{};
};

TEST_F(MemoryPorts, WakeOnlyAFewSleepersInATurnAndNoneWaitsForLong) {
  Plug plug(path);
  ASSERT_TRUE(plug_in(plug));
  Bell& bell = plug.link()->control_bell();
  const auto turn_after_others = [&](int others) {
    now += 1ms;
    for (int each = 0; each < others; ++each) poller.take_wake_up(now);
    return port->flush(now);
  };
  bell.arm();
  port->send(timing_frame(), now, 0);
  const TrueTime again = turn_after_others(8);
  EXPECT_EQ(again, now);
  EXPECT_FALSE(is_ringing(bell));
  turn_after_others(7);
  EXPECT_TRUE(is_ringing(bell));

  bell.clear();
  bell.arm();
  port->send(timing_frame(), now, 0);
  for (int turns = 0; turns <= 15; ++turns) turn_after_others(8);
  EXPECT_TRUE(is_ringing(bell));
}

TEST_F(MemoryPorts, APlugIsGivenItsAddressAndBringsTheCarrierUp) {
  EXPECT_FALSE(port->has_carrier());
  Plug plug(path);
  ASSERT_TRUE(plug_in(plug));
  EXPECT_EQ(plug.address(), kHost);
  EXPECT_TRUE(port->has_carrier() && plug.link()->has_carrier());
}

TEST_F(MemoryPorts, StreamsAndTimingGoByRingsOfTheirOwnWithTheirTimes) {
  Plug plug(path);
  ASSERT_TRUE(plug_in(plug));
  port->send(media_frame(), {5}, platform::kNoStamp);
  port->send(timing_frame(), {6}, 1);
  EXPECT_EQ(plug.link()->in().media.take(buffer, now).value().at, TrueTime{5});
  EXPECT_EQ(plug.link()->second_media_reader().take(buffer, now).value().at, TrueTime{5});
  EXPECT_EQ(plug.link()->in().control.take(buffer, now).value().at, TrueTime{6});
}

TEST_F(MemoryPorts, AFloodOfMediaNeitherHoldsUpTimingNorTakesMoreThanItsShareOfATurn) {
  Plug plug(path);
  ASSERT_TRUE(plug_in(plug));
  for (int each = 0; each < 5000; ++each) plug.link()->out().media.write(now, media_frame());
  plug.link()->out().control.write(now, timing_frame());
  turn(*port, 10);
  EXPECT_TRUE(has_left_some);
  ASSERT_EQ(arrivals.size(), 11u);
  EXPECT_EQ(arrivals.front().first, timing_frame());
}

TEST_F(MemoryPorts, ATimeIsNeverAlteredSoAnEarlyFrameWaitsAndAnAncientOneIsDropped) {
  Plug plug(path);
  ASSERT_TRUE(plug_in(plug));
  const TrueTime soon = now + 1500us;
  plug.link()->out().control.write(now - 1min, timing_frame());
  plug.link()->out().control.write(soon, timing_frame());
  turn(*port);
  EXPECT_TRUE(arrivals.empty());
  EXPECT_EQ(port->losses(), 1u);
  EXPECT_EQ(port->prepare_to_sleep(), soon);
  turn(*port);
  EXPECT_THAT(arrivals, testing::ElementsAre(std::pair(timing_frame(), soon)));
}

TEST_F(MemoryPorts, ABellRingsOnlyIfItIsArmedAndOnlyForItsOwnRing) {
  Plug plug(path);
  ASSERT_TRUE(plug_in(plug));
  MemoryLink& link = *plug.link();
  port->send(media_frame(), now, platform::kNoStamp);
  turn(*port);
  EXPECT_FALSE(is_ringing(link.media_bell()));
  link.media_bell().arm();
  link.control_bell().arm();
  port->send(media_frame(), now, platform::kNoStamp);
  turn(*port);
  EXPECT_TRUE(is_ringing(link.media_bell()));
  EXPECT_FALSE(is_ringing(link.control_bell()));
  link.media_bell().clear();
  EXPECT_FALSE(is_ringing(link.media_bell()));
}

TEST_F(MemoryPorts, TimingRingsOnlyAPlugThatHasAskedForIt) {
  Plug plug(path);
  ASSERT_TRUE(plug_in(plug));
  Bell& bell = plug.link()->control_bell();
  const auto rings = [&](Bell::News least, const Blob& frame) {
    bell.clear();
    bell.arm(least);
    port->send(frame, now, platform::kNoStamp);
    turn(*port);
    return is_ringing(bell);
  };
  EXPECT_TRUE(rings(Bell::News::timing, timing_frame()));
  EXPECT_FALSE(rings(Bell::News::other, timing_frame()));
  EXPECT_TRUE(rings(Bell::News::other, frame_to({kHost, wire::kControlPort})));
}

TEST_F(MemoryPorts, AnAlarmRingsOnceItsTimeIsPastAndCannotHurryTheSwitch) {
  Plug plug(path);
  ASSERT_TRUE(plug_in(plug));
  MemoryLink& link = *plug.link();
  turn(*port);
  link.alarm_bell().arm();
  link.set_alarm(now + 1ns);
  EXPECT_EQ(port->flush(now), now + 250us);
  link.set_alarm(now + 3ms);
  EXPECT_EQ(port->flush(now), now + 3ms);
  EXPECT_FALSE(is_ringing(link.alarm_bell()));
  EXPECT_EQ(port->flush(now + 3ms), TrueTime::never());
  EXPECT_TRUE(is_ringing(link.alarm_bell()));
}

TEST_F(MemoryPorts, ASwitchThatWasHeldUpItselfGivesALaneAMomentBeforeItRingsTheAlarm) {
  Plug plug(path);
  ASSERT_TRUE(plug_in(plug));
  MemoryLink& link = *plug.link();
  turn(*port);
  link.alarm_bell().arm();
  link.set_alarm(now + 2ms);
  port->flush(now);
  EXPECT_EQ(port->flush(now + 20ms), now + 20'250us);
  EXPECT_FALSE(is_ringing(link.alarm_bell()));
  port->flush(now + 20'250us);
  EXPECT_TRUE(is_ringing(link.alarm_bell()));
}

TEST_F(MemoryPorts, APlugThatNeverReadsItsBellCannotBlockTheSwitch) {
  Plug plug(path);
  ASSERT_TRUE(plug_in(plug));
  for (int each = 0; each < 20'000; ++each) {
    plug.link()->media_bell().arm();
    port->send(media_frame(), now, platform::kNoStamp);
    port->flush(now);
  }
  EXPECT_TRUE(port->has_carrier());
}

TEST_F(MemoryPorts, ADisabledPortHasNoCarrierAtEitherEndAndPassesNothing) {
  port->set_enabled(false);
  Plug plug(path);
  ASSERT_TRUE(plug_in(plug));
  EXPECT_FALSE(port->has_carrier() || plug.link()->has_carrier());
  plug.link()->out().media.write(now, media_frame());
  port->send(media_frame(), now, platform::kNoStamp);
  turn(*port);
  port->set_enabled(true);
  turn(*port);
  EXPECT_TRUE(port->has_carrier() && plug.link()->has_carrier());
  EXPECT_TRUE(arrivals.empty() && plug.link()->in().media.is_empty());
}

TEST_F(MemoryPorts, ASecondPlugIsRefusedUntilTheFirstHasGoneAndTheCarrierDropsBetweenThem) {
  auto first = std::make_unique<Plug>(path);
  ASSERT_TRUE(plug_in(*first));
  Plug second(path);
  EXPECT_FALSE(plug_in(second));
  EXPECT_THAT(second.trouble(), HasSubstr("another program is plugged into"));
  EXPECT_TRUE(port->has_carrier());
  first.reset();
  second.attend();
  turn(*port);
  EXPECT_FALSE(port->has_carrier());
  EXPECT_TRUE(plug_in(second));
  EXPECT_TRUE(port->has_carrier());
}

TEST_F(MemoryPorts, APlugThatHangsUpAtOnceIsLetInLessAndLessOften) {
  int links = 0;
  for (const TrueTime end = now + 3s; now < end; ++links) {
    Plug plug(path);
    while (!plug_in(plug) && now < end) continue;
  }
  EXPECT_LE(links, 12);

  Plug steady(path);
  for (const TrueTime end = now + 2s; now < end; turn(*port)) steady.attend();
  ASSERT_TRUE(port->has_carrier());
  steady = Plug(path);
  const TrueTime restarted = now;
  ASSERT_TRUE(plug_in(steady));
  EXPECT_LT(now - restarted, 20ms);
}

TEST_F(MemoryPorts, APlugWaitsForItsSwitchAndFindsItAgainAfterARestart) {
  Plug plug(path);
  ASSERT_TRUE(plug_in(plug));
  port.reset();
  EXPECT_TRUE(plug.attend());
  EXPECT_FALSE(plug.attend());
  EXPECT_THAT(plug.trouble(), HasSubstr("no switch is listening"));
  port = open();
  EXPECT_TRUE(plug_in(plug));
  EXPECT_EQ(plug.trouble(), "");
}

TEST_F(MemoryPorts, ALowerSwitchPlugsInByItselfEachTime) {
  const std::unique_ptr<Port> lower = open_plug_port(poller, path);
  for (int boot = 0; boot < 3; ++boot) {
    port.reset();
    turn(*lower);
    turn(*lower);
    EXPECT_FALSE(lower->has_carrier());
    port = open();
    for (int each = 0; each < 30; ++each) {
      turn(*lower);
      turn(*port);
    }
    arrivals.clear();
    lower->send(media_frame(), now, platform::kNoStamp);
    port->send(timing_frame(), now, platform::kNoStamp);
    turn(*lower);
    turn(*port);
    EXPECT_EQ(arrivals.size(), 2u);
  }
}

TEST_F(MemoryPorts, AJackAnswersToEachOfItsNamesButTakesNoneFromALiveSwitch) {
  const std::filesystem::path former = scratch.path() / "former.red";
  const std::unique_ptr<Port> other = std::move(port);
  port = open_jack_port(poller, scratch.path() / "left.red", {.address = kHost, .aliases = {path, former}}).value();
  Plug plug(former);
  EXPECT_TRUE(plug_in(plug));
  port.reset();
  EXPECT_FALSE(exists(former));
  EXPECT_TRUE(exists(path));
}

TEST_F(MemoryPorts, APlugRefusesASwitchThatReadsAnotherClock) {
  const std::unique_ptr<Jack> jack = Jack::open(scratch.path() / "far.red").value();
  for (const Duration offset : {Duration(-24h), Duration(24h)}) {
    Plug plug(scratch.path() / "far.red");
    plug.attend();
    const std::shared_ptr<MemoryLink> link = jack->accept().value();
    link->set_time_of_greeting(link->time_of_greeting() + offset);
    plug.attend();
    EXPECT_FALSE(plug.link());
    EXPECT_THAT(plug.trouble(), HasSubstr("time namespace"));
  }
}

TEST_F(MemoryPorts, ANodesRingHoldsASecondOf128ChannelsAndALongerStallCostsOnlyTheOldest) {
  Plug plug(path);
  ASSERT_TRUE(plug_in(plug));
  const Blob frame(1206);
  for (const int frames : {16'000, 40'000}) {
    for (int n = 0; n < frames; ++n) port->send_streams(std::array{TimedFrame{frame, {n}}});
    port->publish();
    std::vector<std::int64_t> read;
    for (int tries = 0; tries < 2; ++tries) {
      while (const auto next = plug.link()->in().media.take(buffer, TrueTime::never())) read.push_back(next->at.ns);
    }
    plug.link()->in().media.commit();
    ASSERT_GE(read.size(), std::min(frames, 23'000));
    EXPECT_EQ(read.back(), frames - 1);
    EXPECT_EQ(read.back() - read.front() + 1, read.size());
  }
}

TEST_F(MemoryPorts, AJackReplacesADeadSwitchsSocketButNotALiveOneOrAFile) {
  EXPECT_THAT(Jack::open(path).error().message, HasSubstr("another switch is listening"));
  port.reset();
  const SocketPath name = SocketPath::of(path).value();
  ASSERT_EQ(bind(open_stream_socket().number(), name.get(), sizeof name.address), 0);
  EXPECT_TRUE(Jack::open(path));
  std::ofstream(path) << "notes";
  EXPECT_THAT(Jack::open(path).error().message, HasSubstr("not a socket"));
  EXPECT_EQ(std::filesystem::file_size(path), 5u);
}

TEST_F(MemoryPorts, AJackMayLieInAFolderWhosePathIsTooLongForASocket) {
  path = scratch.path() / std::string(200, 'x') / "amp.red";
  std::filesystem::create_directory(path.parent_path());
  port = open();
  Plug plug(path);
  EXPECT_TRUE(plug_in(plug));
}

TEST_F(MemoryPorts, OnlyTheUsersThatWereNamedMayPlugIn) {
  constexpr uid_t kNamed = 60'001;
  if (geteuid() != 0) GTEST_SKIP() << "only root can be another user";
  ASSERT_EQ(chmod(scratch.path().c_str(), 0711), 0);
  std::filesystem::current_path(scratch.path());
  const std::unique_ptr<Jack> jack = Jack::open("guarded", {.users = {kNamed}}).value();
  for (const uid_t user : {kNamed, kNamed + 1}) {
    Plug plug("guarded");
    ASSERT_EQ(seteuid(user), 0);
    plug.attend();
    ASSERT_EQ(seteuid(0), 0);
    const std::shared_ptr<MemoryLink> link = jack->accept().value();
    plug.attend();
    EXPECT_EQ(link != nullptr && plug.link() != nullptr, user == kNamed) << plug.trouble();
    EXPECT_EQ(plug.trouble().find("does not let user") != std::string::npos, user != kNamed);
  }
}

TEST_F(MemoryPorts, AnyUserMayPlugInWithTheGroupThatWasNamed) {
  constexpr gid_t kNamed = 60'001;
  if (geteuid() != 0) GTEST_SKIP() << "only root can be another user";
  ASSERT_EQ(chmod(scratch.path().c_str(), 0711), 0);
  std::filesystem::current_path(scratch.path());
  const std::unique_ptr<Jack> jack = Jack::open("guarded", {.group = kNamed}).value();
  const gid_t own = getegid();
  for (const gid_t group : {kNamed, kNamed + 1}) {
    Plug plug("guarded");
    ASSERT_TRUE(setegid(group) == 0 && seteuid(60'005) == 0);
    plug.attend();
    ASSERT_TRUE(seteuid(0) == 0 && setegid(own) == 0);
    EXPECT_EQ(jack->accept().value() != nullptr, group == kNamed);
  }
}

TEST_F(MemoryPorts, APlugCannotShrinkTheMemoryUnderTheSwitch) {
  Plug plug(path);
  ASSERT_TRUE(plug_in(plug));
  EXPECT_NE(ftruncate(plug.link()->memory_descriptor(), 0), 0);
}

}  // namespace
}  // namespace corvane::ports
