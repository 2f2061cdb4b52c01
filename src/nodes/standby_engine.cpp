#include "nodes/standby_engine.hpp"

#include <algorithm>
#include <utility>

#include "nodes/send_grid.hpp"
#include "platform/lane_schedule.hpp"

namespace corvane::nodes {
namespace {

using platform::kOverdue;

/// Work that follows within this belongs to the same takeover.
constexpr Duration kSameTakeover = 50ms;

/// It sends all that is overdue at once, and a longer burst could overflow a switch.
constexpr Duration kLongestInterval = 6ms;

}  // namespace

/// The shortest of its own and its receivers'.
Duration StandbyEngine::latency() const {
  if (streams_.get().empty()) return latency_.get();
  return std::min(latency_.get(), streams_.get().front().sending.sender.latencies().shortest);
}

/// At 4 ms, a packet and the skew window leave 1 ms: this interval, and kOverdue.
Duration StandbyEngine::interval() const { return std::clamp<Duration>(latency() / 5, kOverdue, kLongestInterval); }

/// With a first lane that has yet to send a packet. One that is only a little late would send it too.
/// On a grid the packets have waited already, and a switch has waited before it woke the standby.
Duration StandbyEngine::patience() const {
  if (grid_.exists()) return kOverdue;
  return std::clamp<Duration>((latency() - 10ms) / 32, kOverdue, kLongestInterval);
}

void StandbyEngine::on_datagram(Leg leg, const wire::Datagram& datagram, LocalTime arrived) {
  const bool is_overdue = player_.clock().local_now() - arrived > kOverdue + platform::longest_rest(latency_.get());
  has_covered_ |= player_.on_datagram(leg, datagram, arrived) && is_overdue;
  for (const auto& feed : feeds_.get()) feed->take_as_standby(leg, datagram);
}

platform::Hold StandbyEngine::hold() {
  const LocalTime from = hold_.from();
  if (from == LocalTime::never()) return {};
  return {from, hold_.patience() - platform_.converters().sound_system().output, !feeds_.get().empty()};
}

LocalTime StandbyEngine::run() {
  const media::MediaClock& clock = player_.clock();
  if (streams_.update()) feeds_.update();
  if (!clock.is_set() || (streams_.get().empty() && !player_.has_streams())) return LocalTime::never();
  // To send beside a first lane that is only busy would put the same packets on the cable twice.
  bool is_first_lane_busy = false;
  look_again_in_ = interval();
  for (const Stream& stream : streams_.get()) {
    is_first_lane_busy = abs(clock.now() - first_lanes_batch_.last_full().get()) < kOverdue ||
                         abs(clock.now() - first_lanes_batch_.last_turn().get()) < patience() - kOverdue;
    if (is_first_lane_busy) break;
    send_overdue(stream, clock.now());
  }
  batch_.flush();
  if (std::exchange(has_covered_, false) &&
      std::exchange(takeover_ends_, clock.local_now() + kSameTakeover) < clock.local_now())
    takeovers_.add(1);
  return clock.local_now() + (is_first_lane_busy ? std::max(interval() / 2, kOverdue) : look_again_in_);
}

/// How long ago the first lane last had to send the stream, beyond patience().
Duration StandbyEngine::first_lanes_wait(const Sending& sending, ShowTime now) const {
  if (grid_.exists() && goes_on_grid(sending, grid_, platform_.converters().capture_delay(sending.sender.stream()))) {
    const LocalTime overdue = player_.clock().local_now() - patience();
    return overdue - grid_.last_until(overdue);
  }
  return goes_each_millisecond(sending.sender) ? Duration{(now - patience()).ns} % 1ms : 0ns;
}

// A backlog goes at twice its own speed at most, so that a long stall of both lanes ends in no burst.
void StandbyEngine::send_overdue(const Stream& stream, ShowTime now) {
  const media::Sender& sender = stream.sending.sender;
  const media::Cadence& cadence = sender.packetiser().cadence();
  media::Renumbering renumbering = player_.clock().renumbering();
  const ShowTime overdue =
      now + cadence.head_start(renumbering.total) - patience() - first_lanes_wait(stream.sending, now);
  media::PacketNumber packet = stream.progress->next.get();
  if (packet == 0 || cadence.send_time(packet) > overdue) return;
  if (!platform_.converters().has_source(sender.stream())) return;
  renumbering.was_at_start = false;
  media::SenderInfo info = sender.info();
  info.missing_channels = platform_.converters().missing_channels(sender.stream());
  if (const media::PacketNumber in_time = sender.first_in_time(packet, now); in_time > packet) {
    if (const auto first = sender.goes_first(packet, in_time, now))
      batch_.send(stream.sending, info, *first, renumbering);
    packet = in_time;
    stream.progress->skipped_until.raise_to(packet);
  }
  const ShowTime until = std::min(overdue - platform_.converters().capture_delay(sender.stream()),
                                  cadence.send_time(packet) + 2 * std::max<Duration>(interval(), 1ms));
  media::Meter* meter = modes_.meters_inputs.get() ? stream.meter.get() : nullptr;
  const bool claims = SentPackets::patience(sender) > 0ns;
  while (cadence.send_time(packet) <= until) {
    if (claims && !stream.progress->claim(packet)) {
      has_covered_ |= pass_claimed(stream, info, renumbering, packet, now);
      return;
    }
    if (!batch_.send(stream.sending, info, packet, renumbering, meter) &&
        (stream.sending.feed || !platform_.converters().has_lost_capture())) {
      if (claims) stream.progress->release(packet);
      return;
    }
    has_covered_ = true;
    batch_.add(stream.progress, packet);
    packet = std::max(packet + 1, stream.progress->next.get());
  }
}

/// For packets that the first lane has begun to send. True if it has sent them.
bool StandbyEngine::pass_claimed(const Stream& stream, const media::SenderInfo& info,
                                 const media::Renumbering& renumbering, media::PacketNumber from, ShowTime now) {
  const media::Sender& sender = stream.sending.sender;
  const media::Cadence& cadence = sender.packetiser().cadence();
  SentPackets& progress = *stream.progress;
  const media::PacketNumber fresh = progress.begun.get();
  const ShowTime captured = now - platform_.converters().capture_delay(sender.stream());
  bool has_passed = cadence.send_time(fresh) <= captured && progress.claim(fresh);
  if (has_passed && !batch_.send(stream.sending, info, fresh, renumbering)) {
    progress.release(fresh);
    has_passed = false;
  }
  const Duration left = cadence.send_time(fresh - 1) + SentPackets::patience(sender) - captured;
  look_again_in_ = std::min(look_again_in_, has_passed || left <= 0ns ? kOverdue : left);
  if (!has_passed && left > 0ns) return false;
  batch_.send_again(stream.sending, info, progress, from, fresh, renumbering);
  batch_.add(stream.progress, has_passed ? fresh : fresh - 1);
  return true;
}

media::HandOver StandbyEngine::play(media::Block block) {
  const media::MediaClock& clock = player_.clock();
  // Only the first lane mutes the outputs.
  if (clock.is_unlocked() && modes_.mutes_when_unlocked.get()) return media::HandOver::muted;
  block.unlocked = clock.is_unlocked() || clock.is_off_course();
  return platform_.converters().play(block) ? media::HandOver::played : media::HandOver::too_late;
}

}  // namespace corvane::nodes
