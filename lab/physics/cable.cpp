#include "physics/cable.hpp"

#include "media/packetiser.hpp"
#include "wire/classify.hpp"
#include "wire/rtp.hpp"

namespace corvane::physics {
namespace {

/// With phy stamps a held frame sets off this long before it is due, since in real time the journey takes time too.
constexpr Duration kHeadStart = 10ms;

/// Four seconds of a full trunk. A fault that would hold more loses the rest, and the evidence says so.
constexpr std::size_t kMostHeld = 1 << 21;

}  // namespace

// The asymmetry is all added to the longer way, because half of it may be more than the whole length.
Duration propagation(const show::Link& link, show::Direction direction) {
  const Duration longer_by = direction == show::Direction::down ? link.asymmetry : -link.asymmetry;
  return from_seconds(link.length_m * show::kSecondsPerMetre) + std::max(0ns, longer_by) + 1ns;
}

void Cable::send_through_faults(Frame frame, TrueTime leaves, std::uint32_t tag) {
  const Fate fate = faults_.judge(frame, leaves);
  if (fate.dropped || (fate.delay > 0ns && held_.size() >= kMostHeld)) return record(frame, evidence::Harm::dropped);
  if (fate.corruption) {
    record(frame, evidence::Harm::corrupted);
    frame = corrupted(frame, *fate.corruption, backplane_.frames);
  } else if (fate.delay > 0ns) {
    record(frame, evidence::Harm::delayed, fate.delay);
  }
  const TrueTime arrives = leaves + propagation_ + fate.delay;
  carry_later({frame, arrives, tag, propagation_ + fate.delay});
  for (const Duration after : fate.echoes) {
    if (held_.size() < kMostHeld) carry_later({frame, arrives + after, 0, propagation_ + fate.delay + after});
  }
}

void Cable::carry_later(Departure departure) {
  const Duration head_start = backplane_.stamps == Stamps::kernel ? 0ns : kHeadStart;
  if (departure.on_cable - propagation_ <= head_start) return carry(std::move(departure));
  departure.frame = backplane_.frames.keep(std::move(departure.frame));
  const TrueTime sets_off = departure.arrives - propagation_ - head_start;
  held_.emplace(sets_off, std::move(departure));
}

void Cable::release(TrueTime horizon) {
  while (next_release() <= horizon) carry(std::move(held_.extract(held_.begin()).mapped()));
}

void Cable::record(const Frame& frame, evidence::Harm harm, Duration delay) {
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
