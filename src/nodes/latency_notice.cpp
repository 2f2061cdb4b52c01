#include "nodes/latency_notice.hpp"

#include <algorithm>
#include <array>
#include <string_view>

namespace corvane::nodes {
namespace {

constexpr std::uint64_t kMagic = 0x6c6174656e637900;  // "latency"
/// The magic number, then the claim's version, first stamp, latency, and latency before or zero.
constexpr std::size_t kContent = 40;
constexpr std::size_t kTag = 8;
constexpr std::size_t kMostTags = 3;
constexpr ShowTime kLastStamp = ShowTime{} + 24h * 365 * 97;

std::uint64_t tag_of(Bytes content, Uid show, wire::Ipv4 source, const control::KeyGeneration& keys) {
  std::array<std::uint8_t, kContent + 8> purpose{};
  std::copy_n(content.begin(), kContent, purpose.begin());
  store_be(&purpose[kContent], show);
  store_be(&purpose[kContent + 4], source.bits);
  const std::string_view text(reinterpret_cast<const char*>(purpose.data()), purpose.size());
  return load_be<std::uint64_t>(control::derive_key(keys.plant, text).data());
}

}  // namespace

Blob latency_notice(const media::LatencyClaim& claim, Uid show, wire::Ipv4 source, const control::Keyring& ring) {
  const std::size_t tags = std::min(ring.generations.size(), kMostTags);
  Blob notice(kContent + tags * kTag);
  store_be(&notice[0], kMagic);
  store_be(&notice[8], claim.version);
  store_be<std::int64_t>(&notice[16], claim.from.ns);
  store_be<std::int64_t>(&notice[24], claim.latency.count());
  store_be<std::int64_t>(&notice[32], claim.before.value_or(0ns).count());
  for (std::size_t age = 0; age < tags; ++age)
    store_be(&notice[kContent + age * kTag], tag_of(notice, show, source, ring.generations.rbegin()[age]));
  return notice;
}

bool is_latency_notice(Bytes payload) {
  return payload.size() > kContent && payload.size() <= kContent + kMostTags * kTag && payload.size() % kTag == 0 &&
         load_be<std::uint64_t>(payload.data()) == kMagic;
}

std::optional<media::LatencyClaim> open_latency_notice(const wire::Datagram& datagram, Uid show,
                                                       const control::Keyring& ring) {
  const Bytes notice = datagram.payload;
  const auto has_tagged = [&](const control::KeyGeneration& keys) {
    const std::uint64_t tag = tag_of(notice, show, datagram.source.address, keys);
    for (std::size_t at = kContent; at < notice.size(); at += kTag) {
      if (load_be<std::uint64_t>(&notice[at]) == tag) return true;
    }
    return false;
  };
  if (!is_latency_notice(notice) || std::ranges::none_of(ring.generations, has_tagged)) return std::nullopt;
  const auto number = [&](std::size_t at) { return static_cast<std::int64_t>(load_be<std::uint64_t>(&notice[at])); };
  media::LatencyClaim claim{Duration{number(24)}, load_be<std::uint64_t>(&notice[8]), ShowTime{number(16)}};
  if (number(32) != 0) claim.before = Duration{number(32)};
  const auto is_possible = [](Duration latency) { return latency > 0ns && latency <= media::kLongestLatency; };
  if (claim.from < ShowTime{} || claim.from > kLastStamp || !is_possible(claim.latency) ||
      !is_possible(claim.before.value_or(claim.latency)))
    return std::nullopt;
  return claim;
}

}  // namespace corvane::nodes
