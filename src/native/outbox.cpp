#include "native/outbox.hpp"

#include <linux/if_ether.h>
#include <netinet/udp.h>

#include "base/assert.hpp"
#include "wire/frame.hpp"

namespace corvane::native {
namespace {

void count_failure(std::size_t datagrams, Outbox::Sent& tally) {
  (errno == EAGAIN || errno == ENOBUFS ? tally.overflowed : tally.refused) += datagrams;
}

}  // namespace

std::optional<FrameSocket> FrameSocket::open() {
  FrameSocket opened;
  opened.socket_ = Descriptor(socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!opened.socket_) return std::nullopt;
  enlarge_buffers(opened.socket_);
  // Before Linux 5.17 this needs cap_net_admin. Without the mark our rings take these frames, and drop them unread.
  set_option(opened.socket_, SOL_SOCKET, SO_MARK, mark());
  return opened;
}

std::uint32_t FrameSocket::mark() { return 0x4300'0000 | static_cast<std::uint32_t>(getpid()); }

Bytes Outbox::store(Bytes payload) {
  const MutableBytes place = MutableBytes(bytes_).subspan(bytes_used_, payload.size());
  copy_bytes(payload, place.data());
  bytes_used_ += payload.size();
  return place;
}

Outbox::Message& Outbox::begin_message(int socket, const wire::Datagram& datagram, Bytes bytes) {
  Message& message = messages_[count_];
  message.socket = socket;
  message.group = datagram.destination;
  message.datagrams = 1;
  message.payload_bytes = datagram.payload.size();
  message.segment_bytes = 0;
  message.span = {const_cast<std::uint8_t*>(bytes.data()), bytes.size()};
  ++datagrams_;
  return message;
}

void Outbox::add(const wire::Datagram& datagram, const UdpSocket& socket) {
  CORVANE_ASSERT(!is_full());
  Message& it = begin_message(socket.number(), datagram, store(datagram.payload));
  it.address = socket_address(datagram.destination);
  write_control(it.control.data(), IPPROTO_IP, IP_TOS, datagram.dscp << 2);
  headers_[count_++].msg_hdr = {&it.address, sizeof it.address, &it.span, 1, it.control.data(), kControlSpace};
}

void Outbox::add(const wire::Datagram& datagram, const FrameSocket& socket, int interface_index) {
  CORVANE_ASSERT(!is_full());
  const Bytes frame = wire::build_udp_frame(MutableBytes(bytes_).subspan(bytes_used_), datagram);
  bytes_used_ += frame.size();
  // The kernel writes the link's own header, with the interface's address.
  Message& it = begin_message(socket.number(), datagram, frame.subspan(wire::kEthernetHeaderSize));
  it.link_address = {
      .sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_IP), .sll_ifindex = interface_index, .sll_halen = ETH_ALEN};
  std::copy_n(frame.begin(), ETH_ALEN, it.link_address.sll_addr);
  headers_[count_++].msg_hdr = {&it.link_address, sizeof it.link_address, &it.span, 1};
}

// Only the last segment may be shorter than the first.
void Outbox::add_segment(const wire::Datagram& datagram, const UdpSocket& socket) {
  CORVANE_ASSERT(!is_full());
  const std::size_t size = datagram.payload.size();
  Message* last = count_ > 0 && can_segment_ ? &messages_[count_ - 1] : nullptr;
  if (!last || last->socket != socket.number() || last->group != datagram.destination || size > last->segment_bytes ||
      last->payload_bytes != last->datagrams * last->segment_bytes) {
    add(datagram, socket);
    messages_[count_ - 1].segment_bytes = size;
    return;
  }
  store(datagram.payload);
  ++datagrams_;
  ++last->datagrams;
  last->span.iov_len = last->payload_bytes += size;
  write_control(&last->control[kControlSpace], SOL_UDP, UDP_SEGMENT, static_cast<std::uint16_t>(last->segment_bytes));
  headers_[count_ - 1].msg_hdr.msg_controllen = 2 * kControlSpace;
}

Outbox::Sent Outbox::send() {
  Sent tally;
  for (std::size_t next = 0; next < count_;) {
    std::size_t end = next + 1;
    while (end < count_ && messages_[end].socket == messages_[next].socket) ++end;
    const int taken = sendmmsg(messages_[next].socket, &headers_[next], static_cast<unsigned>(end - next), 0);
    if (taken <= 0) {
      const bool cannot_segment =
          messages_[next].datagrams > 1 && (errno == EIO || errno == EINVAL || errno == EMSGSIZE);
      cannot_segment ? send_apart(next, tally) : count_failure(messages_[next].datagrams, tally);
      ++next;
      continue;
    }
    for (end = next + static_cast<std::size_t>(taken); next < end; ++next) {
      tally.sent += messages_[next].datagrams;
      tally.bytes += messages_[next].payload_bytes;
    }
  }
  bytes_used_ = count_ = datagrams_ = 0;
  return tally;
}

/// Some interfaces take no segments, such as those that cannot add checksums.
void Outbox::send_apart(std::size_t index, Sent& tally) {
  Message& message = messages_[index];
  headers_[index].msg_hdr.msg_controllen = kControlSpace;
  auto* const first = static_cast<std::uint8_t*>(message.span.iov_base);
  for (std::size_t at = 0; at < message.payload_bytes; at += message.segment_bytes) {
    message.span = {first + at, std::min(message.segment_bytes, message.payload_bytes - at)};
    if (sendmmsg(message.socket, &headers_[index], 1, 0) <= 0) {
      count_failure(1, tally);
      continue;
    }
    can_segment_ = false;
    ++tally.sent;
    tally.bytes += message.span.iov_len;
  }
}

}  // namespace corvane::native
