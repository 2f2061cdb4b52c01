#include "wire/checksum.hpp"

#include <arpa/inet.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/wide_vectors.hpp"

namespace corvane::wire {
namespace {

using Block = std::uint64_t __attribute__((vector_size(32)));

/// A block of zeros, then a block of ones.
constexpr auto kMasks = [] {
  std::array<std::uint8_t, 2 * sizeof(Block)> masks{};
  std::fill(masks.begin() + sizeof(Block), masks.end(), 0xff);
  return masks;
}();

template <class T>
T load(const std::uint8_t* from) {
  T value;
  std::memcpy(&value, from, sizeof value);
  return value;
}

/// Each lane keeps its wrapped total and the total of its high halves, from which the total of the low halves
/// follows, so the loop has no carries to chase. `size` is at least one block.
CORVANE_WIDE_VECTORS std::uint64_t sum_of_many(const std::uint8_t* from, std::size_t size) {
  Block wrapped{};
  Block high{};
  Block block;
  const std::uint8_t* const last = from + size - sizeof(Block);
#pragma GCC unroll 2
  for (; from < last; from += sizeof(Block)) {
    std::memcpy(&block, from, sizeof block);
    wrapped += block;
    high += block >> 32;
  }
  // The last block overlaps the one before, so what has been counted is masked off.
  Block uncounted;
  std::memcpy(&uncounted, &kMasks[sizeof(Block) - static_cast<std::size_t>(from - last)], sizeof uncounted);
  std::memcpy(&block, last, sizeof block);
  block &= uncounted;
  wrapped += block;
  high += block >> 32;
  const Block total = wrapped - (high << 32) + high;
  return total[0] + total[1] + total[2] + total[3];
}

std::uint64_t sum_of_few(const std::uint8_t* from, std::size_t size) {
  std::uint64_t sum = 0;
  for (; size >= 4; size -= 4, from += 4) sum += load<std::uint32_t>(from);
  return size == 0 ? sum : sum + load<std::uint16_t>(from);
}

}  // namespace

// The sum is the same in either byte order (RFC 1071 §2), so it is taken in the machine's own.
std::uint16_t internet_checksum(Bytes bytes, std::uint64_t seed) {
  const std::size_t even = bytes.size() & ~std::size_t{1};
  if (even < bytes.size()) seed += bytes[even] << 8;
  const std::uint64_t sum = even >= sizeof(Block) ? sum_of_many(bytes.data(), even) : sum_of_few(bytes.data(), even);
  return checksum_of_sum(ntohs(static_cast<std::uint16_t>(~checksum_of_sum(sum))) + seed);
}

}  // namespace corvane::wire
