#include "media/recutter.hpp"

#include <algorithm>

#include "media/packetiser.hpp"
#include "media/playout.hpp"

namespace corvane::media {
namespace {

/// More of our packets than one of theirs can touch.
constexpr std::size_t kMostTouched = 256;

}  // namespace

Recutter::Recutter(const Stream& stream, Duration latency)
    : format_(stream.format),
      dialect_(*stream.dialect),
      latency_(latency),
      cadence_(stream.format),
      clock_(stream, latency) {
  if (const auto* audio = std::get_if<AudioFormat>(&format_)) {
    their_unit_bytes_ = audio->channels * dialect_.bits / 8;
    our_unit_bytes_ = audio->channels * kSampleBytes;
    slot_bytes_ = our_unit_bytes_ * audio->samples_per_packet;
  } else {
    raster_.emplace(std::get<VideoFormat>(format_));
    their_unit_bytes_ = dialect_.bits / 2;
    our_unit_bytes_ = kGroupBytes;
    slot_bytes_ = raster_->segments(0).pixel_bytes();
  }
  // A packet stays for as long as the later leg can still help to complete it.
  const auto in_latency = static_cast<std::size_t>(seconds(latency) * cadence_.packets_per_second());
  slots_.resize(in_latency + 2 * static_cast<std::size_t>(cadence_.packets_per_frame()) + kMostTouched);
  // Clearing a few whole pictures here would hold up the routes that are playing.
  contents_ = std::make_unique_for_overwrite<std::uint8_t[]>(slots_.size() * slot_bytes_);
  completed_.reserve(kMostTouched);
}

bool Recutter::is_sound(Bytes packet) const {
  const auto rtp = wire::parse_rtp(packet);
  if (!rtp || packet.size() > wire::kMaxDatagramPayload) return false;
  if (rtp->header.payload_type != dialect_.payload_type && !dialect_.is_presumed()) return false;
  if (!raster_) return !rtp->payload.empty() && rtp->payload.size() % their_unit_bytes_ == 0;
  return wire::for_each_segment(rtp->payload, [this](wire::RowSegment segment, Bytes) { return fits(segment); });
}

bool Recutter::fits(wire::RowSegment segment) const {
  const auto& video = std::get<VideoFormat>(format_);
  return segment.row < video.height && segment.first_pixel % kGroupPixels == 0 &&
         segment.bytes % their_unit_bytes_ == 0 &&
         segment.first_pixel + segment.bytes / their_unit_bytes_ * kGroupPixels <= video.width;
}

std::span<const Recutter::Whole> Recutter::take(Leg leg, Bytes packet, ShowTime arrival) {
  const wire::RtpPacket rtp = *wire::parse_rtp(packet);
  leg_ = leg;
  arrival_ = arrival;
  completed_.clear();
  if (dialect_.is_presumed() && !raster_ && !bears_out(rtp)) return {};

  // A slip leaves out a whole frame, so that it is always reported as a gap and never passes for unbroken sound.
  const std::int64_t frame = cadence_.packets_per_frame();
  if (clock_.hear(rtp.header, arrival)) resume_from_ = (newest_ / frame + 2) * frame;

  const SampleTime stamp = clock_.stamp(rtp.header.timestamp, arrival);
  if (stamp.n < 0) return {};
  if (time_of(stamp) > arrival + kMostEarly) {
    completed_.push_back({cadence_.first_from(stamp)});
  } else if (raster_) {
    const PacketNumber first = cadence_.first_from(stamp);
    wire::for_each_segment(rtp.payload, [&](wire::RowSegment segment, Bytes pixels) {
      take_pixels(first, segment, pixels);
      return true;
    });
  } else {
    take_samples(stamp, rtp.payload);
  }
  return completed_;
}

/// A wrong guess would be noise in the loudspeakers. It is right if each packet lasts until the next one's timestamp.
bool Recutter::bears_out(const wire::RtpPacket& rtp) {
  std::optional<wire::RtpHeader>& expected = expected_[leg_];
  if (expected && expected->sequence == rtp.header.sequence) borne_out_ = expected->timestamp == rtp.header.timestamp;
  expected = rtp.header;
  ++expected->sequence;
  expected->timestamp += static_cast<std::uint32_t>(rtp.payload.size() / their_unit_bytes_);
  return borne_out_;
}

void Recutter::take_samples(SampleTime stamp, Bytes samples) {
  const std::size_t units = std::get<AudioFormat>(format_).samples_per_packet;
  PacketNumber packet = cadence_.first_heard(stamp);
  for (auto first = static_cast<std::size_t>(stamp - cadence_.stamp(packet)); !samples.empty(); first = 0) {
    const Bytes piece = samples.first(std::min(samples.size(), (units - first) * their_unit_bytes_));
    place(packet++, units, first, piece);
    samples = samples.subspan(piece.size());
  }
}

void Recutter::take_pixels(PacketNumber frame, wire::RowSegment segment, Bytes pixels) {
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
void Recutter::place(PacketNumber packet, std::size_t units, std::size_t first, Bytes piece) {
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
void Recutter::widen(Bytes piece, std::uint8_t* out) const {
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
