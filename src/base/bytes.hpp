// Views of bytes, and big-endian integers within them.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <type_traits>

namespace corvane {

using Bytes = std::span<const std::uint8_t>;
using MutableBytes = std::span<std::uint8_t>;

/// Returns the end of the copy. GCC 12 turns std::ranges::copy from constant bytes into a loop of single bytes.
inline std::uint8_t* copy_bytes(Bytes from, std::uint8_t* to) {
  if (!from.empty()) std::memcpy(to, from.data(), from.size());
  return to + from.size();
}

/// Reads a big-endian integer of `Size` bytes. The caller has checked the length.
template <class T, std::size_t Size = sizeof(T)>
constexpr T load_be(const std::uint8_t* from) {
  std::uint64_t value = 0;
  // Left to itself, the compiler vectorises neighbouring loops through the stack, which stalls at each byte.
  if constexpr (Size == 6) {
    return static_cast<T>(load_be<std::uint64_t, 4>(from) << 16 | load_be<std::uint16_t>(from + 4));
  } else if (!std::is_constant_evaluated() && std::endian::native == std::endian::little && std::has_single_bit(Size)) {
    std::memcpy(&value, from, Size);
    return static_cast<T>(__builtin_bswap64(value) >> 8 * (8 - Size));
  }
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
