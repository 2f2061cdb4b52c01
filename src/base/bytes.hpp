// Views of bytes, and big-endian integers within them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace corvane {

using Bytes = std::span<const std::uint8_t>;
using MutableBytes = std::span<std::uint8_t>;

/// Reads a big-endian integer of `Size` bytes. The caller has checked the length.
template <class T, std::size_t Size = sizeof(T)>
constexpr T load_be(const std::uint8_t* from) {
  std::uint64_t value = 0;
#pragma GCC unroll 8
  for (std::size_t i = 0; i < Size; ++i) value = value << 8 | from[i];
  return static_cast<T>(value);
}

template <class T, std::size_t Size = sizeof(T)>
constexpr void store_be(std::uint8_t* to, T value) {
#pragma GCC unroll 8
  for (std::size_t i = 0; i < Size; ++i) {
    to[i] = static_cast<std::uint8_t>(static_cast<std::uint64_t>(value) >> (8 * (Size - 1 - i)));
  }
}

}  // namespace corvane
