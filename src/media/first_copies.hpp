// What a receiver found of the first copy of each recent packet of a stream, for a later copy with the same bytes.
#pragma once

#include <bit>
#include <optional>
#include <vector>

#include "media/cadence.hpp"
#include "media/packet_digest.hpp"
#include "wire/datagram.hpp"
#include "wire/rtp.hpp"

namespace corvane::media {

/// Half of all frames are second copies. A digest is too weak to stand for a tag, so a copy that is known only by it
/// may be counted, and never played. Safe in real time, once it is made. See journal/cheap-packets.md.
class FirstCopies {
 public:
  explicit FirstCopies(const Cadence& cadence)
      : entries_(std::bit_ceil(static_cast<std::size_t>(seconds(kKeptFor) * cadence.packets_per_second()))) {}

  struct Found {
    PacketNumber sent = 0;  ///< in the sender's count
    Duration shift{};
    Bytes content;
    std::uint32_t content_digest = 0;
  };

  /// `packet` is sound RTP, and has passed every check.
  void add(Bytes packet, const PacketDigest& digest, Bytes content, PacketNumber sent, Duration shift) {
    const bool is_padded = content.data() + content.size() != packet.data() + packet.size();
    if (is_padded || packet.size() > wire::kMaxDatagramPayload) return;  // the digest is not of all its bytes
    newest_ = sequence_of(packet);
    entries_[newest_ & (entries_.size() - 1)] = {digest.whole,
                                                 sent,
                                                 shift,
                                                 newest_,
                                                 static_cast<std::uint16_t>(packet.size()),
                                                 static_cast<std::uint16_t>(content.size())};
  }

  /// `packet` may be anything.
  std::optional<Found> find(Bytes packet) const {
    if (packet.size() < wire::kRtpHeaderSize) return std::nullopt;
    const Entry& first = entries_[sequence_of(packet) & (entries_.size() - 1)];
    if (first.sequence != sequence_of(packet) || first.size != packet.size()) return std::nullopt;
    const Bytes content = packet.last(first.content_size);
    const PacketDigest digest = digest_of(packet, content);
    if (digest.whole != first.digest) return std::nullopt;
    return Found{first.sent, first.shift, content, digest.content};
  }

  void forecast(Forecast& forecast) const {
    const std::size_t next = (newest_ + 1U) & (entries_.size() - 1);
    forecast.will_read(&entries_[next], std::min<std::size_t>(4, entries_.size() - next) * sizeof(Entry));
  }

 private:
  /// A lane's rest, and the skew of the legs. A copy that is further behind is checked in full.
  static constexpr Duration kKeptFor = 16ms;

  struct Entry {
    std::uint64_t digest = 0;
    PacketNumber sent = 0;
    Duration shift{};
    std::uint16_t sequence = 0;
    std::uint16_t size = 0;
    std::uint16_t content_size = 0;
  };

  static std::uint16_t sequence_of(Bytes packet) { return load_be<std::uint16_t>(&packet[2]); }

  std::vector<Entry> entries_;  ///< by sequence number
  std::uint16_t newest_ = 0;
};

}  // namespace corvane::media
