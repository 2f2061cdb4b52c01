// Everything that a sender and its receivers must agree on about one stream.
#pragma once

#include <cstdint>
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

  bool operator==(const Flow&) const = default;
};

struct Stream {
  StreamId id = 0;
  Format format;
  PerLeg<Flow> flows;

  bool operator==(const Stream&) const = default;
};

}  // namespace corvane::media
