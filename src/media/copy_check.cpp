#include "media/copy_check.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <random>
#include <utility>

#include "base/assert.hpp"
#include "base/random.hpp"
#include "base/wide_vectors.hpp"
#include "media/merge.hpp"
#include "media/renumbering.hpp"

namespace corvane::media {
namespace {

constexpr Duration kDistrustLasts = 1s;
/// Longer than the pause between two pictures.
constexpr Duration kSilence = 50ms;

std::size_t packets_to_remember(const Cadence& cadence, Duration latency) {
  const double packets = seconds(kMostEarly + latency + kSettleAfter) * cadence.packets_per_second();
  return std::bit_ceil(static_cast<std::size_t>(packets) + static_cast<std::size_t>(cadence.packets_per_frame()));
}

constexpr std::size_t kWordsInBlock = 16;
constexpr std::size_t kBlockBytes = kWordsInBlock * sizeof(std::uint32_t);
using DigestKey = std::array<std::uint32_t, (wire::kMaxDatagramPayload / kBlockBytes + 1) * kWordsInBlock>;

DigestKey draw_key() noexcept {
  std::random_device source;
  Random random(std::uint64_t{source()} << 32 | source());
  DigestKey key;
  for (std::uint32_t& word : key) word = static_cast<std::uint32_t>(random.next());
  return key;
}

/// Digests never leave the process, so a forger cannot make content to match one.
const DigestKey kDigestKey = draw_key();

/// NH, the inner hash of UMAC (RFC 4418, 5.2.2), over content that is padded with zeros. Libraries offer it only inside
/// the whole MAC, and xxHash took half of the engine's instructions. See journal/media-engine.md.
CORVANE_WIDE_VECTORS std::uint32_t digest_of(Bytes content) {
  CORVANE_ASSERT(content.size() <= wire::kMaxDatagramPayload);
  const auto sum_of = [](const std::uint8_t* bytes, const std::uint32_t* key, std::size_t blocks) {
    const auto word = [&](std::size_t index) {
      std::uint32_t bits = 0;
      std::memcpy(&bits, bytes + index * sizeof bits, sizeof bits);
      return bits + key[index];
    };
    const std::size_t half = blocks * kWordsInBlock / 2;
    std::uint64_t sum = 0;
    for (std::size_t each = 0; each < half; ++each) sum += std::uint64_t{word(each)} * word(each + half);
    return sum;
  };
  const std::size_t blocks = content.size() / kBlockBytes;
  std::array<std::uint8_t, kBlockBytes> last{};
  std::ranges::copy(content.subspan(blocks * kBlockBytes), last.begin());
  const std::uint64_t sum =
      sum_of(content.data(), kDigestKey.data(), blocks) + sum_of(last.data(), &kDigestKey[blocks * kWordsInBlock], 1);
  return static_cast<std::uint32_t>(Random(sum).next());
}

}  // namespace

std::uint32_t content_digest(Bytes content) { return digest_of(content); }

void forecast_content_digest(Forecast& forecast, std::size_t longest) {
  forecast.will_read(kDigestKey.data(), std::min(longest + kBlockBytes, sizeof kDigestKey));
}

CopyCheck::CopyCheck(const Cadence& cadence, Duration latency) : entries_(packets_to_remember(cadence, latency)) {}

bool CopyCheck::agrees(Leg leg, PacketNumber packet, std::uint32_t digest, LocalTime arrived) {
  // A sender that restarts may use its packet numbers again, if it had been renumbered.
  if (arrived - std::exchange(last_copy_, arrived) > kSilence) salt_ += 0x9e37'79b9;
  const std::uint32_t key = static_cast<std::uint32_t>(packet) + salt_;
  Entry& entry = entries_[static_cast<std::size_t>(packet) & (entries_.size() - 1)];
  digest |= 1;
  if (entry.key != key) entry = {key};
  if (entry.digests[leg] == 0) entry.digests[leg] = digest;
  if (entry.digests[leg] != digest) {
    forged_at_[leg] = arrived;
    return false;
  }
  return entry.digests[other(leg)] == 0 || entry.digests[other(leg)] == digest;
}

bool CopyCheck::is_distrusted(Leg leg, LocalTime now, const PerLeg<std::optional<LocalTime>>& last_arrival) const {
  const auto is_within = [now](std::optional<LocalTime> time, Duration span) { return time && now - *time < span; };
  return is_within(forged_at_[leg], kDistrustLasts) && !is_within(forged_at_[other(leg)], kDistrustLasts) &&
         is_within(last_arrival[other(leg)], kSilence);
}

}  // namespace corvane::media
