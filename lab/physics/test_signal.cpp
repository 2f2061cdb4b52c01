#include "physics/test_signal.hpp"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/random.hpp"
#include "base/wide_vectors.hpp"
#include "media/packetiser.hpp"

namespace corvane::physics {
namespace {

using media::kSampleBytes;

constexpr std::int64_t kBlockSamples = media::samples_in(1ms);
constexpr std::size_t kStretches = 4096;
constexpr std::size_t kTableSamples = kStretches + kBlockSamples * media::kMaxChannels;

/// 21-bit samples, sign-extended. The exclusive-or of two such is another.
constexpr auto make_noise(std::uint64_t seed) {
  std::array<std::uint8_t, kTableSamples * kSampleBytes> table{};
  Random random(seed);
  for (std::size_t at = 0; at < table.size(); at += kSampleBytes) {
    store_be<std::int64_t, kSampleBytes>(&table[at], static_cast<std::int64_t>(random.next()) >> (64 - 21));
  }
  return table;
}

// Constants, so that hundreds of processes share one copy in the caches.
constexpr auto kFirstNoise = make_noise(1);
constexpr auto kSecondNoise = make_noise(2);

CORVANE_WIDE_VECTORS void exclusive_or(const std::uint8_t* first, const std::uint8_t* second, MutableBytes result) {
  using Chunk = std::uint8_t __attribute__((vector_size(32)));
  if (result.size() < sizeof(Chunk)) {
    for (std::size_t at = 0; at < result.size(); ++at) result[at] = first[at] ^ second[at];
    return;
  }
  const std::size_t last = result.size() - sizeof(Chunk);
  for (std::size_t at = 0;; at = std::min(at + sizeof(Chunk), last)) {
    Chunk left, right;
    std::memcpy(&left, first + at, sizeof(Chunk));
    std::memcpy(&right, second + at, sizeof(Chunk));
    left ^= right;
    std::memcpy(&result[at], &left, sizeof(Chunk));
    if (at == last) return;
  }
}

}  // namespace

void TestSignal::render(StreamId stream, media::PacketNumber, media::SampleTime stamp, MutableBytes content) const {
  const std::size_t stride = channels_ * kSampleBytes;
  auto block = static_cast<std::uint64_t>(stamp.n / kBlockSamples);
  auto skipped = static_cast<std::size_t>(stamp.n % kBlockSamples) * stride;
  for (; !content.empty(); ++block, skipped = 0) {
    const std::uint64_t hash = Random(block ^ std::uint64_t{stream} << 44).next();
    const std::size_t size = std::min(content.size(), kBlockSamples * stride - skipped);
    exclusive_or(&kFirstNoise[hash % kStretches * kSampleBytes + skipped],
                 &kSecondNoise[(hash >> 32) % kStretches * kSampleBytes + skipped], content.first(size));
    content = content.subspan(size);
  }
}

}  // namespace corvane::physics
