// Highway compiles this file once for each kind of processor. The digest is NH, the inner hash of UMAC (RFC 4418,
// 5.2.2). Libraries offer it only inside the whole MAC, and xxHash took half of the engine's instructions. See
// journal/media-engine.md.
#include "media/packet_digest.hpp"

#include <algorithm>
#include <array>
#include <random>

#include "base/assert.hpp"
#include "base/random.hpp"
#include "wire/datagram.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "media/packet_digest.cpp"
#include "base/vector_targets.hpp"
// Next, as it includes this file again.
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace corvane::media::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

#if HWY_TARGET == HWY_SCALAR

constexpr std::size_t kBlockBytes = 8;
using Sums = std::uint64_t;

HWY_INLINE Sums products(const std::uint8_t* bytes, const std::uint32_t* key) {
  return std::uint64_t{load_be<std::uint32_t>(bytes) + key[0]} * (load_be<std::uint32_t>(bytes + 4) + key[1]);
}
HWY_INLINE std::uint64_t total_of(Sums sums) { return sums; }

#else

using Words = hn::CappedTag<std::uint32_t, 16>;
using Pairs = hn::Repartition<std::uint64_t, Words>;
using Sums = hn::Vec<Pairs>;
constexpr std::size_t kBlockBytes = hn::MaxLanes(Words()) * sizeof(std::uint32_t);

HWY_INLINE Sums products(const std::uint8_t* bytes, const std::uint32_t* key) {
  const auto words =
      hn::BitCast(Words(), hn::LoadU(hn::Repartition<std::uint8_t, Words>(), bytes)) + hn::LoadU(Words(), key);
  return hn::MulEven(words, hn::Shuffle2301(words));
}
HWY_INLINE std::uint64_t total_of(Sums sums) { return hn::GetLane(hn::SumOfLanes(Pairs(), sums)); }

#endif

/// Of a block or more. The last block overlaps the one before, and so needs no padding.
HWY_INLINE std::uint64_t sum_of(const std::uint8_t* block, std::size_t bytes, const std::uint32_t* key) {
  constexpr std::size_t kBlockWords = kBlockBytes / sizeof *key;
  const std::uint8_t* const last = block + bytes - kBlockBytes;
  Sums sums = products(last, key);
  for (key += kBlockWords; block + 3 * kBlockBytes < last; block += 4 * kBlockBytes, key += 4 * kBlockWords) {
#pragma GCC unroll 4
    for (std::size_t each = 0; each < 4; ++each)
      sums = sums + products(block + each * kBlockBytes, key + each * kBlockWords);
  }
  for (; block < last; block += kBlockBytes, key += kBlockWords) sums = sums + products(block, key);
  return total_of(sums);
}

HWY_NOINLINE std::uint64_t sum_of_few(Bytes bytes, const std::uint32_t* key) {
  std::array<std::uint8_t, kBlockBytes> padded{};
  copy_bytes(bytes, padded.data());
  return total_of(products(padded.data(), key));
}

HWY_INLINE std::uint64_t sum_of(Bytes bytes, const std::uint32_t* key) {
  return bytes.size() < kBlockBytes ? sum_of_few(bytes, key) : sum_of(bytes.data(), bytes.size(), key);
}

PacketDigest digest_with(Bytes packet, Bytes content, const std::uint32_t* key) {
  // To read a little of the content twice is quicker than to pad the headers.
  const auto headers = static_cast<std::size_t>(content.data() - packet.data());
  const Bytes front = packet.first(std::min(std::max(headers, kBlockBytes), headers + content.size()));
  const std::uint64_t of_content = sum_of(content, key);
  const std::size_t words_used = (content.size() / kBlockBytes + 1) * kBlockBytes / sizeof *key;
  return {of_content + sum_of(front, key + words_used), static_cast<std::uint32_t>(Random(of_content).next())};
}

}  // namespace corvane::media::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace corvane::media {
namespace {

/// The content and the headers each round up to a whole block, and one that is shorter is read twice.
constexpr std::size_t kSpareKeyBytes = 3 * 64;

using DigestKey = std::array<std::uint32_t, (wire::kMaxDatagramPayload + kSpareKeyBytes) / sizeof(std::uint32_t)>;

DigestKey draw_key() noexcept {
  std::random_device source;
  Random random(std::uint64_t{source()} << 32 | source());
  DigestKey key;
  for (std::uint32_t& word : key) word = static_cast<std::uint32_t>(random.next());
  return key;
}

alignas(kCacheLineBytes) const DigestKey kDigestKey = draw_key();

}  // namespace

HWY_EXPORT(digest_with);

PacketDigest digest_of(Bytes packet, Bytes content) {
  CORVANE_ASSERT(content.size() <= wire::kMaxDatagramPayload);
  if (packet.size() > wire::kMaxDatagramPayload) packet = content;
  return HWY_DYNAMIC_DISPATCH(digest_with)(packet, content, kDigestKey.data());
}

void forecast_digest(Forecast& forecast, std::size_t longest_packet) {
  forecast.will_read(kDigestKey.data(), std::min(longest_packet + 2 * kCacheLineBytes, sizeof kDigestKey));
}

}  // namespace corvane::media
#endif
