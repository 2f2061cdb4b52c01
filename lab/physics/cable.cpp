#include "physics/cable.hpp"

#include <bit>
#include <cmath>

#include "fabric/egress_queue.hpp"
#include "media/packetiser.hpp"
#include "wire/classify.hpp"
#include "wire/rtp.hpp"

namespace corvane::physics {
namespace {

/// With phy stamps a held frame sets off this long before it is due, since in real time the journey takes time too.
constexpr Duration kHeadStart = 10ms;

/// Four seconds of a full trunk. A fault that would hold more loses the rest, and the evidence says so.
constexpr std::size_t kMostHeld = 1 << 21;

/// Bursts that would come closer than this are poured several at once, which bounds what any flood costs to model.
constexpr Duration kClosestBursts = 1us;

wire::Traffic least_urgent(show::TrafficSet set) {
  const unsigned classes = set.bits & ((1u << fabric::kTrafficClasses) - 1);
  return classes == 0 ? wire::Traffic::other : static_cast<wire::Traffic>(std::bit_width(classes) - 1);
}

}  // namespace

// The asymmetry is all added to the longer way, because half of it may be more than the whole length.
Duration propagation(const show::Link& link, show::Direction direction) {
  const Duration longer_by = direction == show::Direction::down ? link.asymmetry : -link.asymmetry;
  return from_seconds(link.length_m * show::kSecondsPerMetre) + std::max(0ns, longer_by) + 1ns;
}

Cable::Cable(const Backplane& backplane, show::LinkEnd end, bool tapped)
    : backplane_(backplane), port_(end.port), tapped_(tapped) {
  const show::Link& link = backplane.show.links[backplane.show.nodes[end.node].ports[end.port]];
  is_clear_ = !tapped;
  length_ = propagation(link, link.upper.node == end.node ? show::Direction::down : show::Direction::up);
  bits_per_second_ = link.bits_per_second;
}

void Cable::begin_fault(const BeginLinkFault& order, Random random, TrueTime now) {
  const auto* flood = std::get_if<show::Flood>(&order.impairment);
  if (flood == nullptr) {
    is_clear_ = false;
    return faults_.begin(order, random);
  }
  const double burst_bits = 8.0 * wire::line_size(fabric::kJunkSize) * flood->burst_frames;
  const double interval_s = burst_bits / (flood->load * static_cast<double>(bits_per_second_));
  const auto together = static_cast<std::uint32_t>(std::ceil(seconds(kClosestBursts) / interval_s));
  floods_.push_back(
      {order.id, least_urgent(order.traffic), together * flood->burst_frames, together * interval_s, random, now});
  find_next_junk();
}

void Cable::end_fault(evidence::FaultId id) {
  faults_.end(id);
  is_clear_ = faults_.empty() && !tapped_;
  std::erase_if(floods_, [id](const Flood& flood) { return flood.id == id; });
  find_next_junk();
}

Cable::Junk Cable::take_junk() {
  Flood& flood = *std::ranges::min_element(floods_, {}, &Flood::next);
  // Uneven, so that the flood cannot fall into step with the media or with PTP.
  flood.next += std::max(1ns, from_seconds(flood.mean_interval_s * flood.random.uniform(0.5, 1.5)));
  find_next_junk();
  return {flood.traffic, flood.burst_frames};
}

void Cable::find_next_junk() {
  next_junk_ = floods_.empty() ? TrueTime::never() : std::ranges::min_element(floods_, {}, &Flood::next)->next;
}

void Cable::send_through_faults(fabric::Frame frame, TrueTime leaves, std::uint32_t tag) {
  const Fate fate = faults_.judge(frame, leaves);
  if (fate.dropped || (fate.delay > 0ns && held_.size() >= kMostHeld))
    return record(frame, evidence::Harm::dropped, {});
  if (fate.corruption) {
    record(frame, evidence::Harm::corrupted, {});
    frame = corrupted(frame, *fate.corruption, backplane_.frames);
  } else if (fate.delay > 0ns) {
    record(frame, evidence::Harm::delayed, fate.delay);
  }
  const TrueTime arrives = leaves + length_ + fate.delay;
  carry_later({frame, arrives, tag, length_ + fate.delay});
  for (const Duration after : fate.echoes) {
    if (held_.size() < kMostHeld) carry_later({frame, arrives + after, 0, length_ + fate.delay + after});
  }
}

void Cable::carry_later(Departure departure) {
  const Duration head_start = backplane_.stamps == Stamps::kernel ? 0ns : kHeadStart;
  if (departure.on_cable - length_ <= head_start) return carry(std::move(departure));
  departure.frame = backplane_.frames.keep(std::move(departure.frame));
  const TrueTime sets_off = departure.arrives - length_ - head_start;
  held_.emplace(sets_off, std::move(departure));
  next_release_ = held_.begin()->first;
}

void Cable::release(TrueTime horizon) {
  while (next_release_ <= horizon) {
    carry(std::move(held_.extract(held_.begin()).mapped()));
    next_release_ = held_.empty() ? TrueTime::never() : held_.begin()->first;
  }
}

void Cable::record(const fabric::Frame& frame, evidence::Harm harm, Duration delay) {
  const auto datagram = wire::peek_udp(frame.outline());
  if (!frame.is_media() || !datagram) return;
  const auto rtp = wire::parse_rtp(datagram->payload);
  const StreamId stream =
      rtp ? backplane_.sources.stream_sent_as(datagram->destination.address, rtp->header.ssrc, datagram->source.address)
          : media::kForeignBit;
  if (media::is_foreign(stream)) return;
  if (const auto packet = media::Packetiser({stream, backplane_.sources.format(stream)}).open(datagram->payload)) {
    backplane_.witness.write(evidence::Harmed{port_, harm, stream, packet->place.timestamp,
                                              static_cast<std::uint16_t>(packet->place.position), delay});
  }
}

}  // namespace corvane::physics
