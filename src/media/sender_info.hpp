// What a sender's packets say of the show as the sender knows it: its name for the stream, and the latency.
//
// In the usual case, a stream that has its first name and a latency that has never changed, this takes no bytes.
// docs/media.md gives the layout.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/ids.hpp"
#include "media/latency.hpp"
#include "media/naming.hpp"
#include "wire/rtp.hpp"

namespace corvane::media {

/// A tag proves that the plant's keys are held at the sender's address on one leg. A packet carries red's and blue's
/// as its two contributing sources, and packets take the sender's generations of keys in turn.
struct SourceTags {
  static constexpr std::size_t kBytes = 8;

  std::array<PerLeg<std::uint32_t>, 3> by_generation{};
  std::uint8_t generations = 0;
};

std::optional<std::uint32_t> source_tag_in(Bytes packet, Leg leg);

struct SenderInfo {
  /// RFC 3550 leaves the first sequence number to the sender. This is the latency when the sender began, or
  /// zero if that does not fit.
  std::uint16_t sequence_offset = 0;
  wire::RtpElements elements;
  std::uint32_t plant_id = 0;  ///< the bits that are flipped in the SSRC
  bool is_first = false;       ///< nothing has been sent before it
  SourceTags tags{};
};

std::uint16_t sequence_offset_for(Duration latency);

/// In a show that has no controller every sender goes by its file, so none needs to say so.
/// A packet that `is_full` has room only for the name, and where that is not enough it tells no latency at all.
SenderInfo sender_info(std::uint16_t sequence_offset, const Naming& naming, const LatencyClaim& claim,
                       bool has_controller, bool is_full = false);

/// What a packet of `stream` says, or implies by saying nothing.
Naming naming_in(Bytes extension, Uid stream, bool has_controller);
std::optional<LatencyClaim> latency_in(Bytes extension, std::uint16_t sequence_offset, bool has_controller);

}  // namespace corvane::media
