#include "native/media_leg.hpp"

#include <algorithm>

namespace corvane::native {
namespace {

/// About a tenth of a millisecond's work, so that a flood on one leg cannot keep the lane from the other.
constexpr std::size_t kRingBatch = 512;

}  // namespace

StreamJoins::StreamJoins(std::vector<Join> joins) : joins_(std::move(joins)), heard_(joins_.size()) {
  for (std::uint32_t each = 0; each < joins_.size(); ++each)
    numbers_[platform::Joins::key(joins_[each].group, joins_[each].source)] = each;
}

bool StreamJoins::cover(const wire::Datagram& datagram, wire::Ipv4 own_address) const {
  return hear(datagram.destination, datagram.source.address) ||
         hear(datagram.destination, platform::Joins::unnamed_source(datagram, own_address));
}

bool StreamJoins::hear(wire::Endpoint group, wire::Ipv4 source) const {
  const auto found = numbers_.find(platform::Joins::key(group, source));
  if (found == numbers_.end()) return false;
  std::atomic<bool>& heard = heard_[found->second];
  if (!heard.load(std::memory_order_relaxed)) heard.store(true, std::memory_order_relaxed);
  return true;
}

void MediaLeg::add_counters_to(evidence::PortCounters& counters) const {
  counters.frames_in += frames_in_.get();
  counters.frames_out += frames_out_.get();
  counters.bytes_out += bytes_out_.get();
  counters.overflowed += overflowed_.get();
  counters.no_carrier += no_carrier_.get();
  counters.malformed += malformed_.get();
  counters.unwanted += unwanted_.get();
}

void MediaLeg::send(const wire::Datagram& datagram, bool is_of_a_burst) {
  const Links& links = links_.get();
  if (links.senders.empty() || !links.carrier) return no_carrier_.add(1);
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

void MediaLeg::flush() {
  Outbox* outbox = links_.get().outbox.get();
  if (outbox == nullptr || outbox->is_empty()) return;
  const Outbox::Sent tally = outbox->send();
  frames_out_.add(tally.sent);
  bytes_out_.add(tally.bytes);
  overflowed_.add(tally.overflowed);
  no_carrier_.add(tally.refused);
}

void MediaLeg::watch(std::vector<pollfd>& watched) const {
  for (const SharedSocket& socket : links_.get().receivers)
    watched.push_back({.fd = socket->number(), .events = POLLIN});
  for (const auto& ring : links_.get().rings) watched.push_back({.fd = ring->number(), .events = POLLIN});
}

Haul MediaLeg::collect(const pollfd& ready, Inbox& inbox, Taker& taker) {
  for (const auto& ring : links_.get().rings) {
    if (ready.fd == ring->number()) return collect_ring(*ring, ready, taker);
  }
  const std::vector<SharedSocket>& sockets = links_.get().receivers;
  const auto found = std::ranges::find(sockets, ready.fd, &UdpSocket::number);
  if (found == sockets.end()) return {};

  const std::span<const Stamped> batch = (*found)->arrivals(inbox);
  system_clock_.compare();
  taker.begin_batch();
  for (const Stamped& stamped : batch) take_arrival(stamped, false, taker);
  return {batch.size(), batch.size() == Inbox::kBatch};
}

Haul MediaLeg::collect_ring(PacketRing& ring, const pollfd& ready, Taker& taker) {
  if (ready.revents & POLLERR) ring.clear_error();
  const std::size_t count = ring.waiting(kRingBatch);
  system_clock_.compare();
  taker.begin_batch();
  for (std::size_t taken = 0; taken < count; ++taken, ring.pop()) {
    auto [stamped, outgoing, is_query, segment_bytes] = ring.front();
    if (is_query) {
      has_query_ = true;
    } else if (segment_bytes == 0) {
      take_arrival(stamped, outgoing, taker);
    } else {
      for (Bytes rest = stamped.datagram.payload; !rest.empty(); rest = rest.subspan(stamped.datagram.payload.size())) {
        stamped.datagram.payload = rest.first(std::min(rest.size(), segment_bytes));
        take_arrival(stamped, outgoing, taker);
      }
    }
  }
  return {count, count == kRingBatch};
}

void MediaLeg::take_arrival(const Stamped& stamped, bool is_outgoing, Taker& taker) {
  const Links& links = links_.get();
  const bool wanted = links.joins->cover(stamped.datagram, links.address);
  if (is_outgoing && !wanted) return;
  if (is_outgoing) has_heard_outgoing_.store(true, std::memory_order_relaxed);
  frames_in_.add(1);
  if (stamped.truncated || !wanted) return count_discard(stamped.truncated);
  taker.arrived(leg_, stamped.datagram, system_clock_.translate(stamped.by_kernel).value_or(TrueTime::never()));
}

}  // namespace corvane::native
