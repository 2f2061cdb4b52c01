#include "media/packet_tag.hpp"

#include <sodium.h>

#include <algorithm>
#include <bit>
#include <span>

#include "base/assert.hpp"

namespace corvane::media {
namespace {

/// A copy that is further behind the first is checked in full.
constexpr Duration kUsualSkew = 8ms;

std::uint64_t siphash(const std::uint8_t* key, Bytes bytes) {
  std::array<std::uint8_t, crypto_shorthash_siphash24_BYTES> digest{};
  crypto_shorthash_siphash24(digest.data(), bytes.data(), bytes.size(), key);
  return load_be<std::uint64_t>(digest.data());
}

/// The bits of a stamp that its RTP timestamp lacks. They change more often than either kind of timestamp wraps.
std::uint8_t era_of(SampleTime stamp) { return static_cast<std::uint8_t>(stamp.n >> 31); }

std::size_t end_of_sources(Bytes packet) { return wire::kRtpHeaderSize + std::size_t{4} * (packet[0] & 0x0f); }

/// Of the header extension and the payload.
std::uint64_t body_digest(const TagKeys::Key& key, Bytes packet) {
  return siphash(key.data(), packet.subspan(end_of_sources(packet)));
}

/// It covers all but the contributing sources. They lie between the fixed header and the body, hence the two steps.
std::uint64_t tag_of(const TagKeys::Key& key, Bytes packet, std::uint64_t body, std::uint8_t era) {
  std::array<std::uint8_t, wire::kRtpHeaderSize + sizeof body + sizeof era> covered{};
  std::copy_n(packet.begin(), wire::kRtpHeaderSize, covered.begin());
  store_be(&covered[wire::kRtpHeaderSize], body);
  covered.back() = era;
  return siphash(&key[crypto_shorthash_siphash24_KEYBYTES], covered) << 8 | era;
}

/// The era of the packet, if any pair of its contributing sources is a good tag.
std::optional<std::uint8_t> find_good_tag(const TagKeys& keys, Bytes packet) {
  const std::size_t end = end_of_sources(packet);
  if (end < wire::kRtpHeaderSize + kPacketTagSize) return std::nullopt;
  for (const TagKeys::Key& key : std::span(keys.all).first(keys.count)) {
    const std::uint64_t body = body_digest(key, packet);
    for (std::size_t at = wire::kRtpHeaderSize; at + kPacketTagSize <= end; at += kPacketTagSize) {
      const auto shown = load_be<std::uint64_t>(&packet[at]);
      const auto era = static_cast<std::uint8_t>(shown);
      if (shown == tag_of(key, packet, body, era)) return era;
    }
  }
  return std::nullopt;
}

}  // namespace

bool has_room_for_source_tags(const Packetiser& packetiser) {
  // This is part of the protocol: 40 bytes of extension, three tags, and three other contributing sources.
  constexpr std::size_t kRoomNeeded = 76;
  return packetiser.largest_packet() + kRoomNeeded <= wire::kMaxDatagramPayload;
}

void write_tags(const TagKeys& keys, SampleTime stamp, MutableBytes packet) {
  std::size_t at = wire::kRtpHeaderSize;
  while (at < end_of_sources(packet) && load_be<std::uint64_t>(&packet[at]) != 0) at += kPacketTagSize;
  const std::size_t count = (end_of_sources(packet) - at) / kPacketTagSize;
  CORVANE_ASSERT(count > 0 && count <= keys.count);
  for (const TagKeys::Key& key : std::span(keys.all).first(count)) {
    store_be(&packet[at], tag_of(key, packet, body_digest(key, packet), era_of(stamp)));
    at += kPacketTagSize;
  }
}

TagCheck::TagCheck(const Packetiser& packetiser)
    : played_(
          std::bit_ceil(static_cast<std::size_t>(seconds(kUsualSkew) * packetiser.cadence().packets_per_second()))) {}

bool TagCheck::passes(const TagKeys& keys, Bytes packet, Bytes content, LocalTime arrived) {
  last_.reset();
  const auto sequence = load_be<std::uint16_t>(&packet[2]);
  const std::uint64_t header_digest = siphash(keys.all[0].data(), {packet.data(), content.data()});
  if (const Passed& first = played_[sequence & (played_.size() - 1)];
      first.header_digest == header_digest && abs(arrived - first.arrived) < kUsualSkew) {
    last_ = first;
    return true;
  }
  const std::optional<std::uint8_t> era = find_good_tag(keys, packet);
  if (!era) return false;
  last_ = {header_digest, arrived, sequence, *era};
  return true;
}

bool TagCheck::is_replayed_at(SampleTime stamp) const { return last_ && last_->era != era_of(stamp); }

void TagCheck::note_played() {
  if (last_) played_[last_->sequence & (played_.size() - 1)] = *last_;
}

}  // namespace corvane::media
