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
#include "media/renumbering.hpp"
#include "wire/rtp.hpp"

namespace corvane::media {

/// A tag proves that the plant's keys are held at the sender's address on one leg. A packet carries red's and blue's
/// as a pair of contributing sources for each of the sender's generations of keys, or for each in turn if room is
/// short.
struct SourceTags {
  std::array<PerLeg<std::uint32_t>, 3> by_generation{};
  std::uint8_t generations = 0;
};

/// A packet that is short of room has red's tag or blue's, and then that one is returned for either leg.
std::optional<std::uint32_t> source_tag_in(Bytes packet, Leg leg, std::size_t pair = 0);

/// Those that a sender knows for a stream: its file's, or those of the files that have been applied. It says them
/// while it may have missed a rename, as an odd number of contributing sources after any tags. If room is short, they
/// take turns.
struct Fingerprints {
  static constexpr std::size_t kMost = 9;

  std::array<Fingerprint, kMost> all{};
  std::uint8_t count = 0;
  bool is_from_file = false;
};

struct SaidFingerprint {
  Fingerprint value = 0;
  bool is_from_file = false;
};
/// Counts from the last. Beyond the first fingerprint come the tags, which match none.
std::optional<SaidFingerprint> fingerprint_in(Bytes packet, Bytes extension, std::size_t from_last = 0);

/// True if fingerprint_in() need not be asked about a packet that has no extension.
inline bool has_no_fingerprint(Bytes packet) { return (packet[0] & 1) == 0; }

/// See media/packet_tag.hpp.
inline constexpr std::size_t kPacketTagSize = 8;
inline constexpr std::size_t kMostPacketTags = 3;

struct SenderInfo {
  /// RFC 3550 leaves the first sequence number to the sender. This is the latency when the sender began, or
  /// zero if that does not fit.
  std::uint16_t sequence_offset = 0;
  wire::RtpElements elements;  ///< all but the name and the renumbering
  std::optional<Uid> name{};   ///< if the stream has been renamed
  bool reused = false;
  bool is_displaced = false;
  std::uint32_t plant_id = 0;    ///< the bits that are flipped in the SSRC
  bool is_first = false;         ///< nothing has been sent before it
  std::uint8_t packet_tags = 0;  ///< for each, a pair of zeros follows the source tags, for write_tags() to fill in
  SourceTags tags{};
  Fingerprints fingerprints{};

  bool is_plain() const {
    return elements.empty() && !name && tags.generations + packet_tags + fingerprints.count == 0;
  }
};

/// The most bytes that write_info() adds. Only a sender whose addresses the show does not fix has sources to list.
inline constexpr std::size_t kLongestExtension = 40;
inline constexpr std::size_t kLongestSourceList = 60;

/// Adds contributing sources and an extension to the fixed header in `buffer`, in at most `room` bytes, which is 20 or
/// more. Returns where the payload goes.
MutableBytes write_info(const SenderInfo& info, const Renumbering& renumbering, std::uint64_t packet, std::size_t room,
                        MutableBytes buffer);

std::uint16_t sequence_offset_for(Duration latency);

/// In a show that has no controller every sender goes by its file, so none needs to say so.
/// A packet that `is_full` has room only for the name, and where that is not enough it tells no latency at all.
SenderInfo sender_info(std::uint16_t sequence_offset, const Naming& naming, const LatencyClaim& claim,
                       bool has_controller, bool is_full = false);

/// A packet that gives the age of a renumbering may leave this out.
bool says_adrift(Bytes extension);

/// The told_bits() of the name of such a sender's time.
std::uint32_t time_name_in(Bytes extension, std::uint16_t sequence);

/// What a packet of `stream` says, or implies by saying nothing.
Naming naming_in(Bytes extension, Uid stream, bool has_controller);
std::optional<LatencyClaim> latency_in(Bytes extension, std::uint16_t sequence_offset, bool has_controller);

}  // namespace corvane::media
