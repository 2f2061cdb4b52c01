// One end of bench/trunk-cost. It sends or takes so many frames in each millisecond, and prints what that cost it.
//
// Usage: trunk_cost send|receive trunk|vxlan FRAME_BYTES FRAMES_EACH_MS MTU SECONDS
#include <net/if.h>
#include <netinet/in.h>
#include <netpacket/packet.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <thread>

#include "native/host_clock.hpp"
#include "trunk/udp_port.hpp"
#include "wire/frame.hpp"

namespace corvane {
namespace {

constexpr wire::Endpoint kReceiver{wire::Ipv4::of(10, 0, 0, 2), 7400};

/// One turn: sends `count` copies of `frame`, and gives how many frames have come.
using Turn = std::function<std::size_t(Bytes frame, std::size_t count)>;

struct Counter final : ports::Port::Receiver {
  void arrived(Bytes /*frame*/, TrueTime /*at*/) override { ++frames; }
  void departed(platform::StampTag /*tag*/, TrueTime /*at*/) override {}

  std::size_t frames = 0;
};

Turn on_a_trunk(ports::Poller& poller, bool sends, std::size_t mtu) {
  const trunk::Settings settings{1, {{1}}, sends ? std::optional(kReceiver) : std::nullopt, mtu, 100ms, 4'000'000'000};
  const std::shared_ptr<ports::Port> port = trunk::UdpPorts({{}, kReceiver.port}).open(poller, "", settings).value();
  Turn turn = [port](Bytes frame, std::size_t count) {
    const TrueTime now = native::machine_now();
    Counter counter;
    port->receive(now, 100'000, counter);
    for (; count > 0; --count) port->send(frame, now, platform::kNoStamp);
    port->flush(now);
    return counter.frames;
  };
  for (; !port->has_carrier(); std::this_thread::sleep_for(1ms)) turn({}, 0);
  return turn;
}

/// As a node does it, by a packet socket on the interface "leg", in batches.
Turn on_a_bridge() {
  constexpr std::size_t kBatch = 1024;
  const sockaddr_ll leg{AF_PACKET, htons(wire::kEtherTypeIpv4), static_cast<int>(if_nametoindex("leg"))};
  const int own = socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK, 0);
  CORVANE_ASSERT(bind(own, reinterpret_cast<const sockaddr*>(&leg), sizeof leg) == 0);
  const int buffer = 32 << 20;
  if (setsockopt(own, SOL_SOCKET, SO_RCVBUFFORCE, &buffer, sizeof buffer) != 0)
    setsockopt(own, SOL_SOCKET, SO_RCVBUF, &buffer, sizeof buffer);
  return [own, messages = std::vector<mmsghdr>(kBatch), room = wire::FrameBuffer{}](Bytes frame,
                                                                                    std::size_t count) mutable {
    iovec part{const_cast<std::uint8_t*>(frame.data()), frame.size()};
    if (count == 0) part = {room.data(), room.size()};
    for (mmsghdr& message : std::span(messages).first(count > 0 ? count : kBatch))
      message.msg_hdr.msg_iov = &part, message.msg_hdr.msg_iovlen = 1;
    if (count > 0) sendmmsg(own, messages.data(), count, 0);
    return static_cast<std::size_t>(count > 0 ? 0 : std::max(recvmmsg(own, messages.data(), kBatch, 0, nullptr), 0));
  };
}

double thread_seconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

void run(const std::vector<std::string>& words) {
  spdlog::set_level(spdlog::level::off);
  const bool sends = words.at(0) == "send";
  const std::vector<std::uint8_t> payload(std::stoul(words.at(2)) - wire::kUdpFrameOverhead);
  const std::size_t count = sends ? std::stoul(words.at(3)) : 0;
  wire::FrameBuffer buffer;
  const Bytes frame = wire::build_udp_frame(buffer, {{{1}, 5004}, {wire::Ipv4::of(239, 1, 0, 1), 5004}, 34, payload});
  ports::Poller poller;
  const Turn turn = words.at(1) == "trunk" ? on_a_trunk(poller, sends, std::stoul(words.at(4))) : on_a_bridge();

  // The first second warms the caches and the trunk's store, and the receiver outlasts the sender.
  const int measured = 1000 * std::stoi(words.at(5));
  std::size_t frames = 0;
  double cost = 0;
  auto due = std::chrono::steady_clock::now();
  for (int tick = -1000; tick < measured + 1000; ++tick) {
    if (tick == 0) cost -= thread_seconds();
    if (tick == measured) cost += thread_seconds();
    const bool flows = tick >= -500 && tick < measured + 500;
    frames += turn(frame, flows ? count : 0) + (flows ? count : 0);
    std::this_thread::sleep_until(due += 1ms);
  }
  fmt::print("{} {}\n", cost, frames);
}

}  // namespace
}  // namespace corvane

int main(int count, char** words) { corvane::run({words + 1, words + count}); }
