// Everything that a sender and its receivers must agree on about one stream.
#pragma once

#include <cstdint>
#include <optional>
#include <variant>

#include "base/ids.hpp"
#include "wire/datagram.hpp"

namespace corvane::media {

/// L24 at 48 kHz. A stream too wide for 1 ms packets sends shorter ones, as in ST 2110-30 level C.
struct AudioFormat {
  std::uint16_t channels = 2;
  std::uint16_t samples_per_packet = 48;

  bool operator==(const AudioFormat&) const = default;
};

enum class Pacing : std::uint8_t { even, burst };

/// Progressive 4:2:2 10-bit, as in ST 2110-20.
struct VideoFormat {
  std::uint16_t width = 128;
  std::uint16_t height = 72;
  std::uint32_t rate_numerator = 50;  ///< frames each second
  std::uint32_t rate_denominator = 1;
  Pacing pacing = Pacing::even;

  bool operator==(const VideoFormat&) const = default;
};

using Format = std::variant<AudioFormat, VideoFormat>;

/// Where one copy of a stream comes from and goes to.
struct Flow {
  wire::Ipv4 source;
  wire::Endpoint group;

  /// A foreign stream may have no flow on one leg.
  bool exists() const { return group.port != 0; }
  bool operator==(const Flow&) const = default;
};

/// How a stream that somebody else sends differs from ours. A receiver recuts it into packets of its Format.
struct Dialect {
  std::uint8_t payload_type = 96;
  std::uint8_t bits = 24;                     ///< 16 or 24 in a sample; 8 or 10 in a pixel's component
  std::optional<std::uint32_t> clock_offset;  ///< its timestamp at show time's epoch. None if it has its own clock
  std::optional<std::uint8_t> second_payload_type{};  ///< of its SDP's second leg, if that has its own

  /// No SDP has told the format. RFC 3551 keeps this type for telephony, so no stream that we could play has it.
  static constexpr std::uint8_t kPresumed = 0;

  bool is_presumed() const { return payload_type == kPresumed; }
  bool operator==(const Dialect&) const = default;
};

/// A foreign stream's id has this bit, and the rest is a digest. It is not a position in the show's list.
inline constexpr StreamId kForeignBit = 0x8000'0000;
constexpr bool is_foreign(StreamId stream) { return stream >= kForeignBit; }

/// The other bits of an SSRC follow from a show file alone, so with its group they tell a stream in a capture.
inline constexpr std::uint32_t kSaltedBits = 0xffff'f000;

struct Stream {
  StreamId id = 0;
  Format format;
  PerLeg<Flow> flows;
  std::optional<Dialect> dialect{};  ///< of a foreign stream
  Uid uid = 0;                       ///< of one of the show's own streams
  Uid sender = 0;                    ///< and of the device that sends it. See foreign_stream() too
  std::uint32_t birth = 0;  ///< with `uid`, its id. It follows from the version of the show that added the stream
  /// The bits that are flipped in its SSRC, within kSaltedBits. They follow from `birth` and from its card's inputs.
  std::uint32_t ssrc_salt = 0;

  bool is_foreign_on_show_time() const { return dialect && dialect->clock_offset; }
  bool has_two_legs() const { return flows.red.exists() && flows.blue.exists() && flows.red != flows.blue; }
  bool operator==(const Stream&) const = default;
};

}  // namespace corvane::media
