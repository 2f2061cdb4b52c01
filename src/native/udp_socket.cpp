#include "native/udp_socket.hpp"

#include <linux/errqueue.h>
#include <linux/net_tstamp.h>

#include <cstring>

namespace corvane::native {
namespace {

template <class T>
T content_of(const cmsghdr* message) {
  T value;
  std::memcpy(&value, CMSG_DATA(message), sizeof value);
  return value;
}

}  // namespace

void read_control(msghdr& header, Stamped& into) {
  for (cmsghdr* each = CMSG_FIRSTHDR(&header); each != nullptr; each = CMSG_NXTHDR(&header, each)) {
    if (each->cmsg_level == SOL_SOCKET && each->cmsg_type == SCM_TIMESTAMPING) {
      const auto stamps = content_of<scm_timestamping>(each);
      into.by_kernel = stamps.ts[0];
      into.by_card = stamps.ts[2];
    } else if (each->cmsg_level == IPPROTO_IP && each->cmsg_type == IP_PKTINFO) {
      into.datagram.destination.address = {ntohl(content_of<in_pktinfo>(each).ipi_addr.s_addr)};
    }
  }
}

bool ask_for_stamps(const Descriptor& socket) {
  const int stamping = SOF_TIMESTAMPING_SOFTWARE | SOF_TIMESTAMPING_RX_SOFTWARE | SOF_TIMESTAMPING_RAW_HARDWARE |
                       SOF_TIMESTAMPING_RX_HARDWARE | SOF_TIMESTAMPING_OPT_TX_SWHW;
  return set_option(socket, SOL_SOCKET, SO_TIMESTAMPING, stamping);
}

void write_stamp_request(char* place, Stamper stamper) {
  write_control(place, SOL_SOCKET, SO_TIMESTAMPING,
                (stamper != Stamper::kernel ? SOF_TIMESTAMPING_TX_HARDWARE : 0) |
                    (stamper != Stamper::card ? SOF_TIMESTAMPING_TX_SOFTWARE : 0));
}

std::span<const Stamped> Inbox::fill(int socket, std::uint16_t udp_port, int flags) {
  for (std::size_t i = 0; i < kBatch; ++i) {
    Slot& slot = slots_[i];
    slot.span = {slot.bytes.data(), slot.bytes.size()};
    headers_[i].msg_hdr = {&slot.source, sizeof slot.source, &slot.span, 1, slot.control.data(), slot.control.size()};
  }
  const auto count = static_cast<std::size_t>(std::max(0, recvmmsg(socket, headers_.data(), kBatch, flags, nullptr)));
  for (std::size_t i = 0; i < count; ++i) {
    const Slot& slot = slots_[i];
    batch_[i] = {.datagram = {.source = {{ntohl(slot.source.sin_addr.s_addr)}, ntohs(slot.source.sin_port)},
                              .destination = {.port = udp_port},
                              .payload = Bytes(slot.bytes).first(headers_[i].msg_len)},
                 .truncated = headers_[i].msg_len > wire::kMaxDatagramPayload};
    read_control(headers_[i].msg_hdr, batch_[i]);
  }
  return std::span(batch_).first(count);
}

Result<UdpSocket> UdpSocket::open(int interface_index, wire::Endpoint local) {
  UdpSocket opened;
  opened.socket_ = Descriptor(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  opened.udp_port_ = local.port;
  const Descriptor& it = opened.socket_;
  // IP_FREEBIND, because an interface that is plugged in again gets its address only later.
  const bool set_up = it && set_option(it, SOL_SOCKET, SO_BINDTOIFINDEX, interface_index) &&
                      set_option(it, SOL_SOCKET, SO_REUSEADDR, 1) && set_option(it, IPPROTO_IP, IP_FREEBIND, 1) &&
                      ask_for_stamps(it) && set_option(it, IPPROTO_IP, IP_PKTINFO, 1) &&
                      set_option(it, IPPROTO_IP, IP_MULTICAST_TTL, 32);
  if (!set_up) return refused("set up a UDP socket");
  enlarge_buffers(it);

  const sockaddr_in address = socket_address(local);
  if (bind(it.number(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0) return opened;
  if (errno != EACCES) return refused(fmt::format("use UDP port {}", local.port));
  return fail("UDP port {} needs a privilege; grant it with: setcap cap_net_bind_service,cap_net_admin+ep corvane",
              local.port);
}

bool UdpSocket::send(const wire::Datagram& datagram, Stamper stamper) const {
  alignas(cmsghdr) std::array<char, 2 * kControlSpace> control{};
  write_control(control.data(), IPPROTO_IP, IP_TOS, datagram.dscp << 2);
  write_stamp_request(&control[kControlSpace], stamper);

  sockaddr_in destination = socket_address(datagram.destination);
  iovec span{const_cast<std::uint8_t*>(datagram.payload.data()), datagram.payload.size()};
  const msghdr header{&destination,   sizeof destination,
                      &span,          1,
                      control.data(), stamper == Stamper::none ? kControlSpace : 2 * kControlSpace};
  return sendmsg(number(), &header, 0) >= 0;
}

}  // namespace corvane::native
