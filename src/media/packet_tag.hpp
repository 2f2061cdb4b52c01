// The tag by which a packet of the show's own streams proves that a holder of the plant's keys sent it.
//
// A tag is a pair of contributing sources, which any RTP receiver steps over. docs/design/media.md gives the layout,
// and journal/packet-tags.md the reasons and the cost.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.hpp"
#include "base/forecast.hpp"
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

/// A receiver's check of one stream's tags. Safe in real time, once it is made.
class TagCheck {
 public:
  explicit TagCheck(const Packetiser& packetiser);

  /// `content` is the end of `packet`, which is sound RTP.
  bool passes(const TagKeys& keys, Bytes packet, Bytes content, LocalTime arrived, BodyDigests* ahead = nullptr);

  /// Whether the packet that last passed was made whole wraps of the RTP timestamp away from `stamp`.
  bool is_replayed_at(SampleTime stamp) const;

  /// Every route has taken the packet that last passed. No later copy's content can be played, so only its header is
  /// checked.
  void note_played();

  void forecast(Forecast& forecast) const {
    const std::size_t next = last_ ? (last_->sequence + 1U) & (played_.size() - 1) : 0;
    forecast.will_read(&played_[next], 2 * sizeof(Passed));
  }

 private:
  /// Of a packet with a good tag.
  struct Passed {
    std::uint64_t header_digest = 0;
    LocalTime arrived;
    std::uint16_t sequence = 0;
    std::uint8_t era = 0;
  };

  std::optional<Passed> last_;
  std::vector<Passed> played_;  ///< by sequence number
};

}  // namespace corvane::media
