#include "nodes/notice.hpp"

#include <algorithm>
#include <string_view>

#include "control/outlet.hpp"

namespace corvane::nodes {
namespace {

constexpr std::uint64_t kMagic = 0x6c6174656e637900;  // "latency"
/// The magic number, and then the Notice.
constexpr std::size_t kContent = 40;
constexpr std::size_t kTag = 8;
constexpr std::size_t kMostTags = 3;

std::uint64_t tag_of(Bytes content, Uid show, wire::Ipv4 source, const control::KeyGeneration& keys) {
  std::array<std::uint8_t, kContent + 8> purpose{};
  std::copy_n(content.begin(), kContent, purpose.begin());
  store_be(&purpose[kContent], show);
  store_be(&purpose[kContent + 4], source.bits);
  const std::string_view text(reinterpret_cast<const char*>(purpose.data()), purpose.size());
  return load_be<std::uint64_t>(control::derive_key(keys.plant, text).data());
}

}  // namespace

Blob seal_notice(const Notice& numbers, Uid show, wire::Ipv4 source, const control::Keyring& ring) {
  const std::size_t tags = std::min(ring.generations.size(), kMostTags);
  Blob notice(kContent + tags * kTag);
  store_be(&notice[0], kMagic);
  for (std::size_t each = 0; each < numbers.size(); ++each) store_be(&notice[8 + 8 * each], numbers[each]);
  for (std::size_t age = 0; age < tags; ++age)
    store_be(&notice[kContent + age * kTag], tag_of(notice, show, source, ring.generations.rbegin()[age]));
  return notice;
}

void send_notice(const Notice& notice, Uid show, const control::Keyring& ring, platform::Network& network) {
  const wire::Endpoint group{control::kBeaconGroup, control::kUdpPort};
  for (const Leg leg : kLegs) {
    const Blob sealed = seal_notice(notice, show, network.address(leg), ring);
    network.send(leg, {{.port = group.port}, group, network.marks().control, sealed}, platform::kNoStamp);
  }
}

bool is_notice(Bytes payload) {
  return payload.size() > kContent && payload.size() <= kContent + kMostTags * kTag && payload.size() % kTag == 0 &&
         load_be<std::uint64_t>(payload.data()) == kMagic;
}

std::optional<Notice> open_notice(const wire::Datagram& datagram, Uid show, const control::Keyring& ring) {
  const Bytes notice = datagram.payload;
  const auto has_tagged = [&](const control::KeyGeneration& keys) {
    const std::uint64_t tag = tag_of(notice, show, datagram.source.address, keys);
    for (std::size_t at = kContent; at < notice.size(); at += kTag) {
      if (load_be<std::uint64_t>(&notice[at]) == tag) return true;
    }
    return false;
  };
  if (!is_notice(notice) || std::ranges::none_of(ring.generations, has_tagged)) return std::nullopt;
  Notice numbers;
  for (std::size_t each = 0; each < numbers.size(); ++each)
    numbers[each] = load_be<std::uint64_t>(&notice[8 + 8 * each]);
  return numbers;
}

}  // namespace corvane::nodes
