#include "fabric/transparent_clock.hpp"

#include <algorithm>
#include <tuple>

#include "base/random.hpp"
#include "timing/limits.hpp"
#include "wire/ethernet.hpp"

namespace corvane::timing {
namespace {

namespace ptp = wire::ptp;

constexpr std::size_t kPassages = 4096;
constexpr std::size_t kBucket = 16;
constexpr std::size_t kFlagsAt = 6;
constexpr std::size_t kCorrectionAt = 8;

/// Residence is timed on a free-running oscillator, which may be 40 ppm from the leader's. That is 120 ns of this.
constexpr Duration kLongestResidence = 3ms;

/// Long enough for a stock master's slowest Syncs.
constexpr Duration kMasterMemory = 5s;

}  // namespace

TransparentClock::TransparentClock(std::size_t ports, Transmitter& transmitter)
    : ports_(ports), transmitter_(transmitter), passages_(kPassages) {}

bool TransparentClock::on_message(PortId port, const wire::Datagram& datagram, LocalTime arrived) {
  const std::optional<ptp::Message> message = ptp::parse(datagram.payload);
  if (!message) return false;
  const ptp::Type type = message->type;
  if (type == ptp::Type::delay_resp) {
    take_report({message->target, message->sequence, ptp::Type::delay_req, port}, datagram);
    return true;
  }
  if (type == ptp::Type::sync && (message->flags & ptp::kTwoStep) == 0) {
    pass_in_two_steps(port, *message, datagram, arrived);
    return true;
  }
  if (type == ptp::Type::sync) ports_[port].heard_sync = arrived;

  for (PortId egress = 0; egress < ports_.size(); ++egress) {
    const Port& out = ports_[egress];
    if (egress == port || !out.carrier) continue;
    // Requests go only towards masters. Otherwise the traffic would grow as the square of the plant.
    if (type == ptp::Type::delay_req && (!out.heard_sync || arrived - *out.heard_sync > kMasterMemory)) continue;
    if (ptp::is_event(type)) {
      pass_event({message->source, message->sequence, type, egress}, port, datagram, arrived);
    } else if (type == ptp::Type::follow_up) {
      take_report({message->source, message->sequence, ptp::Type::sync, egress}, datagram);
    } else {
      transmitter_.transmit(egress, datagram, 0);
    }
  }
  return true;
}

// IEEE 1588-2008, 11.5.2.2: its residence needs a Follow_Up, so this clock makes one.
void TransparentClock::pass_in_two_steps(PortId port, ptp::Message sync, wire::Datagram datagram, LocalTime arrived) {
  wire::FrameBuffer buffer;
  copy_bytes(datagram.payload, buffer.data());
  store_be<std::uint16_t>(&buffer[kFlagsAt], sync.flags | ptp::kTwoStep);
  datagram.payload = Bytes(buffer).first(datagram.payload.size());
  on_message(port, datagram, arrived);

  sync.type = ptp::Type::follow_up;
  sync.correction = 0;  // the Sync keeps its own
  ByteWriter out(buffer);
  ptp::begin(out, sync);
  datagram.payload = ptp::finish(out);
  datagram.source.port = datagram.destination.port = ptp::kGeneralPort;
  on_message(port, datagram, arrived);
}

// A copy is not passed on, or the far end might match one copy's arrival with the other's residence.
void TransparentClock::pass_event(const Key& key, PortId ingress, const wire::Datagram& datagram, LocalTime arrived) {
  const std::size_t slot = slot_of(key);
  Passage& passage = passages_[slot];
  if (passage.ticket != 0 && passage.key == key && arrived - passage.arrived < kLinkTimeout) return;
  const auto ticket = static_cast<Ticket>(1u << 31 | (++passed_ * kPassages + slot));
  passage = {key, ticket, ingress, arrived};
  transmitter_.transmit(key.egress, datagram, ticket);
}

void TransparentClock::on_departure(PortId /*port*/, Ticket ticket, LocalTime departed) {
  Passage& passage = passages_[ticket % kPassages];
  if (passage.ticket != ticket || std::chrono::abs(departed - passage.arrived) > kLongestResidence) return;
  passage.residence = departed - passage.arrived;
  if (passage.reported) send_report(passage);
}

void TransparentClock::take_report(const Key& key, const wire::Datagram& datagram) {
  Passage& passage = passages_[slot_of(key)];
  // Several clocks beyond one port may answer a request, and only the requester knows whose answer it wants.
  const bool may_repeat = key.type == ptp::Type::delay_req && passage.residence;
  if (passage.key != key || (passage.reported && !may_repeat) || datagram.payload.size() > passage.bytes.size()) return;
  copy_bytes(datagram.payload, passage.bytes.data());
  passage.waiting = datagram;
  passage.waiting.payload = Bytes(passage.bytes).first(datagram.payload.size());
  passage.reported = true;
  if (passage.residence) send_report(passage);
}

void TransparentClock::send_report(Passage& passage) {
  std::uint8_t* correction = &passage.bytes[kCorrectionAt];
  store_be(correction,
           load_be<std::uint64_t>(correction) + (static_cast<std::uint64_t>(passage.residence->count()) << 16));
  const bool onward = passage.key.type == ptp::Type::sync;
  transmitter_.transmit(onward ? passage.key.egress : passage.ingress, passage.waiting, 0);
}

/// The slot that holds `key`, or else the one that it would take.
std::size_t TransparentClock::slot_of(const Key& key) const {
  const std::uint64_t rest = std::uint64_t{key.source.number} << 48 | std::uint64_t{key.sequence} << 32 |
                             std::uint64_t{key.egress} << 8 | static_cast<std::uint8_t>(key.type);
  const auto first = passages_.begin() + Random(key.source.clock).fork(rest).next() % (kPassages / kBucket) * kBucket;
  const auto age = [&](const Passage& each) { return std::tuple(each.key != key, each.ticket != 0, each.arrived); };
  return std::ranges::min_element(first, first + kBucket, {}, age) - passages_.begin();
}

}  // namespace corvane::timing
