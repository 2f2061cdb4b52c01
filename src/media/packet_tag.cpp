#include "media/packet_tag.hpp"

#include <algorithm>
#include <span>

#include "base/assert.hpp"
#include "media/siphash_batch.hpp"

namespace corvane::media {
namespace {

/// The second half of a key is for the second step.
constexpr std::size_t kSecondKeyAt = 16;

/// The bits of a stamp that its RTP timestamp lacks. They change more often than either kind of timestamp wraps.
std::uint8_t era_of(SampleTime stamp) { return static_cast<std::uint8_t>(stamp.n >> 31); }

std::size_t end_of_sources(Bytes packet) { return wire::kRtpHeaderSize + std::size_t{4} * (packet[0] & 0x0f); }

/// The header extension and the payload. A packet that is only foreseen may be anything.
Bytes body_of(Bytes packet) {
  return packet.empty() ? packet : packet.subspan(std::min(end_of_sources(packet), packet.size()));
}

/// A tag covers all but the contributing sources. They lie between the fixed header and the body, hence two steps.
using SecondStep = std::array<std::uint8_t, wire::kRtpHeaderSize + sizeof(std::uint64_t) + 1>;

SecondStep second_step(Bytes packet, std::uint64_t body_digest, std::uint8_t era) {
  SecondStep covered{};
  std::copy_n(packet.begin(), wire::kRtpHeaderSize, covered.begin());
  store_be(&covered[wire::kRtpHeaderSize], body_digest);
  covered.back() = era;
  return covered;
}

std::uint64_t tag_of(std::uint64_t second_digest, std::uint8_t era) { return second_digest << 8 | era; }

/// The pairs of contributing sources that are still zero.
MutableBytes room_for_tags(MutableBytes packet) {
  std::size_t at = wire::kRtpHeaderSize;
  while (at < end_of_sources(packet) && load_be<std::uint64_t>(&packet[at]) != 0) at += kPacketTagSize;
  return packet.subspan(at, end_of_sources(packet) - at);
}

}  // namespace

bool has_room_for_source_tags(const Packetiser& packetiser) {
  // This is part of the protocol: 40 bytes of extension, three tags, and three other contributing sources.
  constexpr std::size_t kRoomNeeded = 76;
  return packetiser.largest_packet() + kRoomNeeded <= wire::kMaxDatagramPayload;
}

void write_tags(const TagKeys& keys, std::span<const Untagged> packets) {
  CORVANE_ASSERT(packets.size() <= kTagBatch);
  std::array<MutableBytes, kTagBatch> rooms;
  for (std::size_t each = 0; each < packets.size(); ++each) {
    rooms[each] = room_for_tags(packets[each].bytes);
    CORVANE_ASSERT(!rooms[each].empty() && rooms[each].size() <= keys.count * kPacketTagSize);
  }
  std::array<Bytes, kTagBatch> messages;
  std::array<SecondStep, kTagBatch> steps;
  std::array<std::uint64_t, kTagBatch> digests;
  for (std::size_t generation = 0; generation < keys.count; ++generation) {
    const TagKeys::Key& key = keys.all[generation];
    for (std::size_t each = 0; each < packets.size(); ++each) messages[each] = body_of(packets[each].bytes);
    siphash_batch(key.data(), std::span(messages).first(packets.size()), digests.data());
    for (std::size_t each = 0; each < packets.size(); ++each)
      messages[each] = steps[each] = second_step(packets[each].bytes, digests[each], era_of(packets[each].stamp));
    siphash_batch(&key[kSecondKeyAt], std::span(messages).first(packets.size()), digests.data());
    for (std::size_t each = 0; each < packets.size(); ++each) {
      if (const std::size_t at = generation * kPacketTagSize; at < rooms[each].size())
        store_be(&rooms[each][at], tag_of(digests[each], era_of(packets[each].stamp)));
    }
  }
}

std::uint64_t BodyDigests::of(const TagKeys::Key& key, Bytes packet) {
  const auto is_it = [packet](Bytes each) { return each.data() == packet.data() && each.size() == packet.size(); };
  if (const auto found = std::ranges::find_if(hashed_, is_it); found != hashed_.end() && key == key_)
    return digests_[found - hashed_.begin()];
  const auto first = std::ranges::find_if(coming_, is_it);
  if (first == coming_.end()) return siphash(key.data(), body_of(packet));
  hashed_ = {first, std::min<std::size_t>(coming_.end() - first, kTagBatch)};
  key_ = key;
  std::array<Bytes, kTagBatch> bodies;
  std::ranges::transform(hashed_, bodies.begin(), body_of);
  siphash_batch(key.data(), std::span(bodies).first(hashed_.size()), digests_.data());
  return digests_[0];
}

std::optional<GoodTag> find_good_tag(const TagKeys& keys, Bytes packet, BodyDigests* ahead) {
  const std::size_t end = end_of_sources(packet);
  if (end < wire::kRtpHeaderSize + kPacketTagSize) return std::nullopt;
  for (const TagKeys::Key& key : std::span(keys.all).first(keys.count)) {
    const bool is_ahead = ahead != nullptr && &key == keys.all.data();
    const std::uint64_t body = is_ahead ? ahead->of(key, packet) : siphash(key.data(), body_of(packet));
    // The last pair is tried first, since the source's tags come before the packet's.
    for (std::size_t pair = (end - wire::kRtpHeaderSize) / kPacketTagSize; pair > 0; --pair) {
      const auto shown = load_be<std::uint64_t>(&packet[wire::kRtpHeaderSize + (pair - 1) * kPacketTagSize]);
      const auto era = static_cast<std::uint8_t>(shown);
      if (shown == tag_of(siphash(&key[kSecondKeyAt], second_step(packet, body, era)), era)) return GoodTag{era};
    }
  }
  return std::nullopt;
}

bool GoodTag::is_replayed_at(SampleTime stamp) const { return era != era_of(stamp); }

}  // namespace corvane::media
