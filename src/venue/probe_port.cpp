#include "venue/probe_port.hpp"

#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <poll.h>
#include <sys/ioctl.h>

#include "native/host_clock.hpp"
#include "venue/message.hpp"
#include "wire/frame.hpp"
#include "wire/ptp.hpp"

namespace corvane::venue {
namespace {

using native::set_option;

/// A jump counts the instructions that it skips. Frames of other VLANs, on a trunk port, are not this network's.
bool attach_filter(const Descriptor& socket) {
  constexpr auto kVlanTag = static_cast<std::uint32_t>(SKF_AD_OFF + SKF_AD_VLAN_TAG);
  constexpr auto kHasVlanTag = static_cast<std::uint32_t>(SKF_AD_OFF + SKF_AD_VLAN_TAG_PRESENT);
  sock_filter code[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kHasVlanTag),
      BPF_JUMP(BPF_JMP | BPF_JEQ, 0, 2, 0),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, kVlanTag),
      BPF_JUMP(BPF_JMP | BPF_JSET, 0xfff, 13, 0),
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, 12),  // the EtherType
      BPF_JUMP(BPF_JMP | BPF_JEQ, kEtherTypePtp, 10, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ, kEtherTypeLldp, 9, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ, wire::kEtherTypeIpv4, 0, 9),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 23),  // the IP protocol
      BPF_JUMP(BPF_JMP | BPF_JEQ, IPPROTO_IGMP, 6, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ, IPPROTO_UDP, 0, 6),
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, 36),  // the destination port
      BPF_JUMP(BPF_JMP | BPF_JEQ, wire::ptp::kEventPort, 3, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ, wire::ptp::kGeneralPort, 2, 0),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, wire::kUdpFrameOverhead),
      BPF_JUMP(BPF_JMP | BPF_JEQ, Message::kMagic, 0, 1),
      BPF_STMT(BPF_RET, wire::kMaxFrameSize),
      BPF_STMT(BPF_RET, 0),
  };
  return set_option(socket, SOL_SOCKET, SO_ATTACH_FILTER, sock_fprog{std::size(code), code});
}

}  // namespace

Result<ProbePort> ProbePort::open(const std::string& interface) {
  Result<native::Interface> found = native::Interface::find(interface, {});
  if (!found) return tl::unexpected(found.error());
  const int index = found->state().index;
  Descriptor raw(socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const sockaddr_ll address{.sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_ALL), .sll_ifindex = index};
  ifreq hardware = native::request_for(interface);
  const bool set_up = raw && attach_filter(raw) && set_option(raw, SOL_PACKET, PACKET_IGNORE_OUTGOING, 1) &&
                      set_option(raw, SOL_PACKET, PACKET_ADD_MEMBERSHIP, packet_mreq{index, PACKET_MR_ALLMULTI}) &&
                      bind(raw.number(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0 &&
                      ioctl(raw.number(), SIOCGIFHWADDR, &hardware) == 0;
  if (!set_up) return refused(fmt::format("listen on {}, which needs root or cap_net_raw", interface));
  native::enlarge_buffers(raw);
  const wire::Mac mac{load_be<std::uint64_t, 6>(reinterpret_cast<const std::uint8_t*>(hardware.ifr_hwaddr.sa_data))};
  ProbePort port(std::move(*found), std::move(raw), mac);
  return port.join(wire::ptp::kGroup).map([&](Descriptor membership) {
    port.ptp_membership_ = std::move(membership);
    return std::move(port);
  });
}

Result<Descriptor> ProbePort::join(wire::Ipv4 group) const {
  Descriptor member(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const ip_mreqn request{.imr_multiaddr = {htonl(group.bits)}, .imr_ifindex = interface_.state().index};
  if (member && set_option(member, IPPROTO_IP, IP_ADD_MEMBERSHIP, request)) return member;
  return refused(fmt::format("join a group on {}", interface_.name()));
}

bool ProbePort::send(Station to, std::uint16_t udp_port, std::uint8_t dscp, Bytes payload) const {
  wire::FrameBuffer buffer;
  const Bytes frame =
      wire::build_udp_frame(buffer, {{interface_.address(), udp_port}, {to.address, udp_port}, dscp, payload});
  wire::write_ethernet_header(buffer.data(), to.mac, mac_, wire::kEtherTypeIpv4);
  return ::send(number(), frame.data(), frame.size(), 0) >= 0;
}

std::optional<Bytes> ProbePort::receive() {
  const ssize_t size = recv(number(), buffer_.data(), buffer_.size(), 0);
  if (size < static_cast<ssize_t>(wire::kEthernetHeaderSize)) return std::nullopt;
  return Bytes(buffer_).first(static_cast<std::size_t>(size));
}

void receive_for(PerLeg<ProbePort>& ports, Duration span, const std::function<void(Leg, Bytes)>& take) {
  constexpr int kMostAtOnce = 1000;
  const TrueTime until = native::machine_now() + span;
  for (Duration left = span; left > 0ns; left = until - native::machine_now()) {
    pollfd watched[] = {{ports.red.number(), POLLIN}, {ports.blue.number(), POLLIN}};
    const timespec timeout{left / 1s, (left % 1s).count()};
    ppoll(watched, std::size(watched), &timeout, nullptr);
    for (const Leg leg : kLegs) {
      std::optional<Bytes> frame;
      for (int taken = 0; taken < kMostAtOnce && (frame = ports[leg].receive()); ++taken) take(leg, *frame);
    }
  }
}

}  // namespace corvane::venue
