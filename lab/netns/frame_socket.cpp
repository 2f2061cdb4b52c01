#include "netns/frame_socket.hpp"

#include <linux/if_ether.h>
#include <sys/mman.h>

namespace corvane::netns {
namespace {

constexpr unsigned kBlockBytes = 64 << 10;

sock_filter load(int field) { return {BPF_LD | BPF_W | BPF_ABS, 0, 0, static_cast<std::uint32_t>(SKF_AD_OFF + field)}; }
constexpr std::uint16_t kIfEqual = BPF_JMP | BPF_JEQ | BPF_K;
constexpr sock_filter kAccept{BPF_RET | BPF_K, 0, 0, 0xffff};
constexpr sock_filter kReject{BPF_RET | BPF_K, 0, 0, 0};

}  // namespace

void FrameSocket::Unmap::operator()(std::uint8_t* memory) const { munmap(memory, bytes); }

// A ring, because only the machine's own root may enlarge a socket's buffer.
Result<FrameSocket> FrameSocket::open_filtered(std::uint16_t ether_type, std::vector<sock_filter> program,
                                               std::size_t ring_frames) {
  FrameSocket opened;
  opened.socket_ = Descriptor(socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const auto blocks = static_cast<unsigned>(ring_frames * kFrameBytes / kBlockBytes + 1);
  const std::size_t bytes = std::size_t{blocks} * kBlockBytes;
  const tpacket_req shape{kBlockBytes, blocks, kFrameBytes, static_cast<unsigned>(bytes / kFrameBytes)};
  if (!opened.socket_ || !native::set_option(opened.socket_, SOL_PACKET, PACKET_VERSION, int{TPACKET_V2}) ||
      !native::set_option(opened.socket_, SOL_PACKET, PACKET_RX_RING, shape)) {
    return refused("make a packet ring");
  }
  void* memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, opened.number(), 0);
  if (memory == MAP_FAILED) return refused("map a packet ring");
  opened.mapping_ = {static_cast<std::uint8_t*>(memory), Unmap{bytes}};
  opened.ring_ = {opened.mapping_.get(), bytes};
  const sock_fprog filter{static_cast<std::uint16_t>(program.size()), program.data()};
  const sockaddr_ll address{.sll_family = AF_PACKET, .sll_protocol = htons(ether_type)};
  if (!native::set_option(opened.socket_, SOL_SOCKET, SO_ATTACH_FILTER, filter) ||
      bind(opened.number(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    return refused("bind a packet ring");
  }
  return opened;
}

Result<FrameSocket> FrameSocket::open(std::uint16_t ether_type, Share interfaces, std::size_t ring_frames) {
  const sock_filter divide{BPF_ALU | BPF_MOD | BPF_K, 0, 0, interfaces.divisor};
  return open_filtered(ether_type,
                       {load(SKF_AD_IFINDEX), divide, {kIfEqual, 0, 1, interfaces.remainder}, kAccept, kReject},
                       ring_frames);
}

Result<FrameSocket> FrameSocket::open_tap(std::span<const int> interfaces, std::size_t ring_frames) {
  std::vector program{load(SKF_AD_PKTTYPE), {kIfEqual, 1, 0, PACKET_OUTGOING}, kReject, load(SKF_AD_IFINDEX)};
  for (const int interface : interfaces) {
    program.insert(program.end(), {{kIfEqual, 0, 1, static_cast<std::uint32_t>(interface)}, kAccept});
  }
  program.push_back(kReject);
  return open_filtered(ETH_P_ALL, std::move(program), ring_frames);
}

FrameSocket::Arrival FrameSocket::front() const {
  const tpacket2_hdr& header = head();
  const auto* start = reinterpret_cast<const std::uint8_t*>(&header);
  const auto& from = *reinterpret_cast<const sockaddr_ll*>(start + TPACKET_ALIGN(sizeof header));
  const std::optional<TrueTime> stamped = clock_.translate({header.tp_sec, header.tp_nsec});
  return {from.sll_ifindex, stamped ? *stamped : native::machine_now(), {start + header.tp_mac, header.tp_snaplen}};
}

void FrameSocket::send(int interface, Bytes frame) const {
  const sockaddr_ll to{.sll_family = AF_PACKET, .sll_ifindex = interface};
  sendto(number(), frame.data(), frame.size(), 0, reinterpret_cast<const sockaddr*>(&to), sizeof to);
}

std::uint64_t FrameSocket::take_losses() const {
  tpacket_stats counts{};
  socklen_t size = sizeof counts;
  getsockopt(number(), SOL_PACKET, PACKET_STATISTICS, &counts, &size);
  return counts.tp_drops;
}

}  // namespace corvane::netns
