// The tag by which a packet of the show's own streams proves that a holder of the plant's keys sent it.
//
// A tag is a pair of contributing sources, which any RTP receiver steps over. docs/design/media.md gives the layout,
// and journal/packet-tags.md the reasons and the cost.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "base/bytes.hpp"
#include "base/time.hpp"
#include "media/packetiser.hpp"

namespace corvane::media {

/// One for each generation of the plant's keys that a device holds. A plant without keys has none.
struct TagKeys {
  using Key = std::array<std::uint8_t, 32>;

  std::array<Key, kMostPacketTags> all{};
  std::uint8_t count = 0;

  bool operator==(const TagKeys&) const = default;
};

/// Whether every packet of the stream has room for source tags beside its packet tags. Both ends know this from the
/// format.
bool has_room_for_source_tags(const Packetiser& packetiser);

/// A packet that has its content, and for whose tags write_info() has left room.
struct Untagged {
  MutableBytes bytes;
  SampleTime stamp;
};

/// As many as the widest vectors hash at once.
inline constexpr std::size_t kTagBatch = 8;

/// Fills in the tags of up to kTagBatch packets.
void write_tags(const TagKeys& keys, std::span<const Untagged> packets);

/// Hashes a packet's body together with those that are about to come, since each of them is likely to be needed too.
class BodyDigests {
 public:
  /// See platform::MediaTask::foresee().
  void foresee(std::span<const Bytes> payloads) {
    coming_ = payloads;
    hashed_ = {};
  }

  std::uint64_t of(const TagKeys::Key& key, Bytes packet);

 private:
  std::span<const Bytes> coming_;
  std::span<const Bytes> hashed_;
  TagKeys::Key key_{};
  std::array<std::uint64_t, kTagBatch> digests_{};
};

/// What a good tag says of its packet's stamp.
struct GoodTag {
  std::uint8_t era = 0;

  /// Whether the packet was made whole wraps of the RTP timestamp away from `stamp`.
  bool is_replayed_at(SampleTime stamp) const;
};

/// Of any pair of its contributing sources. `packet` is sound RTP. Safe in real time.
std::optional<GoodTag> find_good_tag(const TagKeys& keys, Bytes packet, BodyDigests* ahead = nullptr);

}  // namespace corvane::media
