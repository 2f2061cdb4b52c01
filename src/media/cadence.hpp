// When each packet of a stream is stamped, sent and due. All that differs in time between audio and video is here.
#pragma once

#include <cstdint>
#include <optional>

#include "base/time.hpp"
#include "base/wrap.hpp"
#include "media/route.hpp"
#include "media/sample_time.hpp"
#include "media/stream.hpp"

namespace corvane::media {

/// What a packet itself says about its place in the stream. The timestamp wraps; a PacketNumber does not.
struct Place {
  std::uint32_t timestamp = 0;
  std::uint16_t position = 0;  ///< within a video frame

  bool operator==(const Place&) const = default;
};

/// A frame is the packets that share a stamp: a picture, or one audio packet.
class Cadence {
 public:
  explicit Cadence(const Format& format);

  bool is_video() const { return samples_per_packet_ == 0; }
  std::int64_t packets_per_frame() const { return packets_per_frame_; }
  double packets_per_second() const;

  /// When the packet's first sample, or its picture, was captured.
  SampleTime stamp(PacketNumber packet) const {
    return is_video() ? frame_stamp(packet / packets_per_frame_) : SampleTime{packet * samples_per_packet_};
  }

  /// The first packet stamped at or after `from`.
  PacketNumber first_from(SampleTime from) const;

  /// The first packet of a route that plays from `from`: audio may begin within a packet, but video waits for a frame.
  PacketNumber first_heard(SampleTime from) const {
    return is_video() ? first_from(from) : from.n / samples_per_packet_;
  }

  /// When the sender has the packet's content and sends it.
  ShowTime send_time(PacketNumber packet) const;

  /// Samples from a stamp to its deadline. A picture gets one frame's time more than the show's latency, to be sent in.
  std::int64_t playout_offset(Duration latency) const { return samples_in(latency) + frame_allowance_; }

  /// A copy must arrive before this. An output with no delay of its own fires at the same instant.
  ShowTime deadline(PacketNumber packet, Duration latency) const {
    return time_of(stamp(packet) + playout_offset(latency));
  }

  /// A sender's `renumbering` as this stream has it. For video it is rounded down to whole frames, so that pictures
  /// stay on show time's grid (ST 2110-10).
  Duration in_whole_frames(Duration renumbering) const {
    return is_video() && renumbering != 0ns ? length_of(-packets_in(-renumbering)) : renumbering;
  }

  /// So each frame is captured and sent this much before its stamp in the sender's count.
  Duration head_start(Duration renumbering) const { return renumbering - in_whole_frames(renumbering); }

  /// `packet` is in the sender's count, and the timestamp is show time.
  Place place_of(PacketNumber packet, Duration renumbering = {}) const;

  /// The packets of the fewest frames that last for `span`. Audio fits a whole number of milliseconds exactly.
  std::int64_t packets_in(Duration span) const { return span == 0ns ? 0 : packets_in_some(span); }

  /// By how much those frames last longer than `span`.
  Duration excess_over(Duration span) const { return span == 0ns ? span : length_of(packets_in(span)) - span; }

  /// The packet at `place` that lies nearest to `near`, both in the sender's count. Nothing if no packet of this stream
  /// has that place.
  std::optional<PacketNumber> packet_at(Place place, ShowTime near, Duration renumbering = {}) const {
    if (is_video()) return picture_packet_at(place, near, renumbering);
    const auto timestamp = static_cast<std::uint32_t>(place.timestamp - renumbering / 1ms * 48);
    const std::int64_t sample = extend(timestamp, sample_at(near).n);
    if (sample % samples_per_packet_ != 0) return std::nullopt;
    return sample / samples_per_packet_;
  }

  /// For a sender that does not keep to our grid: the sample with this timestamp, or the picture nearest to it.
  SampleTime nearest_stamp(std::uint32_t timestamp, ShowTime near) const;

 private:
  std::int64_t packets_in_some(Duration span) const;
  Duration length_of(std::int64_t packets) const;
  SampleTime frame_stamp(std::int64_t frame) const;
  std::int64_t frame_start(std::int64_t frame, std::int64_t ticks_per_second) const;
  std::int64_t first_frame_from(std::int64_t tick, std::int64_t ticks_per_second) const;
  std::optional<PacketNumber> picture_packet_at(Place place, ShowTime near, Duration renumbering) const;

  std::int64_t samples_per_packet_ = 0;  ///< zero for video
  std::int64_t packets_per_frame_ = 1;
  std::int64_t frame_allowance_ = 0;
  std::int64_t rate_numerator_ = kSampleRate;  ///< frames each second
  std::int64_t rate_denominator_ = 1;
  Pacing pacing_ = Pacing::even;
};

}  // namespace corvane::media
