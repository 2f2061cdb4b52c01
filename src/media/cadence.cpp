#include "media/cadence.hpp"

#include <algorithm>

#include "media/raster.hpp"

namespace corvane::media {
namespace {

constexpr std::int64_t kVideoClockRate = 90'000;
constexpr std::int64_t kNanosecondRate = 1'000'000'000;

/// Frames since 1970 times a clock rate do not fit in 64 bits.
using Wide = __uint128_t;

}  // namespace

Cadence::Cadence(const Format& format) {
  if (const auto* audio = std::get_if<AudioFormat>(&format)) {
    samples_per_packet_ = rate_denominator_ = audio->samples_per_packet;
    return;
  }
  const auto& video = std::get<VideoFormat>(format);
  packets_per_frame_ = Raster(video).packets();
  rate_numerator_ = video.rate_numerator;
  rate_denominator_ = video.rate_denominator;
  frame_allowance_ = (kSampleRate * rate_denominator_ + rate_numerator_ - 1) / rate_numerator_;
  pacing_ = video.pacing;
}

double Cadence::packets_per_second() const {
  return static_cast<double>(packets_per_frame_ * rate_numerator_) / static_cast<double>(rate_denominator_);
}

PacketNumber Cadence::first_from(SampleTime from) const {
  if (!is_video()) return (from.n + samples_per_packet_ - 1) / samples_per_packet_;
  return first_frame_from(from.n, kSampleRate) * packets_per_frame_;
}

ShowTime Cadence::send_time(PacketNumber packet) const {
  if (!is_video()) return time_of(stamp(packet + 1));
  const ShowTime start{frame_start(packet / packets_per_frame_, kNanosecondRate)};
  if (pacing_ == Pacing::burst) return start;
  // ST 2110-21's linear schedule.
  return start + Duration{packet % packets_per_frame_ * frame_start(1, kNanosecondRate) / packets_per_frame_};
}

Place Cadence::place_of(PacketNumber packet, Duration renumbering) const {
  if (!is_video()) return {static_cast<std::uint32_t>(stamp(packet).n + renumbering / 1ms * 48)};
  const PacketNumber in_show_time =
      renumbering == 0ns ? packet : std::max<PacketNumber>(packet - packets_in(-renumbering), 0);
  return {static_cast<std::uint32_t>(frame_start(in_show_time / packets_per_frame_, kVideoClockRate)),
          static_cast<std::uint16_t>(packet % packets_per_frame_)};
}

std::int64_t Cadence::packets_in_some(Duration span) const {
  if (!is_video()) return (span / 1ms * 48 + (span > 0ns ? samples_per_packet_ - 1 : 0)) / samples_per_packet_;
  const __int128_t scaled = __int128_t{span.count()} * rate_numerator_;
  const std::int64_t divisor = rate_denominator_ * kNanosecondRate;
  return static_cast<std::int64_t>(scaled / divisor + (scaled % divisor > 0)) * packets_per_frame_;
}

// Rounded down, so that packets_in() gives the same packets back.
Duration Cadence::length_of(std::int64_t packets) const {
  const __int128_t scaled = __int128_t{packets / packets_per_frame_} * rate_denominator_ * kNanosecondRate;
  return Duration{static_cast<std::int64_t>(scaled / rate_numerator_ - (scaled % rate_numerator_ < 0))};
}

std::optional<PacketNumber> Cadence::picture_packet_at(Place place, ShowTime near, Duration renumbering) const {
  const std::int64_t tick = extend(place.timestamp, (near + renumbering).ns / kNanosecondRate * kVideoClockRate);
  if (tick < 0 || place.position >= packets_per_frame_) return std::nullopt;
  const std::int64_t frame = first_frame_from(tick, kVideoClockRate);
  if (frame_start(frame, kVideoClockRate) != tick) return std::nullopt;
  const PacketNumber first = frame * packets_per_frame_ + (renumbering == 0ns ? 0 : packets_in(-renumbering));
  return first < 0 ? std::nullopt : std::optional(first + place.position);
}

SampleTime Cadence::nearest_stamp(std::uint32_t timestamp, ShowTime near) const {
  if (!is_video()) return {extend(timestamp, sample_at(near).n)};
  const std::int64_t tick = extend(timestamp, near.ns / kNanosecondRate * kVideoClockRate);
  const std::int64_t half_a_frame = frame_start(1, kVideoClockRate) / 2;
  return frame_stamp(first_frame_from(std::max<std::int64_t>(tick - half_a_frame, 0), kVideoClockRate));
}

SampleTime Cadence::frame_stamp(std::int64_t frame) const { return {frame_start(frame, kSampleRate)}; }

// Rounded down, as ST 2110-10 does for timestamps.
std::int64_t Cadence::frame_start(std::int64_t frame, std::int64_t ticks_per_second) const {
  return static_cast<std::int64_t>(Wide(frame) * Wide(rate_denominator_ * ticks_per_second) / Wide(rate_numerator_));
}

std::int64_t Cadence::first_frame_from(std::int64_t tick, std::int64_t ticks_per_second) const {
  if (tick < 0) return 0;  // there were no pictures before 1970
  const Wide divisor = rate_denominator_ * ticks_per_second;
  return static_cast<std::int64_t>((Wide(tick) * Wide(rate_numerator_) + divisor - 1) / divisor);
}

}  // namespace corvane::media
