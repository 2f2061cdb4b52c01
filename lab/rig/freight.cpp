#include "rig/freight.hpp"

#include "wire/classify.hpp"

namespace corvane::rig {
namespace {

constexpr std::size_t kShortestWorthLeaving = 2 * fabric::kOutlineBytes;
constexpr std::uint16_t kLowestMediaPort = 1024;
constexpr std::uint8_t kBareRtp = 0x80;

/// Whether its outline is all that any switch will read. PTP, whatever its marking, has a lower port.
bool may_be_left(Bytes frame) {
  if (!wire::is_media(wire::classify(frame))) return false;
  if (frame.size() < kShortestWorthLeaving || !wire::is_plain_udp(frame)) return false;
  const wire::Datagram datagram = wire::datagram_in(frame);
  return datagram.destination.port >= kLowestMediaPort && datagram.payload[0] == kBareRtp;
}

}  // namespace

Freight::Freight(const FreightPlan& plan, Duration stale)
    : plan_(plan),
      stale_(stale),
      memory_(SharedMemory::map(Descriptor(plan.depot)).value()),
      depot_(memory_.bytes(), plan.bays, keep_for(stale)) {
  memory_.touch_for_reading();
  memory_.touch(plan.bays.first * FrameStore::kBayBytes, plan.bays.count * FrameStore::kBayBytes);
}

fabric::Frame Freight::receive(fabric::FramePool& pool, PortId port, Bytes frame, TrueTime now) {
  const fabric::FrameRef ref =
      plan_.trunks[port] == 0 && may_be_left(frame) ? depot_.leave(frame, now) : fabric::FrameRef{};
  return ref ? pool.copy_outline(frame.first(fabric::kOutlineBytes), ref, depot_) : pool.copy(frame);
}

fabric::Frame Freight::receive(fabric::FramePool& pool, Bytes outline, fabric::FrameRef ref) const {
  fabric::Frame frame = pool.copy_outline(outline, ref, depot_);
  if (plan_.delivers) depot_.prefetch(ref, frame.size());
  return frame;
}

bool Freight::send(Cables& cables, PortId port, const fabric::Frame& frame, TrueTime arrival, TrueTime now) const {
  if (frame.ref() && plan_.trunks[port] != 0) {
    cables.send_by_ref(port, frame.outline().first(fabric::kOutlineBytes), frame.ref(), arrival);
    return true;
  }
  const Bytes whole = frame.bytes();
  if (whole.empty()) return now - arrival >= stale_;
  cables.send(port, whole, arrival);
  return true;
}

}  // namespace corvane::rig
