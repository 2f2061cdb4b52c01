#include "worlds/rig/socket_cables.hpp"

#include <linux/net_tstamp.h>
#include <linux/sock_diag.h>

#include <algorithm>
#include <climits>

#include "worlds/rig/rig_clock.hpp"

namespace corvane::rig {
namespace {

sockaddr_in on_loopback(std::uint16_t udp_port) { return {AF_INET, htons(udp_port), {htonl(INADDR_LOOPBACK)}}; }

std::size_t batch_size(const Wiring& wiring) { return std::clamp<std::size_t>(4 * wiring.far_ends.size(), 16, 64); }

std::size_t longest_datagram(const Wiring& wiring) { return std::max(wiring.bundle_bytes, kLongestClosing); }

}  // namespace

Result<CableSocket> CableSocket::open(std::size_t backlog_bytes) {
  Descriptor made(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const sockaddr_in any_port = on_loopback(0);
  if (!made || bind(made.number(), reinterpret_cast<const sockaddr*>(&any_port), sizeof any_port) != 0) {
    return refused("open a UDP socket on loopback for a cable");
  }
  // The kernel doubles this for its own overhead. Only a privileged user may go beyond net.core.rmem_max.
  const int bytes = static_cast<int>(std::min<std::size_t>(backlog_bytes, INT_MAX / 2));
  if (setsockopt(made.number(), SOL_SOCKET, SO_RCVBUFFORCE, &bytes, sizeof bytes) != 0) {
    setsockopt(made.number(), SOL_SOCKET, SO_RCVBUF, &bytes, sizeof bytes);
  }
  return CableSocket(std::move(made));
}

Result<> CableSocket::stamp_arrivals() const {
  const int stamps = SOF_TIMESTAMPING_SOFTWARE | SOF_TIMESTAMPING_RX_SOFTWARE;
  if (setsockopt(descriptor(), SOL_SOCKET, SO_TIMESTAMPING, &stamps, sizeof stamps) == 0) return {};
  return refused("have the kernel stamp datagrams (leave out --timestamps kernel)");
}

std::uint16_t CableSocket::udp_port() const {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  getsockname(descriptor(), reinterpret_cast<sockaddr*>(&address), &size);
  return ntohs(address.sin_port);
}

std::size_t CableSocket::backlog_bytes() const {
  int bytes = 0;
  socklen_t size = sizeof bytes;
  getsockopt(descriptor(), SOL_SOCKET, SO_RCVBUF, &bytes, &size);
  return static_cast<std::size_t>(bytes) / 2;
}

std::uint32_t CableSocket::overflowed() const {
  std::array<std::uint32_t, SK_MEMINFO_VARS> memory{};
  socklen_t size = sizeof memory;
  getsockopt(descriptor(), SOL_SOCKET, SO_MEMINFO, memory.data(), &size);
  return memory[SK_MEMINFO_DROPS];
}

SocketCables::Batch::Batch(std::size_t size) : buffers(size), messages(size) {
  for (std::size_t i = 0; i < size; ++i) {
    messages[i].msg_hdr.msg_iov = &buffers[i];
    messages[i].msg_hdr.msg_iovlen = 1;
  }
}

SocketCables::Stamping::Stamping(const Wiring& wiring, const HostClocks& clocks)
    : clock(clocks.monotonic),
      wall(clocks.wall, clocks.monotonic),
      sender(wiring.run, wall),
      reader(wiring.run, static_cast<PortId>(wiring.far_ends.size())),
      spaces(batch_size(wiring)) {}

SocketCables::SocketCables(Wiring wiring, const std::optional<HostClocks>& kernel_stamps)
    : wiring_(std::move(wiring)),
      reader_(wiring_.run, static_cast<PortId>(wiring_.far_ends.size())),
      outgoing_(wiring_.far_ends.size()),
      incoming_(batch_size(wiring_)),
      inbox_(batch_size(wiring_) * longest_datagram(wiring_)) {
  if (kernel_stamps) stamping_.emplace(wiring_, *kernel_stamps);
  for (const FarEnd& end : wiring_.far_ends) {
    addresses_.push_back(on_loopback(end.udp_port));
    writers_.emplace_back(wiring_.run, end.port, wiring_.bundle_bytes);
  }
  for (std::size_t i = 0; i < incoming_.buffers.size(); ++i) {
    incoming_.buffers[i] = {&inbox_[i * longest_datagram(wiring_)], longest_datagram(wiring_)};
    if (!stamping_) continue;
    incoming_.messages[i].msg_hdr.msg_control = &stamping_->spaces[i];
    incoming_.messages[i].msg_hdr.msg_controllen = sizeof(StampSpace);
  }
}

void SocketCables::send(PortId port, Bytes frame, TrueTime arrival) {
  writers_[port].add(frame, arrival, [&] {
    stage(0, port);
    ship(1);
  });
}

std::optional<TrueTime> SocketCables::send_stamped(PortId port, Bytes frame) {
  const std::optional<TrueTime> left = stamping_->sender.send(addresses_[port], wiring_.far_ends[port].port, frame);
  if (!left) ++totals_.unsent;
  return left;
}

// A datagram costs as much as twenty frames, so a host gets one for each of its own turns, not for each of the
// switch's.
void SocketCables::flush(TrueTime next_turn) {
  const TrueTime since = std::min(std::exchange(this_turn_, next_turn), next_turn - 1ns);
  std::size_t staged = 0;
  for (PortId port = 0; port < writers_.size(); ++port) {
    if (writers_[port].empty() || next_tick(since, wiring_.far_ends[port].tick) > next_turn) continue;
    stage(staged++, port);
  }
  ship(staged);
}

void SocketCables::stage(std::size_t slot, PortId port) {
  const Bytes bundle = writers_[port].take(stamping_ ? stamping_->clock.now() : TrueTime{});
  outgoing_.buffers[slot] = {const_cast<std::uint8_t*>(bundle.data()), bundle.size()};
  outgoing_.messages[slot].msg_hdr.msg_name = &addresses_[port];
  outgoing_.messages[slot].msg_hdr.msg_namelen = sizeof(sockaddr_in);
}

void SocketCables::ship(std::size_t staged) {
  for (std::size_t done = 0; done < staged;) {
    const int sent = sendmmsg(wiring_.sockets[0], &outgoing_.messages[done], static_cast<unsigned>(staged - done), 0);
    if (sent <= 0) ++totals_.unsent;
    done += static_cast<std::size_t>(std::max(sent, 1));
  }
}

bool SocketCables::receive(FrameSink& sink) {
  bool more = false;
  if (stamping_) stamping_->wall.begin_pass();
  for (const int socket : wiring_.sockets) more |= receive_batch(socket, sink) == incoming_.messages.size();
  if (stamping_) stamping_->wall.end_pass(!more);
  return more;
}

std::size_t SocketCables::receive_batch(int socket, FrameSink& sink) {
  const auto room = static_cast<unsigned>(incoming_.messages.size());
  const auto count = static_cast<std::size_t>(std::max(0, recvmmsg(socket, incoming_.messages.data(), room, 0, {})));
  if (stamping_) stamping_->wall.check();
  for (std::size_t i = 0; i < count; ++i) {
    mmsghdr& message = incoming_.messages[i];
    const Bytes datagram(&inbox_[i * longest_datagram(wiring_)], message.msg_len);
    if ((message.msg_hdr.msg_flags & MSG_TRUNC) != 0 || !read(datagram, message.msg_hdr, sink)) ++totals_.junk;
    if (stamping_) message.msg_hdr.msg_controllen = sizeof(StampSpace);
  }
  return count;
}

bool SocketCables::read(Bytes datagram, const msghdr& message, FrameSink& sink) {
  if (!stamping_) return reader_.read(datagram, sink);
  const std::optional<WallTime> stamp = stamp_of(message);
  return stamping_->reader.read(datagram, stamping_->wall.exactly(stamp), sink) ||
         reader_.read(datagram, sink, std::max(stamping_->wall.roughly(stamp, stamping_->clock.now()), TrueTime{}));
}

}  // namespace corvane::rig
