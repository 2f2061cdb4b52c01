#include "media/feed_input.hpp"

#include <xxhash.h>

#include "wire/rtp.hpp"

namespace corvane::media {
namespace {

constexpr Duration kMisfitLasts = 500ms;

/// Beyond the buffer. A packet that is later still, and was overtaken, is taken for a replay.
constexpr Duration kMostOvertaken = 100ms;

/// That no packet has. The standby places packets by their timestamps, so it keeps none of a sender that rounds them.
constexpr std::size_t kNoLength = SIZE_MAX;

}  // namespace

FeedInput::FeedInput(const FeedSource& source, const FeedSettings& settings)
    : source_(source),
      buffer_(source.channels(), source.stream.dialect->bits / 8),
      binder_(source.stream, settings.range.most) {
  follow(settings, {});
}

void FeedInput::follow(const FeedSettings& settings, ShowTime now) {
  const FeedSettings before = std::exchange(settings_, settings);
  tracker_.set_range(settings.range, now);
  if (!settings.recalled || (settings.recalled == before.recalled && settings.senders == before.senders)) return;
  PerLeg<wire::Ipv4> named = settings.senders;
  for (const Leg leg : kLegs) {
    if (named[leg] == wire::Ipv4{}) named[leg] = source_.stream.flows[leg].source;
  }
  if (binder_.follow(settings.recalled == before.recalled ? binder_.binding() : *settings.recalled, named)) end_run();
}

void FeedInput::end_run() {
  tracker_.end_run();
  for (Kept& kept : kept_) kept.source.set(0);
}

std::optional<FeedInput::Packet> FeedInput::open(Leg leg, const wire::Datagram& datagram) const {
  const Flow& flow = source_.stream.flows[leg];
  const wire::Endpoint to = datagram.destination;
  // An SDP need not list a device's two addresses in the order of its networks.
  const bool is_addressed =
      to == flow.group || (!to.address.is_multicast() && to == source_.stream.flows[other(leg)].group);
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
  if (!clock.is_set() || !settings_.recalled) return true;
  FeedReplays::Packet numbers{packet->source.ssrc,
                              packet->sequence,
                              numbering_.likely_place(packet->timestamp),
                              packet->frames,
                              clock.show_time_of(arrived),
                              {packet->timestamp, XXH3_64bits(packet->payload.data(), packet->payload.size())}};
  if (replays_.is_replayed(numbers, tracker_.longest_wait() + kMostOvertaken)) {
    replay_heard_ = clock.now();
    return false;
  }
  if (packet->frames == 0) {
    misfit_heard_ = clock.now();
    return false;
  }
  const std::uint64_t key = std::uint64_t{packet->timestamp} << 32 | packet->payload.size();
  const FeedBinder::Verdict verdict =
      binder_.judge({leg, packet->source, key, packet->payload, arrived, 0, packet->sequence}, arrivals_);
  Kept& kept = kept_[port_of(leg)];
  if (verdict == FeedBinder::Verdict::refused) {
    if (kept.source.get() == key_of(packet->source)) kept.source.set(0);
    return false;
  }
  if (verdict == FeedBinder::Verdict::taken_from_new_sender) end_run();
  const bool was_rounding = numbering_.is_rounding();
  const auto [place, spoilt] =
      numbering_.judge(leg, {packet->source, packet->sequence, packet->timestamp, packet->frames});
  // The packets before were timed by their rounded timestamps.
  if (numbering_.is_rounding() && !was_rounding && !tracker_.is_playing()) end_run();
  if (place) {
    arrivals_[leg] = arrived;
    numbers.timestamp = *place;
    keep(leg, *packet, numbers);
  } else {
    misfit_heard_ = clock.now();
    kept.source.set(0);
  }
  buffer_.erase({tracker_.run(), spoilt.first}, spoilt.frames);
  return true;
}

void FeedInput::keep(Leg leg, const Packet& packet, const FeedReplays::Packet& numbers) {
  const bool may_lead = binder_.may_lead(leg);
  if (may_lead && replays_.has_gone_back(leg, numbers, numbering_.is_rounding() ? FeedNumbering::kMostError : 0))
    end_run();
  const std::uint32_t run = tracker_.run();
  const bool is_kept = tracker_.hear(leg, numbers.timestamp, packet.frames, numbers.arrived, may_lead);
  if (tracker_.run() != run) {
    kept_[port_of(other(leg))].source.set(0);
    replays_.begin_run();
  }
  Kept& kept = kept_[port_of(leg)];
  if (is_kept) {
    replays_.note_kept(leg, numbers);
    kept.place.set({tracker_.run(), numbers.timestamp});
    kept.numbers.set(std::uint64_t{packet.sequence} << 32 | packet.timestamp);
    kept.frames.set(numbering_.is_exact() ? packet.frames : kNoLength);
    buffer_.write(kept.place.get(), packet.payload);
  }
  kept.source.set(is_kept ? key_of(packet.source) : 0);
}

void FeedInput::take_as_standby(Leg leg, const wire::Datagram& datagram) {
  const std::optional<Packet> packet = open(leg, datagram);
  const Kept& kept = kept_[port_of(leg)];
  if (!packet || kept.source.get() != key_of(packet->source) || packet->frames != kept.frames.get()) return;
  // Whether a timestamp that does not fit the sequence number is a pause or a mistake is for the first lane to say.
  const std::uint64_t numbers = kept.numbers.get();
  const auto packets = static_cast<std::uint16_t>(packet->sequence - (numbers >> 32));
  if (packet->timestamp - static_cast<std::uint32_t>(numbers) != packets * packet->frames) return;
  const FeedBuffer::Place last = kept.place.get();
  const std::uint32_t ahead = packet->timestamp - last.timestamp;
  if (ahead <= samples_in(FeedBuffer::kMostEarly)) buffer_.write(last + ahead, packet->payload);
}

void FeedInput::advance(const MediaClock& clock) {
  const ShowTime now = clock.now();
  if (!tracker_.has_window_ended(now)) return;
  if (next_settings_.update()) follow(next_settings_.get(), now);
  tracker_.advance(now, binder_.may_play(clock.local_now()));
  FeedStatus status = tracker_.status(now);
  if (status.state == FeedState::absent && misfit_heard_ > now - kMisfitLasts) status.state = FeedState::wrong_format;
  const auto is_kept = [&](Leg leg) { return kept_[port_of(leg)].source.get() != 0; };
  binder_.review(status, {is_kept(Leg::red), is_kept(Leg::blue)}, clock.local_now());
  if (status.state == FeedState::absent && replay_heard_ > now - kMisfitLasts) status.state = FeedState::repeated;
  report_.publish({status, settings_, binder_.binding()});
}

FeedInput::Content FeedInput::content_of(const Cadence& cadence, PacketNumber packet, ShowTime now, Duration patience) {
  tracker_.set_room(patience);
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
