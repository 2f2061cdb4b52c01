// A stream's RTP packets as bytes: making them, and reading them back.
#pragma once

#include <cstdint>
#include <optional>

#include "base/bytes.hpp"
#include "media/cadence.hpp"
#include "media/raster.hpp"
#include "media/renumbering.hpp"
#include "media/sender_info.hpp"
#include "media/stream.hpp"

namespace corvane::media {

inline constexpr std::size_t kSampleBytes = 3;
inline constexpr std::uint16_t kMaxChannels = 64;
inline constexpr std::uint8_t kVideoPayloadType = 96;
inline constexpr std::uint8_t kAudioPayloadType = 97;

/// The longest packets that hold `channels`: 1 ms up to 8 channels, and 125 µs at 64.
AudioFormat audio_format(std::uint16_t channels);

/// A digest of the stream's uid, sender and format, so that a node which missed an edit of any of them is not played.
/// A packet has these bits, flipped by the stream's salt and by the plant's id.
std::uint32_t ssrc_of(const Stream& stream);

/// Everything in a packet follows from its number, so both legs carry the same bytes and a restart leaves no trace.
class Packetiser {
 public:
  explicit Packetiser(const Stream& stream);

  const Cadence& cadence() const { return cadence_; }

  std::uint32_t ssrc() const { return ssrc_; }

  /// The UDP payload of the stream's largest packet.
  std::size_t largest_packet() const;

  struct Blank {
    Bytes packet;
    MutableBytes content;  ///< the end of `packet`, still to be filled with samples or pixels
  };

  /// Writes the headers of `packet` into `buffer`. Its timestamp is later by the sender's `renumbering`.
  Blank begin(PacketNumber packet, MutableBytes buffer, const Renumbering& renumbering = {},
              const SenderInfo& info = {}) const;

  struct Opened {
    Place place;
    Bytes content;
    std::uint32_t ssrc = 0;
    std::uint16_t sequence = 0;
    Renumbering renumbering;  ///< of the sender, which the timestamp includes
    Bytes extension{};
    bool follows_others = false;  ///< it is not the first that its sender has sent
  };

  /// Nothing unless `packet` is RTP of this stream's shape. Sequence numbers and the SSRC play no part.
  std::optional<Opened> open(Bytes packet) const;

 private:
  Cadence cadence_;
  std::optional<Raster> raster_;
  std::size_t audio_bytes_ = 0;
  std::uint32_t ssrc_;
};

}  // namespace corvane::media
