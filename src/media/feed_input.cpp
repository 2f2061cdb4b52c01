#include "media/feed_input.hpp"

#include "wire/rtp.hpp"

namespace corvane::media {
namespace {

/// Packets whose sequence numbers are further apart say nothing of each other.
constexpr std::uint16_t kMostMissed = 100;

constexpr Duration kMisfitLasts = 500ms;

/// A sender that restarts, or a spare that takes its place, is refused for less.
constexpr Duration kRivalAfter = 2500ms;

}  // namespace

FeedInput::FeedInput(const FeedSource& source, FeedBufferRange range)
    : source_(source), range_(range), buffer_(source.channels(), source.stream.dialect->bits / 8, range.most) {}

std::optional<FeedInput::Packet> FeedInput::open(Leg leg, const wire::Datagram& datagram) const {
  const Flow& flow = source_.stream.flows[leg];
  const wire::Endpoint to = datagram.destination;
  const bool is_addressed =
      to.port == flow.group.port && (source_.is_unicast(leg) ? !to.address.is_multicast() : to == flow.group);
  if (!is_addressed || (flow.source != wire::Ipv4{} && flow.source != datagram.source.address)) return std::nullopt;
  const std::optional<wire::RtpPacket> rtp = wire::parse_rtp(datagram.payload);
  if (!rtp) return std::nullopt;
  const Dialect& dialect = *source_.stream.dialect;
  const std::uint8_t type = rtp->header.payload_type;
  const bool is_sound = (type == dialect.payload_type || type == dialect.second_payload_type) &&
                        rtp->payload.size() % buffer_.frame_bytes() == 0;
  const std::int64_t renumbering = source_.tells_renumbering ? wire::renumbering_of(*rtp).count() : 0;
  return Packet{{datagram.source.address, rtp->header.ssrc},
                rtp->header.sequence,
                static_cast<std::uint32_t>(rtp->header.timestamp - renumbering * samples_in(1ms)),
                is_sound ? rtp->payload.size() / buffer_.frame_bytes() : 0,
                rtp->payload};
}

bool FeedInput::take(Leg leg, const wire::Datagram& datagram, LocalTime arrived, const MediaClock& clock) {
  const std::optional<Packet> packet = open(leg, datagram);
  if (!packet) return false;
  if (!clock.is_set()) return true;
  if (tracker_.is_replayed(packet->timestamp, clock.show_time_of(arrived))) return false;
  const std::uint64_t key = std::uint64_t{packet->timestamp} << 32 | packet->payload.size();
  const bool is_of_sender =
      packet->frames > 0 &&
      sources_.takes({leg, packet->source, key, packet->payload, arrived, 0, packet->sequence}, arrivals_);
  if (packet->frames == 0) misfit_heard_ = clock.now();
  if (!is_of_sender) {
    if (packet->frames > 0) note_rival(clock.now());
    if (kept_[port_of(leg)].source.get() == key_of(packet->source) && packet->frames > 0)
      kept_[port_of(leg)].source.set(0);
    return false;
  }
  const bool is_right = bears_out_format(leg, *packet);
  if (!is_right) misfit_heard_ = clock.now();
  if (is_right) arrivals_[leg] = arrived;
  const std::uint32_t run = tracker_.run();
  const bool is_kept = is_right && tracker_.hear(leg, packet->timestamp, packet->frames, clock.show_time_of(arrived));
  if (tracker_.run() != run) kept_[port_of(other(leg))].source.set(0);
  Kept& kept = kept_[port_of(leg)];
  if (is_kept) {
    kept.place.set({tracker_.run(), packet->timestamp});
    kept.frames.set(packet->frames);
    buffer_.write(kept.place.get(), packet->payload);
  }
  kept.source.set(is_kept ? key_of(packet->source) : 0);
  return true;
}

void FeedInput::note_rival(ShowTime now) {
  if (!rival_heard_ || now - *rival_heard_ >= kMisfitLasts) rival_since_ = now;
  rival_heard_ = now;
}

/// A packet must last until the next one's timestamp. Other channels or bits than the SDP's would be loud noise.
bool FeedInput::bears_out_format(Leg leg, const Packet& packet) {
  const std::optional<Packet> last = std::exchange(last_[leg], packet);
  bool& is_right = has_right_format_[leg];
  if (!last || last->source != packet.source) return is_right = false;
  const auto steps = static_cast<std::uint16_t>(packet.sequence - last->sequence);
  if (steps == 0 || steps > kMostMissed) return is_right;
  if (packet.timestamp - last->timestamp == steps * last->frames) return is_right = true;
  if (steps > 1) return is_right;
  if (is_right) buffer_.erase({tracker_.run(), last->timestamp}, last->frames);
  return is_right = false;
}

void FeedInput::take_as_standby(Leg leg, const wire::Datagram& datagram) {
  const std::optional<Packet> packet = open(leg, datagram);
  const Kept& kept = kept_[port_of(leg)];
  if (!packet || kept.source.get() != key_of(packet->source) || packet->frames != kept.frames.get()) return;
  const FeedBuffer::Place last = kept.place.get();
  const std::uint32_t ahead = packet->timestamp - last.timestamp;
  if (ahead <= samples_in(FeedBuffer::kMostEarly)) buffer_.write(last + ahead, packet->payload);
}

void FeedInput::advance(ShowTime now) {
  if (!tracker_.advance(now)) return;
  FeedStatus status = tracker_.status(now);
  if (status.state == FeedState::absent && misfit_heard_ && now - *misfit_heard_ < kMisfitLasts)
    status.state = FeedState::wrong_format;
  status.has_rival = rival_heard_ && now - *rival_heard_ < kMisfitLasts && *rival_heard_ - rival_since_ >= kRivalAfter;
  status_.publish(status);
}

FeedInput::Content FeedInput::content_of(const Cadence& cadence, PacketNumber packet, ShowTime now,
                                         Duration patience) const {
  const SampleTime stamp = cadence.stamp(packet);
  const auto samples = static_cast<std::size_t>(cadence.stamp(packet + 1) - stamp);
  const std::optional<FeedBuffer::Window> window = first_reader_.window_for(stamp, samples);
  if (!window) return Content::lost;
  const std::optional<FeedBuffer::Place> missing = buffer_.first_missing(*window);
  if (!missing) return Content::ready;
  const bool is_overdue = now > cadence.send_time(packet) + patience;
  return tracker_.is_lost(*missing, now, is_overdue) ? Content::lost : Content::awaited;
}

}  // namespace corvane::media
