#include "physics/arrivals.hpp"

#include <algorithm>
#include <utility>

#include "wire/classify.hpp"
#include "wire/rtp.hpp"

namespace corvane::physics {
namespace {

/// Longer than between any two packets of a stream, even of pictures.
constexpr Duration kSilence = 150ms;

constexpr std::size_t kSsrcAt = 8;
constexpr std::size_t kUsualFlows = 256;

}  // namespace

Arrivals::Arrivals(const Backplane& backplane) : backplane_(backplane) { flows_.reserve(kUsualFlows); }

void Arrivals::note(PortId port, Bytes frame) {
  const auto datagram = wire::peek_udp(frame);
  if (!datagram || datagram->payload.size() < wire::kRtpHeaderSize) return;
  const Flow fresh{port, load_be<std::uint32_t>(&datagram->payload[kSsrcAt]), backplane_.witness.now(),
                   datagram->destination.address, datagram->source.address};
  // A first packet with a corrupt address must not stand for those that follow.
  const auto key = [](const Flow& it) { return std::tuple(it.port, it.ssrc, it.group.bits, it.source.bits); };
  const auto flow = std::ranges::lower_bound(flows_, key(fresh), {}, key);
  if (flow == flows_.end() || key(*flow) != key(fresh)) return write(*flows_.insert(flow, fresh), true);
  if (fresh.last - flow->last > kSilence) {
    write(*flow, false);
    write(fresh, true);
  }
  *flow = fresh;
}

void Arrivals::sweep() {
  std::erase_if(flows_, [this](const Flow& flow) {
    const bool has_ceased = backplane_.witness.now() - flow.last > kSilence;
    if (has_ceased) write(flow, false);
    return has_ceased;
  });
}

void Arrivals::write(const Flow& flow, bool on) const {
  const StreamId stream = backplane_.sources.stream_sent_as(flow.group, flow.ssrc, flow.source);
  if (media::is_foreign(stream)) return;
  backplane_.witness.write(evidence::Arriving{flow.port, stream, on, backplane_.witness.now() - flow.last});
}

}  // namespace corvane::physics
