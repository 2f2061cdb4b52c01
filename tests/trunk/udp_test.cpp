// Real sockets on loopback. Nothing here depends on how promptly the host runs it.
#include <gtest/gtest.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>

#include <set>
#include <thread>

#include "native/host_clock.hpp"
#include "trunk/udp_port.hpp"
#include "trunk/udp_socket.hpp"
#include "wire/frame.hpp"
#include "wire/ptp.hpp"

namespace corvane::trunk {
namespace {

using Buffer = std::vector<std::uint8_t>;
using native::machine_now;

constexpr wire::Endpoint kLoopback{wire::Ipv4::of(127, 0, 0, 1), 0};

UdpSocket::Datagram next_of(UdpSocket& socket) {
  pollfd watched{socket.descriptor(), POLLIN};
  if (!socket.holds_datagrams()) poll(&watched, 1, 60'000);
  return socket.receive().value();
}

TEST(UdpSocket, KeepsTheBoundsOfQueuedDatagramsOfAnySizes) {
  const auto from = UdpSocket::open(kLoopback, 1 << 20).value();
  const auto to = UdpSocket::open(kLoopback, 1 << 20).value();
  std::vector<std::size_t> sizes{1400, 1400, 30, 1400, 30, 30, 20, 9000, 9000, 1};
  sizes.insert(sizes.end(), 70, 100);
  sizes.insert(sizes.end(), 50, 1400);
  std::multiset<Buffer> sent;
  for (const std::size_t size : sizes) {
    const Buffer& datagram = *sent.insert(Buffer(size, static_cast<std::uint8_t>(sent.size())));
    copy_bytes(datagram, from->queue(to->address(), size).data());
  }
  from->send_queue();
  std::multiset<Buffer> received;
  while (received.size() < sent.size()) {
    const UdpSocket::Datagram datagram = next_of(*to);
    received.emplace(datagram.bytes.begin(), datagram.bytes.end());
    EXPECT_EQ(datagram.from, from->address());
  }
  EXPECT_EQ(received, sent);
}

TEST(UdpSocket, StampsADatagramAfterItWasSentAndBeforeItIsRead) {
  const auto socket = UdpSocket::open(kLoopback, 1 << 20).value();
  // The kernel begins to stamp a moment after it is first asked to.
  for (int tries = 0; tries < 1000; ++tries) {
    const TrueTime sent = machine_now();
    socket->send_now(socket->address(), Buffer(10));
    std::this_thread::sleep_for(5ms);
    const TrueTime read = machine_now();
    const TrueTime arrived = next_of(*socket).arrived;
    ASSERT_GE(arrived, sent);
    if (arrived < read) return;
  }
  FAIL() << "no stamp was the kernel's";
}

TEST(UdpSocket, SaysWhichPortIsTaken) {
  const auto first = UdpSocket::open(kLoopback, 0).value();
  EXPECT_EQ(UdpSocket::open(first->address(), 0).error().message,
            fmt::format("cannot listen on UDP port {} of 127.0.0.1: Address already in use", first->address().port));
}

struct Switch final : ports::Port::Receiver {
  void arrived(Bytes frame, TrueTime at) override {
    EXPECT_LE(at, now);
    arrivals[{frame.begin(), frame.end()}] = at;
  }
  void departed(platform::StampTag tag, TrueTime at) override { departures[tag] = at; }

  void take_turn() {
    now = machine_now();
    port->receive(now, 100, *this);
    port->flush(now);
  }

  std::unique_ptr<ports::Port> port;
  TrueTime now;
  std::map<Buffer, TrueTime> arrivals;
  std::map<platform::StampTag, TrueTime> departures;
};

/// Two trunks that listen on one port.
struct OnLoopback : testing::Test {
  OnLoopback() {
    UdpPorts hub(own);
    other_upper.port = hub.open(poller, "other", {.number = 8, .keys = {{2}}}).value();
    upper.port = hub.open(poller, "down", {.number = 7, .keys = {{1}}}).value();
    lower.port = UdpPorts(kLoopback).open(poller, "up", {.number = 7, .keys = {{1}}, .listener = own}).value();
    other_lower.port = UdpPorts(kLoopback).open(poller, "up", {.number = 8, .keys = {{2}}, .listener = own}).value();
  }

  bool eventually(const std::function<bool()>& condition) {
    for (const TrueTime until = machine_now() + 1min; !condition(); poller.wait(1ms)) {
      if (machine_now() > until) return false;
      for (Switch* each : {&upper, &lower, &other_upper, &other_lower}) each->take_turn();
    }
    return true;
  }

  static Buffer frame_to(std::uint16_t port, const Buffer& payload) {
    wire::FrameBuffer buffer;
    const Bytes frame = wire::build_udp_frame(buffer, {{{1}, port}, {wire::Ipv4::of(239, 0, 0, 1), port}, 34, payload});
    return {frame.begin(), frame.end()};
  }

  /// An address of this process's own, so that no other test has the port.
  wire::Endpoint own{{wire::Ipv4::of(127, 64, 0, 0).bits + static_cast<std::uint32_t>(getpid())}, 7400};
  ports::Poller poller;
  Switch upper;
  Switch lower;
  Switch other_upper;
  Switch other_lower;
};

TEST_F(OnLoopback, TrunksShareAPortWithEachOtherAndWithNobodyElse) {
  EXPECT_FALSE(UdpPorts(own).open(poller, "second", {.number = 7, .keys = {{1}}}));
  EXPECT_TRUE(eventually([&] { return upper.port->has_carrier() && other_upper.port->has_carrier(); }));
}

TEST_F(OnLoopback, PortsCarryFramesAndStampPtpNoEarlierThanItLeft) {
  ASSERT_TRUE(eventually([&] { return upper.port->has_carrier() && lower.port->has_carrier(); }));
  for (std::uint8_t n = 1; n <= 40; ++n) {
    lower.port->send(frame_to(5004, Buffer(1200, n)), {}, platform::kNoStamp);
    lower.port->send(frame_to(wire::ptp::kEventPort, Buffer(44, n)), {}, n);
  }
  // A turn that began before they came.
  upper.port->receive(upper.now, 100, upper);
  ASSERT_TRUE(eventually([&] { return upper.arrivals.size() == 80 && lower.departures.size() == 40; }));
  for (std::uint8_t n = 1; n <= 40; ++n) {
    EXPECT_TRUE(upper.arrivals.contains(frame_to(5004, Buffer(1200, n))));
    EXPECT_GE(upper.arrivals.at(frame_to(wire::ptp::kEventPort, Buffer(44, n))), lower.departures.at(n));
  }
}

TEST_F(OnLoopback, PortsShowTheFarEndNoCarrierWhileDisabled) {
  for (const bool enabled : {true, false, true}) {
    upper.port->set_enabled(enabled);
    EXPECT_TRUE(
        eventually([&] { return upper.port->has_carrier() == enabled && lower.port->has_carrier() == enabled; }));
  }
}

TEST_F(OnLoopback, AHubAnswersFromTheAddressThatWasCalled) {
  const auto nat = UdpSocket::open(kLoopback, 1 << 20).value();
  const wire::Endpoint second{own.address, UdpSocket::open({}, 0).value()->address().port};
  upper.port = UdpPorts({{}, second.port}).open(poller, "down", {.number = 7, .keys = {{1}}}).value();
  Trunk caller({.number = 7, .keys = {{1}}, .listener = second}, *nat, [](Bytes, LocalTime) {});
  EXPECT_TRUE(eventually([&] {
    while (const std::optional<UdpSocket::Datagram> answer = nat->receive()) {
      EXPECT_EQ(answer->from, second);
      caller.receive(answer->bytes, answer->from, {answer->arrived.ns});
    }
    caller.flush({machine_now().ns});
    return caller.has_carrier();
  }));
}

TEST_F(OnLoopback, ACallerLooksItsHubUpAndTakesANewPortWhileItGetsNoAnswer) {
  const auto silent_hub = UdpSocket::open(kLoopback, 1 << 20).value();
  const Settings settings{.keys = {{1}}, .listener = wire::Endpoint{.port = silent_hub->address().port}};
  lower.port = UdpPorts(kLoopback).open(poller, "up", settings, "localhost").value();
  std::set<std::uint16_t> ports;
  EXPECT_TRUE(eventually([&] {
    while (const std::optional<UdpSocket::Datagram> hello = silent_hub->receive()) ports.insert(hello->from.port);
    return ports.size() > 1;
  }));
}

// No name server is asked for a name with an empty label.
TEST(UdpPorts, OpenATrunkWhoseHubCannotBeFound) {
  ports::Poller poller;
  const Settings settings{.keys = {{1}}, .listener = wire::Endpoint{.port = 7400}};
  Switch lower;
  lower.port = UdpPorts(kLoopback).open(poller, "up", settings, "no..name").value();
  lower.take_turn();
  EXPECT_FALSE(lower.port->has_carrier());
}

TEST(UdpSocket, MarksItsDatagramsAsTheShowSays) {
  const auto socket = UdpSocket::open(kLoopback, 1 << 20).value();
  const int on = 1;
  setsockopt(socket->descriptor(), SOL_IP, IP_RECVTOS, &on, sizeof on);
  const auto next_mark = [&] {
    pollfd watched{socket->descriptor(), POLLIN};
    poll(&watched, 1, 60'000);
    alignas(cmsghdr) std::array<std::uint8_t, 256> options{};
    msghdr header{.msg_control = options.data(), .msg_controllen = options.size()};
    if (recvmsg(socket->descriptor(), &header, 0) < 0) return -1;
    for (cmsghdr* option = CMSG_FIRSTHDR(&header); option != nullptr; option = CMSG_NXTHDR(&header, option)) {
      if (option->cmsg_level == SOL_IP && option->cmsg_type == IP_TOS) return *CMSG_DATA(option) >> 2;
    }
    return -1;
  };
  socket->set_marks({.timing = 56, .audio = 46});
  socket->send_now(socket->address(), Buffer(10));
  EXPECT_EQ(next_mark(), 56);
  socket->queue(socket->address(), 10);
  socket->send_queue();
  EXPECT_EQ(next_mark(), 46);
}

}  // namespace
}  // namespace corvane::trunk
