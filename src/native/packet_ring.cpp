#include "native/packet_ring.hpp"

#include <linux/filter.h>
#include <linux/if_ether.h>
#include <sys/mman.h>

#include <atomic>

#include "native/outbox.hpp"
#include "wire/classify.hpp"
#include "wire/frame.hpp"
#include "wire/igmp.hpp"
#include "wire/ptp.hpp"
#include "wire/sap.hpp"

namespace corvane::native {
namespace {

constexpr std::size_t kLineBytes = 64;
constexpr std::size_t kBlockBytes = 64 << 10;
constexpr std::size_t kFramesInBlock = kBlockBytes / PacketRing::kFrameBytes;

/// Another core wrote each frame, so it is asked for this many frames before it is needed.
constexpr std::size_t kLookAhead = 4;
constexpr std::size_t kLinesAhead = 7;

constexpr std::uint16_t kLowestMediaPort = 1024;
constexpr std::size_t kUdpChecksumAt = wire::kUdpFrameOverhead - 2;

// A virtio_net_hdr comes before each frame. Its own header file does not compile as C++.
constexpr std::size_t kVirtioHeaderBytes = 10;
constexpr std::size_t kSegmentBytesAt = 4;
constexpr std::size_t kLongestFrame = kVirtioHeaderBytes + wire::kEthernetHeaderSize + 0xffff;

bool attach_filter(const Descriptor& socket) {
  constexpr int kByte = BPF_LD | BPF_B | BPF_ABS, kHalf = BPF_LD | BPF_H | BPF_ABS;
  constexpr int kIs = BPF_JMP | BPF_JEQ | BPF_K, kAtLeast = BPF_JMP | BPF_JGE | BPF_K;
  // Each test that fails jumps to the last line, but for those that tell our own frames, tagged frames and IGMP from
  // the rest. A tag with VLAN id 0 only gives a priority (IEEE 802.1Q, 9.6).
  sock_filter program[] = {{BPF_LD | BPF_W | BPF_ABS, 0, 0, static_cast<std::uint32_t>(SKF_AD_OFF + SKF_AD_MARK)},
                           {kIs, 22, 0, FrameSocket::mark()},
                           {kByte, 0, 0, static_cast<std::uint32_t>(SKF_AD_OFF + SKF_AD_VLAN_TAG_PRESENT)},
                           {kIs, 2, 0, 0},
                           {kHalf, 0, 0, static_cast<std::uint32_t>(SKF_AD_OFF + SKF_AD_VLAN_TAG)},
                           {BPF_JMP | BPF_JSET | BPF_K, 18, 0, 0xfff},
                           {kHalf, 0, 0, 12},
                           {kIs, 0, 16, ETH_P_IP},
                           {kByte, 0, 0, 23},
                           {kIs, 0, 2, IPPROTO_IGMP},
                           {BPF_LD | BPF_W | BPF_ABS, 0, 0, 30},  // a general query's destination
                           {kIs, 11, 12, wire::kAllHosts.bits},
                           {kByte, 0, 0, 14},  // version, and a header without options
                           {kIs, 0, 10, 0x45},
                           {kByte, 0, 0, 23},
                           {kIs, 0, 8, IPPROTO_UDP},
                           {kByte, 0, 0, 30},  // the destination's first byte
                           {kAtLeast, 0, 6, 224},
                           {kHalf, 0, 0, 36},  // its port
                           {kAtLeast, 0, 4, kLowestMediaPort},
                           {kIs, 3, 0, wire::kSapPort},
                           {kIs, 2, 0, wire::kControlPort},
                           {kIs, 1, 0, wire::ptp::kVoteGroup.port},
                           {BPF_RET | BPF_K, 0, 0, 0xffff},
                           {BPF_RET | BPF_K, 0, 0, 0}};
  return set_option(socket, SOL_SOCKET, SO_ATTACH_FILTER, sock_fprog{std::size(program), program});
}

}  // namespace

bool PacketRing::takes(wire::Endpoint group) {
  return group.port >= kLowestMediaPort && group.port != wire::kSapPort && group.port != wire::kControlPort &&
         group.port != wire::ptp::kVoteGroup.port;
}

Result<PacketRing> PacketRing::open(std::size_t frames) {
  PacketRing ring;
  ring.socket_ = Descriptor(socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const auto blocks = static_cast<unsigned>(frames / kFramesInBlock + 1);
  ring.frames_ = blocks * kFramesInBlock;
  const Descriptor& it = ring.socket_;
  const tpacket_req shape{kBlockBytes, blocks, kFrameBytes, static_cast<unsigned>(ring.frames_)};
  if (!it || !attach_filter(it) || !set_option(it, SOL_PACKET, PACKET_VERSION, int{TPACKET_V2}) ||
      !set_option(it, SOL_PACKET, PACKET_VNET_HDR, 1) || !set_option(it, SOL_PACKET, PACKET_COPY_THRESH, 1) ||
      !set_option(it, SOL_PACKET, PACKET_RX_RING, shape)) {
    return refused("make a packet ring, which needs cap_net_raw");
  }
  enlarge_buffers(it);
  ring.long_frame_.resize(kLongestFrame);
  void* memory = mmap(nullptr, blocks * kBlockBytes, PROT_READ | PROT_WRITE, MAP_SHARED, it.number(), 0);
  if (memory == MAP_FAILED) return refused("map a packet ring");
  ring.memory_ = {static_cast<std::uint8_t*>(memory), Unmap{blocks * kBlockBytes}};
  return ring;
}

// Bound to all protocols, since only then does it also see what this machine sends to itself.
Result<> PacketRing::move_to(int interface_index) const {
  const sockaddr_ll address{.sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_ALL), .sll_ifindex = interface_index};
  if (bind(number(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0)
    return refused("bind a packet ring");
  return {};
}

void PacketRing::look_at_outgoing(bool looks) const {
  set_option(socket_, SOL_PACKET, PACKET_IGNORE_OUTGOING, looks ? 0 : 1);
}

// The kernel clones an outgoing frame for the socket before it runs the socket's filter.
void PacketRing::stop_taking() const {
  look_at_outgoing(false);
  sock_filter nothing{BPF_RET | BPF_K, 0, 0, 0};
  set_option(socket_, SOL_SOCKET, SO_ATTACH_FILTER, sock_fprog{1, &nothing});
}

std::uint64_t PacketRing::take_dropped() const {
  tpacket_stats counts{};
  socklen_t size = sizeof counts;
  getsockopt(number(), SOL_PACKET, PACKET_STATISTICS, &counts, &size);
  return counts.tp_drops;
}

void PacketRing::Unmap::operator()(std::uint8_t* memory) const { munmap(memory, bytes); }

tpacket2_hdr& PacketRing::frame(std::size_t ahead) const {
  const std::size_t index = next_ + ahead - (next_ + ahead >= frames_ ? frames_ : 0);
  return *reinterpret_cast<tpacket2_hdr*>(memory_.get() + index / kFramesInBlock * kBlockBytes +
                                          index % kFramesInBlock * kFrameBytes);
}

std::size_t PacketRing::waiting(std::size_t most) const {
  std::size_t count = 0;
  while (count < most && std::atomic_ref(frame(count).tp_status).load(std::memory_order_acquire) & TP_STATUS_USER)
    ++count;
  return count;
}

bool PacketRing::is_fuller_than(double part) const {
  const auto ahead = static_cast<std::size_t>(part * static_cast<double>(frames_));
  return (std::atomic_ref(frame(ahead).tp_status).load(std::memory_order_acquire) & TP_STATUS_USER) != 0;
}

// The kernel queues a whole copy of a frame that is too long for the ring.
std::size_t PacketRing::read_queued(std::span<mmsghdr> messages) const {
  const auto read = [&] {
    return recvmmsg(number(), messages.data(), static_cast<unsigned>(messages.size()), 0, nullptr);
  };
  const int count = read();
  return std::max(count < 0 ? read() : count,
                  0);  // the first call may only have said that the interface once went down
}

MutableBytes PacketRing::read_long_frame() {
  iovec span{long_frame_.data(), kLongestFrame};
  mmsghdr message{{.msg_iov = &span, .msg_iovlen = 1}};
  if (read_queued({&message, 1}) == 0) return {};
  return MutableBytes(long_frame_).first(message.msg_len).subspan(kVirtioHeaderBytes);
}

PacketRing::Entry PacketRing::at(std::size_t ahead) {
  for (std::size_t line = 1; line < kLinesAhead; ++line) {
    __builtin_prefetch(reinterpret_cast<const char*>(&frame(ahead + kLookAhead)) + line * kLineBytes);
  }
  tpacket2_hdr& header = frame(ahead);
  auto* start = reinterpret_cast<std::uint8_t*>(&header);
  const MutableBytes bytes =
      header.tp_status & TP_STATUS_COPY ? read_long_frame() : MutableBytes(start + header.tp_mac, header.tp_snaplen);
  std::uint16_t segment_bytes = 0;
  std::memcpy(&segment_bytes, start + header.tp_mac - kVirtioHeaderBytes + kSegmentBytesAt, sizeof segment_bytes);
  // The card has checked it, or it never met a card and is unfinished. Zero means that there is none to check.
  if (header.tp_status & (TP_STATUS_CSUM_VALID | TP_STATUS_CSUMNOTREADY) && bytes.size() >= wire::kUdpFrameOverhead) {
    store_be<std::uint16_t>(&bytes[kUdpChecksumAt], 0);
  }
  const std::optional<wire::Frame> opened = wire::parse_frame(bytes);
  std::optional<wire::Datagram> datagram;
  if (opened && opened->content == wire::Content::udp) datagram = opened->datagram;
  // A burst is longer than any frame. This kernel has put it together, so no cable can have damaged it.
  if (segment_bytes > 0 && segment_bytes <= wire::kMaxDatagramPayload && bytes.size() == header.tp_len)
    datagram = wire::peek_udp(bytes);
  const bool is_whole = datagram.has_value();
  if (!is_whole && opened && opened->content == wire::Content::other_ip && wire::is_first_fragment(bytes)) [[unlikely]]
    datagram = wire::peek_udp(bytes);
  return {{datagram.value_or(wire::Datagram{}), !is_whole, {header.tp_sec, header.tp_nsec}},
          reinterpret_cast<const sockaddr_ll*>(start + TPACKET_ALIGN(sizeof header))->sll_pkttype == PACKET_OUTGOING,
          opened && opened->content == wire::Content::igmp,
          is_whole ? segment_bytes : 0u,
          (header.tp_status & TP_STATUS_COPY) != 0};
}

void PacketRing::pop() {
  std::atomic_ref(frame(0).tp_status).store(TP_STATUS_KERNEL, std::memory_order_release);
  if (++next_ == frames_) next_ = 0;
}

std::int64_t PacketRing::stamp(std::size_t ahead) const {
  return std::int64_t{frame(ahead).tp_sec} * 1'000'000'000 + frame(ahead).tp_nsec;
}

void PacketRing::drop_before(std::int64_t until) {
  std::size_t long_frames = 0;
  for (; waiting(1) > 0 && stamp(0) < until; pop()) {
    __builtin_prefetch(&frame(kLookAhead));
    long_frames += (frame(0).tp_status & TP_STATUS_COPY) != 0;
  }
  while (long_frames > 0) {
    iovec span{long_frame_.data(), kVirtioHeaderBytes};
    std::array<mmsghdr, 16> messages;
    messages.fill({{.msg_iov = &span, .msg_iovlen = 1}});
    const std::size_t read = read_queued(std::span(messages).first(std::min(long_frames, messages.size())));
    long_frames -= std::max<std::size_t>(read, 1);
  }
}

void PacketRing::clear_error() const {
  int error = 0;
  socklen_t size = sizeof error;
  getsockopt(number(), SOL_SOCKET, SO_ERROR, &error, &size);
}

}  // namespace corvane::native
