#include "physics/link_faults.hpp"

#include <algorithm>

#include "base/overloaded.hpp"
#include "wire/classify.hpp"
#include "wire/ptp.hpp"

namespace corvane::physics {
namespace {

/// Long enough for the first copy to be wholly in, at any line rate that a show may use.
constexpr Duration kDuplicateAfter = 15us;

std::optional<std::uint16_t> rtp_sequence(const fabric::Frame& frame) {
  const auto datagram = wire::peek_udp(frame.outline());
  if (!frame.is_media() || !datagram || datagram->payload.size() < 4) return {};
  return load_be<std::uint16_t>(&datagram->payload[2]);
}

bool covers(show::TrafficSet traffic, const fabric::Frame& frame) {
  if (!traffic.has(frame.traffic())) return false;
  if (traffic != show::TrafficSet::timing_except_announce()) return true;
  const auto datagram = wire::peek_udp(frame.bytes());
  const auto message = datagram ? wire::ptp::parse(datagram->payload) : std::nullopt;
  return !message || message->type != wire::ptp::Type::announce;
}

Duration ramped(const show::Delay& delay, Duration age) {
  if (age >= delay.ramp) return delay.to;
  return delay.from + from_seconds(seconds(delay.to - delay.from) * seconds(age) / seconds(delay.ramp));
}

}  // namespace

void LinkFaults::end(evidence::FaultId id) {
  std::erase_if(faults_, [id](const Fault& fault) { return fault.order.id == id; });
}

Fate LinkFaults::judge(const fabric::Frame& frame, TrueTime leaves) {
  Fate fate;
  for (Fault& fault : faults_) {
    if (covers(fault.order.traffic, frame)) fault.act(frame, std::max(0ns, leaves - fault.order.since), fate);
  }
  if (fate.echoes.empty() || fate.dropped) return fate;
  if (!echo_limit_) echo_limit_ = std::make_unique<EchoLimit>();
  fate.echoes.resize(echo_limit_->allow(frame, fate.echoes.size(), leaves));
  return fate;
}

void LinkFaults::Fault::act(const fabric::Frame& frame, Duration age, Fate& fate) {
  std::visit(Overloaded{
                 [&](const show::Cut&) { fate.dropped = true; },
                 [&](const show::Flap& flap) { fate.dropped |= age % (flap.down + flap.up) < flap.down; },
                 [&](const show::RandomLoss& loss) { fate.dropped |= loses(loss); },
                 [&](const show::PatternLoss& pattern) {
                   const std::optional<std::uint16_t> sequence = rtp_sequence(frame);
                   fate.dropped |= (pattern.bits >> (sequence ? *sequence : frames++) % pattern.length & 1) != 0;
                 },
                 [&](const show::Delay& delay) { fate.delay += ramped(delay, age); },
                 [&](const show::Jitter& jitter) { fate.delay += Duration{random.below(jitter.most.count() + 1)}; },
                 [&](const show::Duplicate& duplicate) {
                   if (random.chance(duplicate.share)) fate.echoes.push_back(kDuplicateAfter);
                 },
                 [&](const show::Replay& replay) {
                   if (random.chance(replay.share)) fate.echoes.push_back(replay.after);
                 },
                 [&](const show::Corrupt& corrupt) {
                   if (random.chance(corrupt.share)) fate.corruption = random.next();
                 },
                 [](const show::Flood&) {},
             },
             order.impairment);
}

// Gilbert's two-state model. Independent losses already come in runs of 1 / (1 - share), so none can be shorter.
bool LinkFaults::Fault::loses(const show::RandomLoss& loss) {
  if (loss.burst * (1 - loss.share) <= 1) return random.chance(loss.share);
  const double ends = 1 / loss.burst;
  in_burst = in_burst ? !random.chance(ends) : random.chance(ends * loss.share / (1 - loss.share));
  return in_burst;
}

// The Internet checksums stand in for the frame check sequence, and two opposite flips on two cables could cancel in
// them, as they never would in a CRC that each hop checks. So a bit is only ever set.
fabric::Frame corrupted(const fabric::Frame& frame, std::uint64_t where, fabric::FramePool& pool) {
  const Bytes sound = frame.bytes();
  if (sound.empty()) return frame;
  wire::FrameBuffer buffer;
  copy_bytes(sound, buffer.data());
  const std::size_t bits = frame.size() * 8;
  for (std::size_t tried = 0; tried < bits; ++tried) {
    const std::size_t bit = (where % bits + tried) % bits;
    const auto mask = static_cast<std::uint8_t>(1 << bit % 8);
    if ((buffer[bit / 8] & mask) != 0) continue;
    buffer[bit / 8] |= mask;
    break;
  }
  return pool.copy(Bytes(buffer).first(frame.size()));
}

}  // namespace corvane::physics
