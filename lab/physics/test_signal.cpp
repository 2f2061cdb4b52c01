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

using Chunk = std::uint64_t __attribute__((vector_size(32)));

/// Calls `visit(at, first ^ second)` for each chunk of at least one chunk's bytes. The last overlaps the one before.
template <class Visit>
[[gnu::always_inline]] inline void for_each_chunk(const std::uint8_t* first, const std::uint8_t* second,
                                                  std::size_t bytes, const Visit& visit) {
  const auto visit_at = [&](std::size_t at) __attribute__((always_inline)) {
    Chunk left;
    Chunk right;
    std::memcpy(&left, first + at, sizeof left);
    std::memcpy(&right, second + at, sizeof right);
    left ^= right;
    visit(at, left);
  };
  const std::size_t last = bytes - sizeof(Chunk);
#pragma GCC unroll 2
  for (std::size_t at = 0; at < last; at += sizeof(Chunk)) visit_at(at);
  visit_at(last);
}

CORVANE_WIDE_VECTORS void exclusive_or(const std::uint8_t* first, const std::uint8_t* second, MutableBytes result) {
  if (result.size() < sizeof(Chunk)) {
    for (std::size_t at = 0; at < result.size(); ++at) result[at] = first[at] ^ second[at];
    return;
  }
  for_each_chunk(first, second, result.size(),
                 [result](std::size_t at, const Chunk& chunk) { std::memcpy(&result[at], &chunk, sizeof chunk); });
}

CORVANE_WIDE_VECTORS bool is_exclusive_or(const std::uint8_t* first, const std::uint8_t* second, Bytes result) {
  if (result.size() < sizeof(Chunk)) {
    int wrong = 0;
    for (std::size_t at = 0; at < result.size(); ++at) wrong |= result[at] ^ first[at] ^ second[at];
    return wrong == 0;
  }
  Chunk wrong{};
  for_each_chunk(first, second, result.size(), [&](std::size_t at, const Chunk& chunk) {
    Chunk found;
    std::memcpy(&found, &result[at], sizeof found);
    wrong |= found ^ chunk;
  });
  return (wrong[0] | wrong[1] | wrong[2] | wrong[3]) == 0;
}

/// Calls `visit(first, second, part)` for each part of `content` that is made from one pair of stretches.
template <class Content, class Visit>
void for_each_part(StreamId stream, std::size_t channels, media::SampleTime stamp, Content content,
                   const Visit& visit) {
  const std::size_t stride = channels * kSampleBytes;
  auto block = static_cast<std::uint64_t>(stamp.n / kBlockSamples);
  auto skipped = static_cast<std::size_t>(stamp.n % kBlockSamples) * stride;
  for (; !content.empty(); ++block, skipped = 0) {
    const std::uint64_t hash = Random(block ^ std::uint64_t{stream} << 44).next();
    const std::size_t size = std::min(content.size(), kBlockSamples * stride - skipped);
    visit(&kFirstNoise[hash % kStretches * kSampleBytes + skipped],
          &kSecondNoise[(hash >> 32) % kStretches * kSampleBytes + skipped], content.first(size));
    content = content.subspan(size);
  }
}

}  // namespace

void TestSignal::render(StreamId stream, media::PacketNumber, media::SampleTime stamp, MutableBytes content) const {
  for_each_part(stream, channels_, stamp, content,
                [](const auto* first, const auto* second, MutableBytes part) { exclusive_or(first, second, part); });
}

bool TestSignal::gives(StreamId stream, media::PacketNumber, media::SampleTime stamp, Bytes content) const {
  bool is_right = true;
  for_each_part(stream, channels_, stamp, content, [&](const auto* first, const auto* second, Bytes part) {
    is_right &= is_exclusive_or(first, second, part);
  });
  return is_right;
}

}  // namespace corvane::physics
