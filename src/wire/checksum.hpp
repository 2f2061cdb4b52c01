// The Internet checksum (RFC 1071), fast enough for every hop to verify every frame.
#pragma once

#include <bit>
#include <cstdint>

#include "base/bytes.hpp"

namespace corvane::wire {

/// The checksum of words that add up to `sum`. They may have been added in pairs, as 32-bit numbers.
constexpr std::uint16_t checksum_of_sum(std::uint64_t sum) {
  // Each step adds the two halves with an end-around carry, and leaves that in the upper half.
  const auto half = static_cast<std::uint32_t>((sum + std::rotr(sum, 32)) >> 32);
  return static_cast<std::uint16_t>(~((half + std::rotr(half, 16)) >> 16));
}

/// What belongs in the checksum field of `bytes` while that field is zero; and zero once the field is right.
/// `seed` is a sum of further words to be covered, such as UDP's pseudo-header.
std::uint16_t internet_checksum(Bytes bytes, std::uint64_t seed = 0);

}  // namespace corvane::wire
