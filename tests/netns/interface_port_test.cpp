#include "native/interface_port.hpp"

#include <gtest/gtest.h>
#include <netinet/udp.h>

#include <map>

#include "base/key_value.hpp"
#include "native/host_clock.hpp"
#include "native/raw_socket.hpp"
#include "netns/namespaces.hpp"
#include "wire/classify.hpp"

namespace corvane::native {
namespace {

constexpr wire::Ipv4 kRack = wire::Ipv4::of(10, 1, 0, 9);
constexpr wire::Ipv4 kController = wire::Ipv4::of(10, 1, 0, 2);
constexpr wire::Endpoint kStream{wire::Ipv4::of(239, 1, 0, 1), 5004};
constexpr wire::Endpoint kEvents{wire::ptp::kGroup, wire::ptp::kEventPort};

/// The test's thread is the switch's machine, with the interface `port`. Its cable leads to `eth` on a rack.
class InterfacePorts : public testing::Test, ports::Port::Receiver {
 protected:
  static void SetUpTestSuite() {
    if (const Result<> ready = netns::prepare_for_namespaces(); !ready) GTEST_SKIP() << ready.error().message;
  }

  void SetUp() override {
    machine = netns::Namespace::create().value();
    rack = netns::Namespace::create().value();
    ASSERT_EQ(setns(machine->descriptor(), CLONE_NEWNET), 0);
  }

  void lay_cable() {
    const std::string pair = fmt::format("link add name port type veth peer name eth netns {}\n", rack->path());
    ASSERT_TRUE(machine->run_batch("ip", pair + "link set dev port up\n", std::array{rack->descriptor()}));
    ASSERT_TRUE(rack->run_batch("ip", "address add 10.1.0.9/16 dev eth\nlink set dev eth up\n"));
    ASSERT_TRUE(turn_until([&] { return port->has_carrier(); }));
  }

  UdpSocket racks_socket(wire::Endpoint local) {
    std::optional<UdpSocket> socket;
    EXPECT_TRUE(rack->enter([&] {
      return UdpSocket::open(static_cast<int>(if_nametoindex("eth")), local).map([&](UdpSocket it) {
        socket = std::move(it);
      });
    }));
    return std::move(socket).value();
  }

  /// The patience is for a stalled host, and is no part of any answer.
  bool turn_until(const std::function<bool()>& holds) {
    for (const TrueTime end = machine_now() + 60s; machine_now() < end; poller.wait(1ms)) {
      now = machine_now();
      port->receive(now, 16, *this);
      port->flush(now);
      if (holds()) return true;
    }
    return false;
  }

  void arrived(Bytes bytes, TrueTime at) override {
    EXPECT_LE(at, now);
    const std::optional<wire::Frame> frame = wire::parse_frame(bytes);
    ASSERT_TRUE(frame);
    if (frame->content != wire::Content::udp) return;
    const Bytes payload = frame->datagram.payload;
    arrivals.push_back({frame->source, frame->destination, {payload.begin(), payload.end()}, at});
  }
  void departed(platform::StampTag tag, TrueTime at) override { departures[tag] = at; }

  struct Arrival {
    wire::Mac source;
    wire::Mac destination;
    Blob payload;
    TrueTime at;
  };

  std::optional<netns::Namespace> machine;
  std::optional<netns::Namespace> rack;
  ports::Poller poller;
  std::unique_ptr<ports::Port> port;
  TrueTime now;
  std::vector<Arrival> arrivals;
  std::map<platform::StampTag, TrueTime> departures;
  wire::FrameBuffer buffer{};
};

TEST_F(InterfacePorts, TakesUpAnInterfaceThatComesLaterGoesAndComesBack) {
  port = open_interface_port(poller, "port").value();
  EXPECT_FALSE(port->has_carrier());
  for (std::size_t life = 1; life <= 2; ++life) {
    lay_cable();
    ASSERT_TRUE(racks_socket({kRack, 5004}).send({{}, kStream, 0, Blob{1, 2, 3}}, Stamper::none));
    ASSERT_TRUE(turn_until([&] { return arrivals.size() == life; }));
    EXPECT_EQ(arrivals.back().payload, (Blob{1, 2, 3}));
    ASSERT_TRUE(machine->run_batch("ip", "link delete dev port\n"));
    ASSERT_TRUE(turn_until([&] { return !port->has_carrier(); }));
  }
}

TEST_F(InterfacePorts, ControlOvertakesABacklogOfStreams) {
  port = open_interface_port(poller, "port").value();
  lay_cable();
  const UdpSocket socket = racks_socket({kRack, 5004});
  for (int each = 0; each < 100; ++each) ASSERT_TRUE(socket.send({{}, kStream, 0, Blob{1}}, Stamper::none));
  ASSERT_TRUE(socket.send({{}, {kStream.address, wire::kControlPort}, 0, Blob{2}}, Stamper::none));
  ASSERT_TRUE(turn_until([&] { return arrivals.size() == 101; }));
  EXPECT_EQ(arrivals.back().payload, Blob{1});
}

TEST_F(InterfacePorts, CutsUpABurstThatNoCardHas) {
  port = open_interface_port(poller, "port").value();
  lay_cable();
  const UdpSocket socket = racks_socket({kRack, 5004});
  const int segment = 1000;
  ASSERT_EQ(setsockopt(socket.number(), SOL_UDP, UDP_SEGMENT, &segment, sizeof segment), 0);
  Blob burst(20'500);
  for (std::size_t each = 0; each < burst.size(); ++each) burst[each] = static_cast<std::uint8_t>(each / 1000);
  ASSERT_TRUE(socket.send({{}, kStream, 0, burst}, Stamper::none));
  ASSERT_TRUE(turn_until([&] { return arrivals.size() == 21; }));
  for (std::size_t each = 0; each < 21; ++each) EXPECT_EQ(arrivals[each].payload, Blob(each < 20 ? 1000 : 500, each));
}

TEST_F(InterfacePorts, EventMessagesAreStampedAsTheyPassAndNotAsTheyAreRead) {
  port = open_interface_port(poller, "port").value();
  lay_cable();
  const UdpSocket socket = racks_socket({kRack, kEvents.port});
  // The kernel turns its stamps on a moment after it is first asked, and a message with none is dropped.
  std::vector<std::pair<TrueTime, TrueTime>> sendings;
  ASSERT_TRUE(turn_until([&] {
    if (!arrivals.empty() && !departures.empty()) return true;
    const auto number = static_cast<std::uint8_t>(sendings.size());
    const TrueTime before = machine_now();
    socket.send({{}, kEvents, 0, Blob(44, number)}, Stamper::none);
    port->send(wire::build_udp_frame(buffer, {{kController, kEvents.port}, kEvents, 0, Blob(44, number)}), {},
               number + 1u);
    sendings.emplace_back(before - 100us, machine_now() + 100us);
    return false;
  }));
  const auto is_within = [&](std::size_t number, TrueTime at) {
    return at >= sendings.at(number).first && at <= sendings.at(number).second;
  };
  EXPECT_TRUE(is_within(arrivals.front().payload.front(), arrivals.front().at));
  EXPECT_TRUE(is_within(departures.begin()->first - 1, departures.begin()->second));
}

TEST_F(InterfacePorts, ARackOfOursKeepsItsOwnCardAndIsKnownToThePlantByItsAddress) {
  port = open_interface_port(poller, "port", kRack).value();
  lay_cable();
  const UdpSocket socket = racks_socket({kRack, wire::kControlPort});
  ASSERT_TRUE(socket.send({{}, {kController, wire::kControlPort}, 0, Blob{7}}, Stamper::none));
  ASSERT_TRUE(turn_until([&] { return !arrivals.empty(); }));
  EXPECT_EQ(arrivals.front().source, wire::mac_of(kRack));
  EXPECT_EQ(arrivals.front().destination, wire::mac_of(kController));

  port->send(wire::build_udp_frame(buffer, {{kController, 1}, {kRack, wire::kControlPort}, 0, Blob{8}}), {}, 0);
  const auto inbox = std::make_unique<Inbox>();
  std::span<const Stamped> heard;
  ASSERT_TRUE(turn_until([&] { return !(heard = socket.arrivals(*inbox)).empty(); }));
  EXPECT_EQ(heard.front().datagram.payload.front(), 8);
}

}  // namespace
}  // namespace corvane::native
