// Plugs into a switch's jack and floods it, at several times the rate of a 1 Gb/s line, until it is killed.
// Usage: rogue_node JACK
#include <cstdio>
#include <thread>

#include "base/key_value.hpp"
#include "base/random.hpp"
#include "native/host_clock.hpp"
#include "ports/plug.hpp"
#include "wire/frame.hpp"
#include "wire/igmp.hpp"
#include "wire/ptp.hpp"

namespace corvane {
namespace {

constexpr std::uint32_t kNeighbours = 8;
constexpr int kRoundsInAMillisecond = 50;

void flood(ports::MemoryLink& link, wire::Ipv4 own, Random& random) {
  const Blob payload(1400);
  const TrueTime now = native::machine_now();
  wire::FrameBuffer buffer;
  const auto udp = [&](wire::Ipv4 from, wire::Endpoint to, wire::Traffic traffic) {
    return wire::build_udp_frame(buffer, {{from, 5004}, to, wire::dscp_of(traffic), payload});
  };
  for (int round = 0; round < kRoundsInAMillisecond; ++round) {
    const wire::Ipv4 neighbour{(own.bits & ~0xffU) + 1 + static_cast<std::uint32_t>(random.below(kNeighbours))};
    const wire::Ipv4 group{0xef01'0000 + static_cast<std::uint32_t>(random.below(0xffff))};
    link.out().control.write(now, udp(own, {neighbour, wire::kControlPort}, wire::Traffic::control));
    link.out().control.write(now - 1s, udp(own, {wire::kAllHosts, wire::kControlPort}, wire::Traffic::control));
    link.out().control.write(now, udp(own, {wire::ptp::kGroup, wire::ptp::kEventPort}, wire::Traffic::timing));
    link.out().media.write(now - 50ms, udp(own, {group, 5004}, wire::Traffic::audio));
    link.out().media.write(now, udp(neighbour, {group, 5004}, wire::Traffic::audio));
    for (std::size_t at = 0; at < 64; ++at) buffer.at(at) = static_cast<std::uint8_t>(random.next());
    link.out().standby_media.write(now, Bytes(buffer).first(1 + random.below(wire::kMaxFrameSize)));
  }
  link.control_bell().ring();
  link.media_bell().ring();
}

}  // namespace
}  // namespace corvane

int main(int argc, char** argv) {
  using namespace corvane;
  if (argc != 2) return 2;
  ports::Plug plug(argv[1]);
  Random random(1);
  for (;; std::this_thread::sleep_for(1ms)) {
    if (plug.attend() && plug.link()) std::fputs("flooding\n", stderr);
    if (plug.link()) flood(*plug.link(), plug.address(), random);
  }
}
