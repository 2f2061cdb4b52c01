// One packet's content on its way to a route's outputs.
#pragma once

#include "base/bytes.hpp"
#include "media/route.hpp"
#include "media/sample_time.hpp"

namespace corvane::media {

class Claims;
class Meter;
struct RouteGroup;

/// How a block lies apart from its stamp. All zero, unless its sender or its receiver has been renumbered.
struct Displacement {
  std::int64_t packets = 0;  ///< its packet's number in the receiver's count, less that in the sender's
  Duration lag{};            ///< a picture is shown this much later than its sample

  bool operator==(const Displacement&) const = default;
};

/// Of a route's two sources, both are handed to the converter as they come, and the selected one sounds if it came.
enum class Precedence : std::uint8_t {
  only,      ///< the route has one source
  selected,  ///< it replaces what the outputs have been given for those samples
  fallback,  ///< it is written only where the outputs have been given nothing
};

/// Packets and samples are in the count of the receiver's sample clock.
struct Block {
  const Route& route;
  PacketNumber packet = 0;
  SampleTime stamp;       ///< when the first sample, or the picture, was captured
  SampleTime fire;        ///< when it is to be heard or seen
  Bytes content;          ///< L24 with all the stream's channels, or pixel groups. Audio is cut at a route's ends
  bool unlocked = false;  ///< the output's mark
  Displacement displacement{};
  Meter* meter = nullptr;  ///< of its route

  /// With two lanes, the converter says here what became of the block, once it has written the samples. If the other
  /// lane has said so first, the converter records nothing.
  Claims* claims = nullptr;
  Precedence precedence = Precedence::only;

  /// With a group, the block is for all its members, and `route` is only its first. A converter that cannot play it on
  /// every one claims and records nothing, and is then given each route's own block.
  const RouteGroup* group = nullptr;

  /// Such a converter sets this if it would refuse each of those too, and claim and record nothing. It is then spared
  /// them, so that a lane which has fallen behind is no slower for that.
  bool* is_late_for_all = nullptr;

  ShowTime fire_time() const { return time_of(fire) + displacement.lag; }

  /// Leaves only the samples of a whole packet that are stamped within `span`. There must be some.
  void cut_to(SampleSpan span) {
    const auto* audio = std::get_if<AudioFormat>(&route.stream.format);
    if (audio == nullptr) return;
    const std::size_t frame_bytes = content.size() / audio->samples_per_packet;
    if (span.until < stamp + audio->samples_per_packet) content = content.first((span.until - stamp) * frame_bytes);
    if (span.from <= stamp) return;
    content = content.subspan((span.from - stamp) * frame_bytes);
    fire = fire + (span.from - stamp);
    stamp = span.from;
  }
};

}  // namespace corvane::media
