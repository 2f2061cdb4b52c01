#include "media/repacketiser.hpp"

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "media/latency.hpp"
#include "media/packetiser.hpp"

namespace corvane::media {
namespace {

/// More of our packets than one of theirs can touch.
constexpr std::size_t kMostTouched = 256;

constexpr std::size_t kMostPassedOver = 16;

/// In ticks of the RTP clock. A leg whose timestamps go back further has a sender that has started again.
constexpr std::int64_t kMostReordered = samples_in(50ms);
/// No leg is further behind the other.
constexpr std::int64_t kMostBehind = samples_in(10s);

/// A sender that has been silent for this long may have begun another sequence.
constexpr Duration kSequenceLasts = 100ms;

std::int64_t ticks_between(const wire::RtpHeader& from, const wire::RtpHeader& to) {
  return static_cast<std::int32_t>(to.timestamp - from.timestamp);
}

}  // namespace

Repacketiser::Repacketiser(const Stream& stream, Duration latency)
    : format_(stream.format),
      dialect_(*stream.dialect),
      latency_(latency),
      cadence_(stream.format),
      clock_(stream, latency) {
  if (const auto* audio = std::get_if<AudioFormat>(&format_)) {
    their_unit_bytes_ = audio->channels * dialect_.bits / 8;
    our_unit_bytes_ = audio->channels * kSampleBytes;
  } else {
    raster_.emplace(std::get<VideoFormat>(format_));
    their_unit_bytes_ = dialect_.bits / 2;
    our_unit_bytes_ = kGroupBytes;
    const PictureProof proof(std::get<VideoFormat>(format_), dialect_.bits);
    pictures_ = {proof, proof};
    frames_.resize(cadence_.packets_in(kLongestLatency + kMostEarly) / cadence_.packets_per_frame() + 2);
  }
  Buffer buffer = buffer_for(stream, latency);
  set_latency(latency, buffer);
  completed_.reserve(kMostTouched);
  if (!raster_) passed_over_.reserve(kMostPassedOver);
}

Repacketiser::Buffer Repacketiser::buffer_for(const Stream& stream, Duration latency) {
  const Cadence cadence(stream.format);
  const auto* audio = std::get_if<AudioFormat>(&stream.format);
  const std::size_t slot_bytes = audio ? kSampleBytes * audio->channels * audio->samples_per_packet
                                       : Raster(std::get<VideoFormat>(stream.format)).segments(0).pixel_bytes();
  // A packet stays for as long as the later leg can still help to complete it.
  const auto in_latency = static_cast<std::size_t>(seconds(latency) * cadence.packets_per_second());
  const std::size_t count = in_latency + 2 * static_cast<std::size_t>(cadence.packets_per_frame()) + kMostTouched;
  return {std::vector<Slot>(count), std::vector<std::uint8_t>(count * slot_bytes)};
}

void Repacketiser::set_latency(Duration latency, Buffer& buffer) {
  latency_ = latency;
  clock_.set_latency(latency);
  auto& [slots, contents] = buffer;
  slots_.swap(slots);
  contents_.swap(contents);
  slot_bytes_ = contents_.size() / slots_.size();
  for (std::size_t before = 0; before < slots.size(); ++before) {
    const PacketNumber packet = slots[before].packet;
    if (packet < 0 || packet <= newest_ - static_cast<PacketNumber>(kMostTouched)) continue;
    const std::size_t index = static_cast<std::size_t>(packet) % slots_.size();
    slots_[index] = slots[before];
    std::copy_n(&contents[before * slot_bytes_], slot_bytes_, &contents_[index * slot_bytes_]);
  }
}

bool Repacketiser::is_sound(Bytes packet) const {
  const auto rtp = wire::parse_rtp(packet);
  if (!rtp || packet.size() > wire::kMaxDatagramPayload) return false;
  const std::uint8_t type = rtp->header.payload_type;
  if (type != dialect_.payload_type && type != dialect_.second_payload_type && !dialect_.is_presumed()) return false;
  if (!raster_) return !rtp->payload.empty() && rtp->payload.size() % their_unit_bytes_ == 0;
  return pictures_.red.fits(rtp->payload);
}

void Repacketiser::note_unsound(Leg leg, Bytes packet) {
  if (const auto rtp = wire::parse_rtp(packet); rtp && raster_) pictures_[leg].note_misfit(rtp->header);
}

std::span<const Repacketiser::Whole> Repacketiser::take(Leg leg, Bytes packet, ShowTime arrival, Duration shift) {
  wire::RtpPacket rtp = *wire::parse_rtp(packet);
  if (shift_ != shift) change_shift(shift);
  arrival_ = arrival - shift;
  completed_.clear();
  if (!is_in_sequence(leg, rtp.header)) return {};
  if (!raster_ && !dialect_.clock_offset && !mend_timestamp(leg, rtp)) return {};
  if (raster_ ? pictures_[leg].bears_out(rtp) : bears_out(leg, rtp)) cut(leg, rtp.header, rtp.payload, arrival_);
  return completed_;
}

std::optional<Repacketiser::Terms> Repacketiser::terms() const {
  const std::optional<ForeignClock::Steady> clock = clock_.steady();
  if (raster_ || !clock || !shift_ || !numbering_.is_exact()) return std::nullopt;
  Terms terms{*clock, *shift_, resume_from_};
  for (const Leg leg : kLegs) {
    const FormatProof& proof = proofs_[leg];
    if (proof.is_proved && proof.last && proof.last_size == proof.proved_size)
      terms.examples[leg] = {*proof.last, proof.proved_size};
  }
  for (PacketNumber packet = std::max(newest_ + 1 - Terms::kMostBegun, resume_from_); packet <= newest_; ++packet) {
    const std::size_t index = static_cast<std::size_t>(packet) % slots_.size();
    const Slot& slot = slots_[index];
    if (slot.packet != packet || (slot.brought.red | slot.brought.blue).count() * our_unit_bytes_ == slot_bytes_)
      continue;
    Terms::Begun& begun = terms.begun.emplace_back(Terms::Begun{slot});
    std::copy_n(&contents_[index * slot_bytes_], slot_bytes_, begun.content.begin());
  }
  return terms;
}

void Repacketiser::take_over(const Terms::Begun& begun) {
  const std::size_t index = static_cast<std::size_t>(begun.slot.packet) % slots_.size();
  Slot& slot = slots_[index];
  if (slot.packet > begun.slot.packet) return;
  if (slot.packet < begun.slot.packet) slot = {begun.slot.packet};
  const Units lacking = (begun.slot.brought.red | begun.slot.brought.blue) & ~(slot.brought.red | slot.brought.blue);
  for (std::size_t at = 0; lacking.any() && at < slot_bytes_; at += our_unit_bytes_) {
    if (lacking[at / our_unit_bytes_])
      std::copy_n(&begun.content[at], our_unit_bytes_, &contents_[index * slot_bytes_ + at]);
  }
  for (const Leg leg : kLegs) slot.brought[leg] |= begun.slot.brought[leg];
}

std::span<const Repacketiser::Whole> Repacketiser::take_on_terms(const Terms& terms, Leg leg, Bytes packet,
                                                                 ShowTime arrival) {
  const wire::RtpPacket rtp = *wire::parse_rtp(packet);
  const wire::RtpHeader& header = rtp.header;
  const Bytes payload = rtp.payload;
  const std::optional<Terms::Example>& example = terms.examples[leg];
  if (!example || header.ssrc != example->header.ssrc || payload.size() != example->bytes) return {};
  const auto steps = static_cast<std::int16_t>(header.sequence - example->header.sequence);
  if (ticks_between(example->header, header) != steps * static_cast<std::int64_t>(payload.size() / their_unit_bytes_))
    return {};
  arrival_ = arrival - terms.shift;
  const std::optional<SampleTime> stamp = terms.clock.stamp(cadence_, header.timestamp, arrival_);
  if (!stamp) return {};
  // Pieces that were cut on other terms belong to other packets.
  if (shift_ != terms.shift || offset_of_terms_ != terms.clock.offset) std::ranges::fill(slots_, Slot{});
  shift_ = terms.shift;
  offset_of_terms_ = terms.clock.offset;
  resume_from_ = terms.resume_from;
  for (const Terms::Begun& begun : terms.begun) take_over(begun);
  leg_ = leg;
  completed_.clear();
  take_samples(*stamp, payload);
  return completed_;
}

// Show time has jumped. A time or a packet number that stayed in the old one could hold the stream back for as long.
void Repacketiser::change_shift(Duration shift) {
  const Duration jump = shift_.value_or(shift) - shift;
  shift_ = shift;
  clock_.rebase(jump);
  for (const Leg leg : kLegs) proofs_[leg].held_since += jump;
  newest_ = resume_from_ = 0;
  latest_ = {};
  // Packet numbers that are past will come again, with other content.
  if (jump >= -latency_) return;
  std::ranges::fill(slots_, Slot{});
  std::ranges::fill(frames_, Frame{});
}

// A copy from one timestamp wrap ago has a fresh timestamp, but not the sequence number of the packets around it.
bool Repacketiser::is_in_sequence(Leg leg, const wire::RtpHeader& header) {
  std::optional<Heard>& last = in_sequence_[leg];
  if (last && last->header.ssrc == header.ssrc && abs(arrival_ - last->arrived) < kSequenceLasts) {
    const std::int64_t steps = std::abs(static_cast<std::int16_t>(header.sequence - last->header.sequence));
    const std::int64_t ticks = std::abs(ticks_between(last->header, header));
    // No packet holds less than a sample, and hardly any less than a quarter of one of our packets of video.
    const std::int64_t most = raster_ ? 4 * cadence_.packets_in(ticks / 90 * 1ms + 1ms) + kMostTouched : ticks;
    if (steps > most + 1 && !is_on_its_grid(leg, ticks)) return false;
  }
  last = {header, arrival_};
  return true;
}

// Packets of one size return to their grid only after as many wraps as bring back their sequence numbers too. So a
// packet on the grid with another sequence number is no replay.
bool Repacketiser::is_on_its_grid(Leg leg, std::int64_t ticks) const {
  const FormatProof& proof = proofs_[leg];
  return proof.is_proved && !proof.size_varies && ticks > 0 &&
         ticks % static_cast<std::int64_t>(proof.proved_size / their_unit_bytes_) == 0;
}

bool Repacketiser::has_same_last_packet() const {
  const auto& [red, blue] = in_sequence_;
  return red && blue && red->header.ssrc == blue->header.ssrc && red->header.sequence == blue->header.sequence &&
         red->header.timestamp == blue->header.timestamp && abs(red->arrived - blue->arrived) < latency_;
}

// After a loss, a packet of half the format's width would seem to last until the next one that comes.
bool Repacketiser::follows(const FormatProof& proof, const wire::RtpHeader& next) const {
  return proof.last && proof.last->ssrc == next.ssrc &&
         static_cast<std::uint16_t>(next.sequence - proof.last->sequence) <= 1 &&
         next.timestamp - proof.last->timestamp == proof.last_size / their_unit_bytes_;
}

void Repacketiser::release_if_followed(Leg leg, const wire::RtpHeader& next) {
  FormatProof& proof = proofs_[leg];
  if (proof.is_proved || !follows(proof, next)) return;
  proof.is_proved = true;
  proof.size_varies |= proof.proved_size != 0 && proof.proved_size != proof.last_size;
  proof.proved_size = proof.last_size;
  if (!dialect_.is_presumed()) cut(leg, *proof.last, Bytes(proof.held).first(proof.last_size), proof.held_since);
}

void Repacketiser::release_passed_over(const wire::RtpHeader& next) {
  std::erase_if(passed_over_, [&](const PassedOver& each) {
    const FormatProof& proof = each.proof;
    if (abs(arrival_ - proof.held_since) > latency_) return true;
    if (!follows(proof, next)) return false;
    cut(each.leg, *proof.last, Bytes(proof.held).first(proof.last_size), proof.held_since);
    return true;
  });
}

// A sender that rounds its timestamps has its packets laid end to end, as a feed's are. One on show time must not, or
// receivers that first heard it at different packets would play apart. False if the packet must be a gap, since its
// successor came first and was placed too early.
bool Repacketiser::mend_timestamp(Leg leg, wire::RtpPacket& rtp) {
  wire::RtpHeader& header = rtp.header;
  const auto [place, spoilt] = numbering_.judge(
      leg, {{{}, header.ssrc}, header.sequence, header.timestamp, rtp.payload.size() / their_unit_bytes_});
  header.timestamp = place.value_or(numbering_.likely_place(header.timestamp));
  return !place || spoilt.frames == 0 || spoilt.first == *place;
}

bool Repacketiser::bears_out(Leg leg, const wire::RtpPacket& rtp) {
  if (!passed_over_.empty()) release_passed_over(rtp.header);
  for (const Leg each : kLegs) release_if_followed(each, rtp.header);
  recent_[leg][rtp.header.sequence % kRecent] = rtp.header;
  FormatProof& proof = proofs_[leg];
  const bool is_same_sender = proof.last && proof.last->ssrc == rtp.header.ssrc;
  const bool is_next = is_same_sender && static_cast<std::uint16_t>(rtp.header.sequence - proof.last->sequence) == 1;
  const bool goes_on = follows(proof, rtp.header);
  const bool has_new_size = rtp.payload.size() != proof.proved_size && !(proof.size_varies && goes_on);
  proof.is_wrong = !proof.is_proved && is_next;
  if (!proof.is_proved && is_same_sender && !is_next && !dialect_.is_presumed()) {
    if (passed_over_.size() == kMostPassedOver) passed_over_.erase(passed_over_.begin());
    passed_over_.push_back({leg, proof});
  }
  if (!is_same_sender || has_new_size || (is_next && !goes_on)) proof.is_proved = false;
  if (!is_same_sender) {
    proof.proved_size = 0;
    proof.size_varies = false;
  }
  proof.last = rtp.header;
  proof.last_size = rtp.payload.size();
  if (proof.is_proved) return true;
  std::ranges::copy(rtp.payload, proof.held.begin());
  proof.held_since = arrival_;
  // Either leg may have brought its successor already.
  for (const Leg each : kLegs) {
    if (const auto& next = recent_[each][(rtp.header.sequence + 1U) % kRecent]) release_if_followed(leg, *next);
  }
  return false;
}

void Repacketiser::cut(Leg leg, const wire::RtpHeader& header, Bytes payload, ShowTime arrived) {
  leg_ = leg;
  if (clock_.hear(leg, header, arrived)) slip(header);
  if (clock_.is_being_timed() || clock_.is_not_as_described()) return;
  const SampleTime stamp = clock_.stamp(header.timestamp, arrived);
  if (stamp.n < 0) return;
  if (time_of(stamp) > arrived + kMostEarly) return completed_.push_back({cadence_.first_from(stamp)});

  const auto samples = raster_ ? 1 : static_cast<std::uint32_t>(payload.size() / their_unit_bytes_);
  clock_.note_length(samples);
  if (cadence_.deadline(cadence_.first_heard(stamp + (samples - 1)), latency_) > arrival_) {
    std::optional<wire::RtpHeader>& latest = latest_[leg];
    const wire::RtpHeader end{.timestamp = header.timestamp + samples - 1, .ssrc = header.ssrc};
    if (!latest || latest->ssrc != end.ssrc || ticks_between(*latest, end) > 0) latest = end;
  }
  if (!raster_) return take_samples(stamp, payload);
  const PacketNumber first = cadence_.first_from(stamp);
  if (!claim_frame(first, header.timestamp)) return;
  wire::for_each_segment(payload, [&](wire::RowSegment segment, Bytes pixels) {
    take_pixels(first, segment, pixels);
    return true;
  });
}

bool Repacketiser::claim_frame(PacketNumber first, std::uint32_t timestamp) {
  Frame& frame = frames_[static_cast<std::size_t>(first / cadence_.packets_per_frame()) % frames_.size()];
  if (frame.first > first && cadence_.deadline(first, latency_) <= arrival_) return false;
  if (frame.first != first) frame = {first, timestamp};
  return frame.timestamp == timestamp;
}

// A slip leaves out a whole frame, so that it is always reported as a gap and never passes for unbroken sound.
// What has been played has new stamps now, and the later leg may still bring its copies.
void Repacketiser::slip(const wire::RtpHeader& header) {
  const std::int64_t frame = cadence_.packets_per_frame();
  resume_from_ = (newest_ / frame + 2) * frame;
  const bool has_started_again = latest_[leg_] && ticks_between(header, *latest_[leg_]) > kMostReordered;
  for (const Leg leg : kLegs) {
    std::optional<wire::RtpHeader>& latest = latest_[leg];
    if (!latest) continue;
    if (has_started_again || latest->ssrc != header.ssrc || std::abs(ticks_between(header, *latest)) > kMostBehind) {
      latest.reset();
    } else {
      resume_from_ = std::max(resume_from_, cadence_.first_from(clock_.stamp(latest->timestamp, arrival_) + 1));
    }
  }
}

void Repacketiser::take_samples(SampleTime stamp, Bytes samples) {
  const std::size_t units = std::get<AudioFormat>(format_).samples_per_packet;
  PacketNumber packet = cadence_.first_heard(stamp);
  for (auto first = static_cast<std::size_t>(stamp - cadence_.stamp(packet)); !samples.empty(); first = 0) {
    const Bytes piece = samples.first(std::min(samples.size(), (units - first) * their_unit_bytes_));
    place(packet++, units, first, piece);
    samples = samples.subspan(piece.size());
  }
}

void Repacketiser::take_pixels(PacketNumber frame, wire::RowSegment segment, Bytes pixels) {
  for (int pixel = segment.first_pixel; !pixels.empty();) {
    const int position = raster_->position_at(segment.row, pixel);
    const wire::RowSegments ours = raster_->segments(position);
    const wire::RowSegment& top = ours.list[0];
    const std::size_t in_row = top.bytes / kGroupBytes;
    const std::size_t across = (pixel - top.first_pixel) / kGroupPixels;
    const Bytes piece = pixels.first(std::min(pixels.size(), (in_row - across) * their_unit_bytes_));
    place(frame + position, in_row * ours.count, (segment.row - top.row) * in_row + across, piece);
    pixels = pixels.subspan(piece.size());
    pixel += static_cast<int>(piece.size() / their_unit_bytes_) * kGroupPixels;
  }
}

/// `piece` goes from unit `first` on, in a packet of `units`.
void Repacketiser::place(PacketNumber packet, std::size_t units, std::size_t first, Bytes piece) {
  if (packet < resume_from_) return;
  const std::size_t index = static_cast<std::size_t>(packet) % slots_.size();
  Slot& slot = slots_[index];
  if (slot.packet > packet && cadence_.deadline(packet, latency_) <= arrival_) return;
  if (slot.packet != packet) slot = {packet};
  newest_ = std::max(newest_, packet);

  const auto lowest = [](std::size_t count) { return Units().set() >> (Units().size() - count); };
  const Units all = lowest(units);
  const bool was_whole = (slot.brought.red | slot.brought.blue) == all;
  std::uint8_t* content = &contents_[index * slot_bytes_];
  if (!was_whole) widen(piece, content + first * our_unit_bytes_);
  slot.brought[leg_] |= lowest(piece.size() / their_unit_bytes_) << first;

  const bool whole = was_whole ? slot.brought[leg_] == all : (slot.brought.red | slot.brought.blue) == all;
  if (whole && completed_.size() < kMostTouched) completed_.push_back({packet, {content, units * our_unit_bytes_}});
}

/// Narrower numbers gain zeros at their low end.
void Repacketiser::widen(Bytes piece, std::uint8_t* out) const {
  if (their_unit_bytes_ == our_unit_bytes_) {
    std::ranges::copy(piece, out);
  } else if (raster_) {
    for (std::size_t i = 0; i < piece.size(); i += 4, out += kGroupBytes) {
      std::uint64_t group = 0;
      for (const std::uint8_t component : piece.subspan(i, 4)) group = group << 10 | component << 2u;
      store_be<std::uint64_t, kGroupBytes>(out, group);
    }
  } else {
    for (std::size_t i = 0; i < piece.size(); i += 2, out += kSampleBytes) {
      store_be<std::uint32_t, kSampleBytes>(out, std::uint32_t{load_be<std::uint16_t>(&piece[i])} << 8);
    }
  }
}

}  // namespace corvane::media
