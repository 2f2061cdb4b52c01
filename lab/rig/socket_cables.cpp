#include "rig/socket_cables.hpp"

#include <linux/net_tstamp.h>
#include <linux/sock_diag.h>

#include <algorithm>
#include <climits>

#include "rig/rig_clock.hpp"

namespace corvane::rig {
namespace {

constexpr std::size_t kForeseenBytes = 2048;

sockaddr_in on_loopback(std::uint16_t udp_port) { return {AF_INET, htons(udp_port), {htonl(INADDR_LOOPBACK)}}; }

std::size_t batch_size(const Wiring& wiring) { return std::clamp<std::size_t>(4 * wiring.far_ends.size(), 16, 64); }

std::uint32_t datagrams_dropped(int socket) {
  std::array<std::uint32_t, SK_MEMINFO_VARS> memory{};
  socklen_t size = sizeof memory;
  getsockopt(socket, SOL_SOCKET, SO_MEMINFO, memory.data(), &size);
  return memory[SK_MEMINFO_DROPS];
}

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

std::uint32_t CableSocket::overflowed() const { return datagrams_dropped(descriptor()); }

Duration measure_kernel_lateness() {
  constexpr Duration kUnmeasured = 1us;  // more than any show allows for
  struct Arrival final : FrameSink {
    void arrive(PortId /*port*/, Bytes /*frame*/, TrueTime arrival) override { at = arrival; }
    std::optional<TrueTime> at;
  };
  const Result<CableSocket> socket = CableSocket::open(1 << 16);
  if (!socket || !socket->stamp_arrivals()) return kUnmeasured;
  WallClock wall([] { return WallTime{}; });  // a step spoils one train, which the median leaves out
  TrainSender sender(0, wall);
  TrainReader reader(0, 1);
  std::array<std::uint8_t, kLongestClosing> datagram{};
  std::array<Duration, 15> delays{};
  for (Duration& delay : delays) {
    const std::optional<TrueTime> left = sender.send(on_loopback(socket->udp_port()), 0, Bytes(datagram).first(1));
    Arrival arrival;
    for (std::size_t i = 0; i <= kProbes; ++i) {
      StampSpace space;
      iovec buffer{datagram.data(), datagram.size()};
      msghdr message{.msg_iov = &buffer, .msg_iovlen = 1, .msg_control = &space, .msg_controllen = sizeof space};
      const ssize_t size = recvmsg(socket->descriptor(), &message, 0);
      if (size < 0) break;
      if (const std::optional<WallTime> stamp = stamp_of(message))
        reader.read(Bytes(datagram).first(static_cast<std::size_t>(size)), wall.translate(*stamp), arrival);
    }
    delay = left && arrival.at ? *arrival.at - *left : kUnmeasured;
  }
  std::ranges::sort(delays);
  return std::max(delays[delays.size() / 2], 1ns);
}

SocketCables::Batch::Batch(std::size_t size) : buffers(size), messages(size), receivers(size) {
  for (std::size_t i = 0; i < size; ++i) {
    messages[i].msg_hdr.msg_iov = &buffers[i];
    messages[i].msg_hdr.msg_iovlen = 1;
  }
}

SocketCables::Stamping::Stamping(const Wiring& wiring, const HostClocks& clocks)
    : clock(clocks.monotonic),
      wall(clocks.wall, clocks.monotonic),
      sender(wiring.run, wall),
      reader(wiring.run, static_cast<PortId>(wiring.far_ends.size())) {}

SocketCables::SocketCables(Wiring wiring, const std::optional<HostClocks>& kernel_stamps)
    : wiring_(std::move(wiring)),
      reader_(wiring_.run, static_cast<PortId>(wiring_.far_ends.size())),
      outgoing_(wiring_.far_ends.size()),
      inbox_(std::max(wiring_.bundle_bytes, kLongestClosing)) {
  if (kernel_stamps) stamping_.emplace(wiring_, *kernel_stamps);
  for (const FarEnd& end : wiring_.far_ends) {
    addresses_.push_back(on_loopback(end.udp_port));
    writers_.emplace_back(wiring_.run, end.port, wiring_.bundle_bytes);
  }
}

SocketCables::SocketCables(Wiring wiring, Lockstep lockstep, NodeId node) : SocketCables(std::move(wiring)) {
  lockstep_ = lockstep;
  incoming_ = &lockstep.datagrams(node);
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
  outgoing_.receivers[slot] = wiring_.far_ends[port].node;
}

void SocketCables::ship(std::size_t staged) {
  for (std::size_t done = 0; done < staged;) {
    const int sent = sendmmsg(wiring_.sockets[0], &outgoing_.messages[done], static_cast<unsigned>(staged - done), 0);
    if (sent <= 0) ++totals_.unsent;
    for (int i = 0; lockstep_ && i < sent; ++i) ++lockstep_->datagrams(outgoing_.receivers[done + i]).sent;
    done += static_cast<std::size_t>(std::max(sent, 1));
  }
}

void SocketCables::foresee(Forecast& forecast, bool /*sends*/) const {
  forecast.will_read(this, sizeof *this);
  forecast.will_read(wiring_.sockets.data());
  forecast.will_write(inbox_.data(), kForeseenBytes);
}

bool SocketCables::receive(FrameSink& sink) {
  bool more = false;
  const std::uint64_t junk_before = totals_.junk;
  if (stamping_) stamping_->wall.begin_pass();
  for (const int socket : wiring_.sockets) {
    std::size_t left = batch_size(wiring_);
    while (left > 0 && (stamping_ ? receive_stamped(socket, sink) : receive_plain(socket, sink))) --left;
    more |= left == 0;
    if (incoming_) incoming_->read += batch_size(wiring_) - left;
  }
  if (incoming_) incoming_->read -= totals_.junk - junk_before;  // which no node sent
  if (stamping_) stamping_->wall.end_pass(!more);
  return more || (incoming_ && awaits_datagrams());
}

bool SocketCables::awaits_datagrams() {
  if (incoming_->read + overflowed_ >= incoming_->sent) return false;
  overflowed_ = 0;
  for (const int socket : wiring_.sockets) overflowed_ += datagrams_dropped(socket);
  return incoming_->read + overflowed_ < incoming_->sent;
}

// One at a time, into the same buffer. A system call costs less than the cold buffers of a batch do.
bool SocketCables::receive_plain(int socket, FrameSink& sink) {
  const ssize_t size = recv(socket, inbox_.data(), inbox_.size(), MSG_TRUNC);
  if (size < 0) return false;
  const auto bytes = static_cast<std::size_t>(size);
  if (bytes > inbox_.size() || !reader_.read({inbox_.data(), bytes}, sink)) ++totals_.junk;
  return true;
}

bool SocketCables::receive_stamped(int socket, FrameSink& sink) {
  StampSpace space;
  iovec buffer{inbox_.data(), inbox_.size()};
  msghdr message{.msg_iov = &buffer, .msg_iovlen = 1, .msg_control = &space, .msg_controllen = sizeof space};
  const ssize_t size = recvmsg(socket, &message, 0);
  WallClock& wall = stamping_->wall;
  wall.check();
  if (size < 0) return false;
  const Bytes datagram(inbox_.data(), static_cast<std::size_t>(size));
  const std::optional<WallTime> stamp = stamp_of(message);
  const auto roughly = [&] { return std::max(wall.roughly(stamp, stamping_->clock.now()), TrueTime{}); };
  const bool sound =
      (message.msg_flags & MSG_TRUNC) == 0 &&
      (stamping_->reader.read(datagram, wall.exactly(stamp), sink) || reader_.read(datagram, sink, roughly()));
  if (!sound) ++totals_.junk;
  return true;
}

}  // namespace corvane::rig
