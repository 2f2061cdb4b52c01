#include "native/kernel_media_leg.hpp"

#include <linux/sock_diag.h>

#include <algorithm>
#include <array>

#include "wire/rtp.hpp"

namespace corvane::native {
namespace {

/// So that two steps of the system's clock do not pass for one.
constexpr Duration kComparisonInterval = 25ms;

bool is_socket_fuller_than(const UdpSocket& socket, double part) {
  std::array<std::uint32_t, SK_MEMINFO_VARS> bytes{};
  socklen_t size = sizeof bytes;
  getsockopt(socket.number(), SOL_SOCKET, SO_MEMINFO, bytes.data(), &size);
  return bytes[SK_MEMINFO_RMEM_ALLOC] > part * bytes[SK_MEMINFO_RCVBUF];
}

}  // namespace

void KernelMediaLeg::update(TrueTime now) {
  links_.update();
  if (now < comparison_due_) return;
  comparison_due_ = now + kComparisonInterval;
  system_clock_.compare();
}

void KernelMediaLeg::send(const wire::Datagram& datagram, bool is_of_a_burst) {
  const Links& links = links_.get();
  if (links.senders.empty() || !links.carrier) return counts().no_carrier.add(1);
  // The pairing port changes with either leg's address, and the engine and this leg hear of that at different moments.
  // Meanwhile the packet goes from the pairing port that this leg has, which is its highest.
  auto socket = links.senders.find(datagram.source.port);
  if (socket == links.senders.end()) --socket;
  if (links.outbox->is_full()) flush();
  if (is_of_a_burst) return links.outbox->add_segment(datagram, *socket->second);
  const wire::Ipv4 group = datagram.destination.address;
  if (!links.frames || !group.is_multicast() || std::ranges::binary_search(links.local_groups, group.bits))
    return links.outbox->add(datagram, *socket->second);
  wire::Datagram whole = datagram;
  whole.source = {links.address, socket->second->udp_port()};
  links.outbox->add(whole, *links.frames, links.interface_index);
}

void KernelMediaLeg::flush() {
  Outbox* outbox = links_.get().outbox.get();
  if (outbox == nullptr || outbox->is_empty()) return;
  const Outbox::Sent tally = outbox->send();
  counts().frames_out.add(tally.sent);
  counts().bytes_out.add(tally.bytes);
  counts().overflowed.add(tally.overflowed);
  counts().no_carrier.add(tally.refused);
}

TrueTime KernelMediaLeg::watch(std::vector<pollfd>& watched) {
  for (const SharedSocket& socket : links_.get().receivers)
    watched.push_back({.fd = socket->number(), .events = POLLIN});
  for (const auto& ring : links_.get().rings) watched.push_back({.fd = ring->number(), .events = POLLIN});
  return TrueTime::never();
}

Haul KernelMediaLeg::collect(std::span<const pollfd> polled, Taker& taker) {
  sockets_read_until_ = TrueTime::never();
  Haul all;
  for (const pollfd& each : polled) {
    if (each.revents != 0) all += collect_ready(each, taker);
  }
  return all;
}

Haul KernelMediaLeg::collect_as_standby(Taker& taker) {
  // The two lanes' copies of a frame have the same stamp.
  for (const auto& ring : links_.get().rings) {
    if (first_ != nullptr) ring->drop_before(first_->finished_until_.get());
  }
  return collect_all(taker);
}

Haul KernelMediaLeg::collect_all(Taker& taker) {
  sockets_read_until_ = TrueTime::never();
  Haul all;
  for (const SharedSocket& socket : links_.get().receivers) all += collect_socket(*socket, taker);
  for (const auto& ring : links_.get().rings) all += collect_ring(*ring, taker);
  return all;
}

TrueTime KernelMediaLeg::oldest_unread() {
  TrueTime oldest = sockets_read_until_;
  for (const auto& ring : links_.get().rings) {
    if (ring->waiting(1) == 0) continue;
    system_clock_.compare();
    oldest = std::min(oldest, arrival_of(*ring, 0));
  }
  return oldest;
}

bool KernelMediaLeg::is_fuller_than(double part) {
  const Links& links = links_.get();
  return std::ranges::any_of(links.rings, [=](const auto& it) { return it->is_fuller_than(part); }) ||
         std::ranges::any_of(links.receivers, [=](const auto& it) { return is_socket_fuller_than(*it, part); });
}

/// Zero if the stamp cannot be trusted.
TrueTime KernelMediaLeg::arrival_of(const PacketRing& ring, std::size_t ahead) const {
  const Duration stamp{ring.stamp(ahead)};
  return system_clock_.translate({stamp / 1s, (stamp % 1s).count()}).value_or(TrueTime{});
}

Haul KernelMediaLeg::collect_ready(const pollfd& ready, Taker& taker) {
  for (const auto& ring : links_.get().rings) {
    if (ready.fd != ring->number()) continue;
    if (ready.revents & POLLERR) ring->clear_error();
    return collect_ring(*ring, taker);
  }
  const std::vector<SharedSocket>& sockets = links_.get().receivers;
  const auto found = std::ranges::find(sockets, ready.fd, &UdpSocket::number);
  return found == sockets.end() ? Haul{} : collect_socket(**found, taker);
}

Haul KernelMediaLeg::collect_socket(const UdpSocket& socket, Taker& taker) {
  if (taker.limit().is_strict) [[unlikely]] {
    sockets_read_until_ = {};
    return {};
  }
  const std::span<const Stamped> batch = socket.arrivals(*inbox_);
  system_clock_.compare();
  taker.begin_batch();
  for (const Stamped& stamped : batch) take_arrival(stamped, false, taker);
  arrivals_.flush(taker);
  if (batch.size() < Inbox::kBatch) return {batch.size()};
  const TrueTime last = system_clock_.translate(batch.back().by_kernel).value_or(TrueTime{});
  sockets_read_until_ = std::min(sockets_read_until_, last);
  return {batch.size(), true};
}

Haul KernelMediaLeg::collect_ring(PacketRing& ring, Taker& taker) {
  std::size_t count = ring.waiting(kRingBatch);
  system_clock_.compare();
  taker.begin_batch();
  if (const TrueTime until = taker.limit().until; until != TrueTime::never()) [[unlikely]] {
    const std::size_t waiting = std::exchange(count, 0);
    while (count < waiting && arrival_of(ring, count) <= until) ++count;
  }
  std::size_t packets = 0;  // a frame may be a burst of them
  for (std::size_t taken = 0; taken < count;) {
    const std::size_t some = std::min(count - taken, ArrivalBatch::kMost);
    for (std::size_t ahead = 0; ahead < some; ++ahead) {
      const PacketRing::Entry entry = ring.at(ahead);
      packets += entry.segment_bytes == 0 ? 1 : entry.stamped.datagram.payload.size() / entry.segment_bytes;
      take_entry(entry, taker);
    }
    arrivals_.flush(taker);
    finished_until_.set(ring.stamp(some - 1));
    for (const std::size_t end = taken + some; taken < end; ++taken) ring.pop();
  }
  return {packets, count == kRingBatch};
}

void KernelMediaLeg::take_entry(PacketRing::Entry entry, Taker& taker) {
  auto& [stamped, outgoing, is_query, segment_bytes, is_long] = entry;
  if (is_query) {
    has_query_ = true;
    control_.raise();
  } else if (segment_bytes == 0) {
    take_arrival(stamped, outgoing, taker);
  } else {
    for (Bytes rest = stamped.datagram.payload; !rest.empty(); rest = rest.subspan(stamped.datagram.payload.size())) {
      stamped.datagram.payload = rest.first(std::min(rest.size(), segment_bytes));
      take_arrival(stamped, outgoing, taker);
    }
  }
  if (is_long) arrivals_.flush(taker);
}

void KernelMediaLeg::take_arrival(const Stamped& stamped, bool is_outgoing, Taker& taker) {
  const Links& links = links_.get();
  const bool wanted = links.joins->cover(stamped.datagram, links.address);
  if (is_outgoing && !wanted) return;
  if (is_outgoing) has_heard_outgoing_.store(true, std::memory_order_relaxed);
  counts().frames_in.add(1);
  if (!wanted) return count_discard(stamped.truncated);
  const TrueTime arrived = system_clock_.translate(stamped.by_kernel).value_or(TrueTime::never());
  if (stamped.truncated) [[unlikely]] {
    // Its header alone is refused by the stream's routes, which can then say that something else is arriving.
    wire::Datagram header = stamped.datagram;
    header.payload = header.payload.first(std::min(header.payload.size(), wire::kRtpHeaderSize));
    arrivals_.add(header, arrived);
  } else {
    arrivals_.add(stamped.datagram, arrived);
  }
  if (arrivals_.size() == ArrivalBatch::kMost) arrivals_.flush(taker);
}

}  // namespace corvane::native
