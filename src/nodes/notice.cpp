#include "nodes/notice.hpp"

#include <endian.h>

#include <algorithm>
#include <cstring>
#include <string>

#include "control/codec.hpp"
#include "control/outlet.hpp"

namespace corvane::nodes {
namespace {

constexpr std::uint64_t kMagic = 0x6c6174656e637900;      // "latency"
constexpr std::uint64_t kLongMagic = 0x6c6f6e676e6f7400;  // "longnot"
/// The magic number, and then the Notice.
constexpr std::size_t kContent = 40;
/// A long notice has its magic number, the length of its content with these ten bytes, and then its fields.
constexpr std::size_t kLongHeader = 10;
constexpr std::size_t kTag = 8;
constexpr std::size_t kMostTags = 3;

std::uint64_t tag_of(Bytes content, Uid show, wire::Ipv4 source, const control::KeyGeneration& keys) {
  std::array<std::uint8_t, 8> origin{};
  store_be(&origin[0], show);
  store_be(&origin[4], source.bits);
  std::string purpose(content.begin(), content.end());
  purpose.append(origin.begin(), origin.end());
  return load_be<std::uint64_t>(control::derive_key(keys.plant, purpose).data());
}

Blob seal(Blob notice, Uid show, wire::Ipv4 source, const control::Keyring& ring) {
  const std::size_t content = notice.size();
  const std::size_t tags = std::min(ring.generations.size(), kMostTags);
  notice.resize(content + tags * kTag);
  for (std::size_t age = 0; age < tags; ++age) {
    store_be(&notice[content + age * kTag],
             tag_of(Bytes(notice).first(content), show, source, ring.generations.rbegin()[age]));
  }
  return notice;
}

Blob content_of(const Notice& numbers) {
  Blob content(kContent);
  store_be(&content[0], kMagic);
  for (std::size_t each = 0; each < numbers.size(); ++each) store_be(&content[8 + 8 * each], numbers[each]);
  return content;
}

void send(const Blob& content, Uid show, const control::Keyring& ring, platform::Network& network, PerLeg<bool> legs) {
  const wire::Endpoint group{control::kBeaconGroup, control::kUdpPort};
  for (const Leg leg : kLegs) {
    if (!legs[leg]) continue;
    const Blob sealed = seal(content, show, network.address(leg), ring);
    network.send(leg, {{.port = group.port}, group, network.marks().control, sealed}, platform::kNoStamp);
  }
}

/// What comes before the tags. Empty unless `payload` has the form of a notice with this magic number.
Bytes content_in(Bytes payload, std::uint64_t magic) {
  if (payload.size() < kLongHeader || load_be<std::uint64_t>(payload.data()) != magic) return {};
  const std::size_t size = magic == kMagic ? kContent : load_be<std::uint16_t>(&payload[8]);
  const bool has_tags =
      payload.size() > size && payload.size() <= size + kMostTags * kTag && (payload.size() - size) % kTag == 0;
  return size >= kLongHeader && has_tags ? payload.first(size) : Bytes{};
}

/// The content, or nothing unless one of its tags is right.
Bytes open(const wire::Datagram& datagram, std::uint64_t magic, Uid show, const control::Keyring& ring) {
  const Bytes content = content_in(datagram.payload, magic);
  const auto has_tagged = [&](const control::KeyGeneration& keys) {
    const std::uint64_t tag = tag_of(content, show, datagram.source.address, keys);
    for (std::size_t at = content.size(); at < datagram.payload.size(); at += kTag) {
      if (load_be<std::uint64_t>(&datagram.payload[at]) == tag) return true;
    }
    return false;
  };
  return !content.empty() && std::ranges::any_of(ring.generations, has_tagged) ? content : Bytes{};
}

}  // namespace

Blob seal_notice(const Notice& numbers, Uid show, wire::Ipv4 source, const control::Keyring& ring) {
  return seal(content_of(numbers), show, source, ring);
}

void send_notice(const Notice& notice, Uid show, const control::Keyring& ring, platform::Network& network,
                 PerLeg<bool> legs) {
  send(content_of(notice), show, ring, network, legs);
}

void send_notice(const control::proto::LongNotice& notice, Uid show, const control::Keyring& ring,
                 platform::Network& network) {
  Blob content(kLongHeader);
  control::encode(notice, content);
  store_be(&content[0], kLongMagic);
  store_be(&content[8], static_cast<std::uint16_t>(content.size()));
  send(content, show, ring, network, {true, true});
}

bool is_notice(Bytes payload) {
  return !content_in(payload, kMagic).empty() || !content_in(payload, kLongMagic).empty();
}

bool is_page_without(Bytes payload, Uid device) {
  constexpr std::uint8_t kPageField = control::proto::LongNotice::kPageFieldNumber << 3 | 2;
  const Bytes content = content_in(payload, kLongMagic);
  if (content.size() <= kLongHeader || content[kLongHeader] != kPageField) return false;
  // A uid is a fixed32, so a page that has the device has these four bytes.
  const std::uint32_t little_endian = htole32(device);
  return memmem(content.data(), content.size(), &little_endian, sizeof little_endian) == nullptr;
}

std::optional<Notice> open_notice(const wire::Datagram& datagram, Uid show, const control::Keyring& ring) {
  const Bytes content = open(datagram, kMagic, show, ring);
  if (content.empty()) return std::nullopt;
  Notice numbers;
  for (std::size_t each = 0; each < numbers.size(); ++each)
    numbers[each] = load_be<std::uint64_t>(&content[8 + 8 * each]);
  return numbers;
}

std::optional<control::proto::LongNotice> open_long_notice(const wire::Datagram& datagram, Uid show,
                                                           const control::Keyring& ring) {
  const Bytes content = open(datagram, kLongMagic, show, ring);
  return content.empty() ? std::nullopt : control::decode<control::proto::LongNotice>(content.subspan(kLongHeader));
}

}  // namespace corvane::nodes
