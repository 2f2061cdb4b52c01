// What a sender's packets say beside their content: the latency, any renumbering, and tags.
//
// In the usual case, a latency that has never changed, this takes no bytes.
// docs/design/media.md gives the layout.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/ids.hpp"
#include "media/latency.hpp"
#include "media/renumbering.hpp"
#include "wire/rtp.hpp"

namespace corvane::media {

/// A tag proves that the plant's keys are held at the sender's address on one leg. A packet carries red's and blue's
/// as a pair of contributing sources for each of the sender's generations of keys, for each in turn if room is
/// short, or for none.
struct SourceTags {
  std::array<PerLeg<std::uint32_t>, 3> by_generation{};
  std::uint8_t generations = 0;
};

std::optional<std::uint32_t> source_tag_in(Bytes packet, Leg leg, std::size_t pair = 0);

/// See media/packet_tag.hpp.
inline constexpr std::size_t kPacketTagSize = 8;
inline constexpr std::size_t kMostPacketTags = 3;

struct SenderInfo {
  /// RFC 3550 leaves the first sequence number to the sender. This is the latency when the sender began, or
  /// zero if that does not fit.
  std::uint16_t sequence_offset = 0;
  wire::RtpElements elements;    ///< all but the renumbering
  std::uint32_t plant_id = 0;    ///< the bits that are flipped in the SSRC
  bool is_first = false;         ///< nothing has been sent before it
  std::uint8_t packet_tags = 0;  ///< for each, a pair of zeros follows the source tags, for write_tags() to fill in
  SourceTags tags{};
  std::uint64_t missing_channels = 0;  ///< a bit for each that has no input

  bool is_plain() const { return elements.empty() && tags.generations + packet_tags == 0 && missing_channels == 0; }
};

/// The most bytes that write_info() adds. Only a sender whose addresses the show does not fix has sources to list.
inline constexpr std::size_t kLongestExtension = 40;
inline constexpr std::size_t kLongestSourceList = 60;

/// Adds contributing sources and an extension to the fixed header in `buffer`, in at most `room` bytes, which is 20 or
/// more. Returns where the payload goes.
MutableBytes write_info(const SenderInfo& info, const Renumbering& renumbering, std::uint64_t packet, std::size_t room,
                        MutableBytes buffer);

/// A packet tells of 16 channels, so the rest are taken from what was known `before`. `packet` is sound RTP, or empty.
std::uint64_t missing_channels_in(Bytes packet, std::uint64_t before);

std::uint16_t sequence_offset_for(Duration latency);

/// In a show that has no controller every sender goes by its file, so none needs to say so.
/// A packet that `is_full` has no room for an element, and where it would need one it tells no latency at all.
SenderInfo sender_info(std::uint16_t sequence_offset, bool has_only_a_file, const LatencyClaim& claim,
                       bool has_controller, bool is_full = false);

/// A packet that gives the age of a renumbering may leave this out.
bool says_adrift(Bytes extension);

/// The told_bits() of the name of such a sender's time.
std::uint32_t time_name_in(Bytes extension, std::uint16_t sequence);

/// What a packet says, or implies by saying nothing.
std::optional<LatencyClaim> latency_in(Bytes extension, std::uint16_t sequence_offset, bool has_controller);

}  // namespace corvane::media
