// What a lane's leg sends, over loopback.
#include "native/kernel_media_leg.hpp"

#include <arpa/inet.h>
#include <gtest/gtest.h>

namespace corvane::native {
namespace {

constexpr wire::Ipv4 kLoopback = wire::Ipv4::of(127, 0, 0, 1);

SharedSocket any_free_port() { return std::make_shared<UdpSocket>(UdpSocket::open(0, {kLoopback, 0}).value()); }

TEST(KernelMediaLeg, SendsWhileItAndTheEngineDifferOnThePairingPort) {
  const SharedSocket listener = any_free_port();
  sockaddr_in address{};
  socklen_t size = sizeof address;
  ASSERT_EQ(getsockname(listener->number(), reinterpret_cast<sockaddr*>(&address), &size), 0);

  WakeEvent control;
  KernelMediaLeg leg(Leg::blue, control);
  leg.publish({.address = kLoopback,
               .carrier = true,
               .senders = {{62'000, any_free_port()}},
               .outbox = std::make_shared<Outbox>()});
  leg.update({});
  const auto inbox = std::make_unique<Inbox>();
  for (const std::uint16_t port : {61'000, 62'000, 63'000}) {
    const Blob packet(port / 1000);
    leg.send({{.port = port}, {kLoopback, ntohs(address.sin_port)}, 0, packet}, false);
    leg.flush();
    pollfd ready{.fd = listener->number(), .events = POLLIN};
    wait_for({&ready, 1}, 60s);
    const std::span<const Stamped> heard = listener->arrivals(*inbox);
    ASSERT_EQ(heard.size(), 1u) << port;
    EXPECT_EQ(heard.front().datagram.payload.size(), packet.size());
  }
}

}  // namespace
}  // namespace corvane::native
