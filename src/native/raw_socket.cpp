#include "native/raw_socket.hpp"

#include <fcntl.h>
#include <linux/ethtool.h>
#include <linux/filter.h>
#include <linux/if_packet.h>
#include <linux/if_tun.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/uio.h>

#include "wire/checksum.hpp"
#include "wire/classify.hpp"
#include "wire/stream_group.hpp"

namespace corvane::native {
namespace {

/// The kernel's virtio_net_hdr, whose own header is not valid C++. It goes before each frame.
struct Offload {
  std::uint8_t flags;
  std::uint8_t segmentation;
  std::uint16_t header_size;
  std::uint16_t segment_size;
  std::uint16_t checksum_from;
  std::uint16_t checksum_offset;
};

constexpr std::uint8_t kChecksumUnfinished = 1;
constexpr std::size_t kLongestBurst = wire::kEthernetHeaderSize + 0xffff;

bool is_tap(const std::string& interface) {
  const Descriptor control(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ethtool_drvinfo driver{.cmd = ETHTOOL_GDRVINFO};
  ifreq request = request_for(interface, &driver);
  return ioctl(control.number(), SIOCETHTOOL, &request) == 0 && std::string_view(driver.driver) == "tun";
}

Result<Descriptor> attach_to_tap(const std::string& interface) {
  Descriptor tap(::open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  ifreq request = request_for(interface);
  request.ifr_flags = IFF_TAP | IFF_NO_PI | IFF_VNET_HDR;
  if (!tap || ioctl(tap.number(), TUNSETIFF, &request) != 0) return refused("attach to the tap " + interface);
  return tap;
}

/// Frames of another VLAN are left out. A tag with VLAN id 0 only gives a priority (IEEE 802.1Q, 9.6).
bool attach_filter(const Descriptor& socket, RawSocket::Takes takes) {
  constexpr int kByte = BPF_LD | BPF_B | BPF_ABS, kHalf = BPF_LD | BPF_H | BPF_ABS;
  constexpr int kIs = BPF_JMP | BPF_JEQ | BPF_K, kReturn = BPF_RET | BPF_K;
  // The last three lines are for streams, for all else, and for other VLANs.
  sock_filter program[] = {{kByte, 0, 0, static_cast<std::uint32_t>(SKF_AD_OFF + SKF_AD_VLAN_TAG_PRESENT)},
                           {kIs, 2, 0, 0},
                           {kHalf, 0, 0, static_cast<std::uint32_t>(SKF_AD_OFF + SKF_AD_VLAN_TAG)},
                           {BPF_JMP | BPF_JSET | BPF_K, 16, 0, 0xfff},
                           {kHalf, 0, 0, 12},
                           {kIs, 0, 13, wire::kEtherTypeIpv4},
                           {kByte, 0, 0, 14},  // version, and a header without options
                           {kIs, 0, 11, 0x45},
                           {kByte, 0, 0, 23},
                           {kIs, 0, 9, IPPROTO_UDP},
                           {kByte, 0, 0, 30},  // the destination's first byte
                           {BPF_JMP | BPF_JGE | BPF_K, 0, 7, 224},
                           {kHalf, 0, 0, 36},  // its port
                           {kIs, 5, 0, wire::ptp::kEventPort},
                           {kIs, 4, 0, wire::ptp::kGeneralPort},
                           {kIs, 3, 0, wire::ptp::kVoteGroup.port},
                           {kIs, 2, 0, wire::kSapPort},
                           {kIs, 1, 0, wire::kControlPort},
                           {kReturn, 0, 0, takes == RawSocket::Takes::others ? 0u : ~0u},
                           {kReturn, 0, 0, takes == RawSocket::Takes::streams ? 0u : ~0u},
                           {kReturn, 0, 0, 0}};
  return set_option(socket, SOL_SOCKET, SO_ATTACH_FILTER, sock_fprog{std::size(program), program});
}

/// A sender on this machine leaves its checksum to a network card, and a veth has none.
void finish_checksum(MutableBytes frame, const Offload& offload) {
  const std::size_t field = std::size_t{offload.checksum_from} + offload.checksum_offset;
  if ((offload.flags & kChecksumUnfinished) == 0 || field + 2 > frame.size()) return;
  const std::uint16_t checksum = wire::internet_checksum(frame.subspan(offload.checksum_from));
  store_be<std::uint16_t>(&frame[field], checksum == 0 ? 0xffff : checksum);
}

}  // namespace

RawSocket::RawSocket(Descriptor descriptor, bool is_tap)
    : descriptor_(std::move(descriptor)), is_tap_(is_tap), buffer_(kLongestBurst) {}

Result<RawSocket> RawSocket::open(Takes takes) {
  Descriptor raw(socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!raw || !attach_filter(raw, takes) || !set_option(raw, SOL_PACKET, PACKET_VNET_HDR, 1) ||
      !set_option(raw, SOL_PACKET, PACKET_IGNORE_OUTGOING, 1) || !ask_for_stamps(raw)) {
    return refused("take frames from an interface, which needs cap_net_raw");
  }
  enlarge_buffers(raw);
  return RawSocket(std::move(raw), false);
}

Result<> RawSocket::move_to(int interface_index) const {
  const packet_mreq everything{.mr_ifindex = interface_index, .mr_type = PACKET_MR_PROMISC};
  const sockaddr_ll address{.sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_ALL), .sll_ifindex = interface_index};
  if (!set_option(descriptor_, SOL_PACKET, PACKET_ADD_MEMBERSHIP, everything) ||
      bind(number(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    return refused("take the interface's frames");
  }
  return {};
}

Result<RawSocket> RawSocket::attach_to(const std::string& interface, int index) {
  if (is_tap(interface))
    return attach_to_tap(interface).map([](Descriptor tap) { return RawSocket(std::move(tap), true); });
  Result<RawSocket> opened = open(Takes::all);
  const Result<> moved = opened.and_then([&](const RawSocket& it) { return it.move_to(index); });
  if (!moved) return fail("{}: {}", interface, moved.error().message);
  return opened;
}

bool RawSocket::send(Bytes frame, Stamper stamper) const {
  Offload none{};
  std::array<iovec, 2> parts{{{&none, sizeof none}, {const_cast<std::uint8_t*>(frame.data()), frame.size()}}};
  if (is_tap_ || stamper == Stamper::none) return writev(number(), parts.data(), parts.size()) >= 0;
  alignas(cmsghdr) std::array<char, kControlSpace> control{};
  write_stamp_request(control.data(), stamper);
  const msghdr header{nullptr, 0, parts.data(), parts.size(), control.data(), control.size()};
  return sendmsg(number(), &header, 0) >= 0;
}

std::optional<Stamped> RawSocket::receive() {
  if (!burst_.datagram.payload.empty()) return next_segment();
  Offload offload{};
  std::array<iovec, 2> parts{{{&offload, sizeof offload}, {buffer_.data(), buffer_.size()}}};
  alignas(cmsghdr) std::array<char, 128> control{};
  msghdr header{nullptr, 0, parts.data(), parts.size(), control.data(), control.size()};
  const ssize_t size = (is_tap_ ? readv(number(), parts.data(), parts.size()) : recvmsg(number(), &header, 0)) -
                       static_cast<ssize_t>(sizeof offload);
  if (size < 0) return {};
  Stamped stamped;
  if (!is_tap_) read_control(header, stamped);
  const MutableBytes frame(buffer_.data(), static_cast<std::size_t>(size));
  const std::optional<wire::Datagram> datagram = wire::peek_udp(frame);
  if (offload.segment_size > 0 && offload.segment_size <= wire::kMaxDatagramPayload && datagram) {
    burst_ = stamped;
    burst_.datagram = *datagram;
    segment_bytes_ = offload.segment_size;
    return next_segment();
  }
  if (frame.size() > wire::kMaxFrameSize) return stamped;
  finish_checksum(frame, offload);
  stamped.datagram.payload = frame;
  return stamped;
}

Stamped RawSocket::next_segment() {
  Stamped segment = burst_;
  Bytes& rest = burst_.datagram.payload;
  segment.datagram.payload = rest.first(std::min(rest.size(), segment_bytes_));
  rest = rest.subspan(segment.datagram.payload.size());
  segment.datagram.payload = wire::build_udp_frame(segment_, segment.datagram);
  std::copy_n(buffer_.begin(), wire::kEthernetHeaderSize, segment_.begin());
  return segment;
}

}  // namespace corvane::native
