#include "rig/train.hpp"

#include <linux/net_tstamp.h>

#include <algorithm>
#include <utility>

#include "base/assert.hpp"
#include "wire/classify.hpp"
#include "wire/ptp.hpp"

namespace corvane::rig {
namespace {

constexpr std::size_t kFrameAt = kProbeBytes + 4 * kProbes;

/// A longer interval does not fit its field, and a train that took so long is no use.
constexpr Duration kLongestTrain = 1s;

}  // namespace

// Numbered from the clock, so that a node's first train is not taken for the last of its former life.
TrainSender::TrainSender(RunToken run, WallClock& wall)
    : run_(run),
      wall_(wall),
      socket_(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)),
      train_(static_cast<std::uint32_t>(host_now().ns)) {
  const sockaddr_in loopback{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  const int stamps = SOF_TIMESTAMPING_SOFTWARE | SOF_TIMESTAMPING_TX_SOFTWARE | SOF_TIMESTAMPING_OPT_TSONLY;
  const bool ready = bind(socket_.number(), reinterpret_cast<const sockaddr*>(&loopback), sizeof loopback) == 0 &&
                     setsockopt(socket_.number(), SOL_SOCKET, SO_TIMESTAMPING, &stamps, sizeof stamps) == 0;
  CORVANE_ASSERT(ready);  // the launcher has opened the like
}

std::optional<TrueTime> TrainSender::send(const sockaddr_in& to, PortId far_port, Bytes frame) {
  ++train_;
  wall_.check();
  std::array<WallTime, kProbes> left;
  for (std::size_t first = 0; first < kProbes; first += kBurst) {
    const bool sent = send_burst(to, far_port, first);
    if (!collect_stamps(std::span(left).subspan(first).first<kBurst>()) || !sent) return std::nullopt;
  }
  if (wall_.check() || left.back() - left.front() > kLongestTrain) return std::nullopt;

  std::array<std::uint8_t, kLongestClosing> closing;
  write_header(closing.data(), far_port, kProbes);
  for (std::size_t i = 0; i < kProbes; ++i) {
    store_be(&closing[kProbeBytes + 4 * i], static_cast<std::uint32_t>((left.back() - left[i]).count()));
  }
  copy_bytes(frame, &closing[kFrameAt]);

  // One control message turns the stamp off, since the kernel would otherwise queue one that nobody wants.
  alignas(cmsghdr) std::array<std::uint8_t, CMSG_SPACE(sizeof(int))> control{};
  iovec bytes{closing.data(), kFrameAt + frame.size()};
  const msghdr message{const_cast<sockaddr_in*>(&to), sizeof to, &bytes, 1, control.data(), control.size()};
  *CMSG_FIRSTHDR(&message) = {CMSG_LEN(sizeof(int)), SOL_SOCKET, SO_TIMESTAMPING};
  if (sendmsg(socket_.number(), &message, 0) < 0) return std::nullopt;
  return wall_.translate(left.back());
}

void TrainSender::write_header(std::uint8_t* at, PortId far_port, std::size_t index) const {
  store_be(at, ~run_);
  store_be(at + 8, train_);
  store_be(at + 12, far_port);
  at[14] = static_cast<std::uint8_t>(index);
}

bool TrainSender::send_burst(const sockaddr_in& to, PortId far_port, std::size_t first) {
  std::array<std::array<std::uint8_t, kProbeBytes>, kBurst> probes;
  std::array<iovec, kBurst> buffers;
  std::array<mmsghdr, kBurst> messages{};
  for (std::size_t i = 0; i < kBurst; ++i) {
    write_header(probes[i].data(), far_port, first + i);
    buffers[i] = {probes[i].data(), kProbeBytes};
    messages[i].msg_hdr = {const_cast<sockaddr_in*>(&to), sizeof to, &buffers[i], 1};
  }
  return sendmmsg(socket_.number(), messages.data(), kBurst, 0) == kBurst;
}

// Loopback has stamped a datagram by the time that the send returns. Asking for more clears out any strays.
bool TrainSender::collect_stamps(std::span<WallTime, kBurst> stamps) {
  std::array<StampSpace, 2 * kBurst> spaces;
  std::array<mmsghdr, 2 * kBurst> messages{};
  for (std::size_t i = 0; i < messages.size(); ++i) {
    messages[i].msg_hdr = {.msg_control = &spaces[i], .msg_controllen = sizeof(StampSpace)};
  }
  if (recvmmsg(socket_.number(), messages.data(), messages.size(), MSG_ERRQUEUE, {}) != kBurst) return false;
  for (std::size_t i = 0; i < kBurst; ++i) {
    const std::optional<WallTime> stamp = stamp_of(messages[i].msg_hdr);
    if (!stamp) return false;
    stamps[i] = *stamp;
  }
  return true;
}

bool TrainReader::read(Bytes datagram, std::optional<TrueTime> stamp, FrameSink& sink) {
  if (datagram.size() < kProbeBytes || load_be<RunToken>(&datagram[0]) != ~run_) return false;
  const auto number = load_be<std::uint32_t>(&datagram[8]);
  const auto port = load_be<PortId>(&datagram[12]);
  const std::size_t index = datagram[14];
  const bool closing = index == kProbes && datagram.size() > kFrameAt && datagram.size() <= kLongestClosing;
  if (port >= trains_.size() || !(closing || index < kProbes)) return false;

  Train& train = trains_[port];
  if (train.number != number) train = {number};
  if (!closing) {
    train.arrived[index] = stamp;
    return true;
  }
  TrueTime soonest = TrueTime::never();
  for (std::size_t i = 0; i < kProbes; ++i) {
    const Duration ahead{load_be<std::uint32_t>(&datagram[kProbeBytes + 4 * i])};
    if (const auto arrived = std::exchange(train.arrived[i], std::nullopt))
      soonest = std::min(soonest, *arrived + ahead);
  }
  if (soonest != TrueTime::never()) sink.arrive(port, datagram.subspan(kFrameAt), soonest);
  return true;
}

bool is_timed(Bytes frame) {
  const auto datagram = wire::peek_udp(frame);
  return datagram && datagram->destination.port == wire::ptp::kEventPort;
}

}  // namespace corvane::rig
