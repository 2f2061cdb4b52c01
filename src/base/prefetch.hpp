// Asks for memory ahead of its use, so that many cache lines are on their way at once.
#pragma once

#include <cstddef>
#include <cstdint>

namespace corvane {

inline constexpr std::size_t kCacheLineBytes = 64;

[[gnu::always_inline]] inline void prefetch(const void* from, std::size_t bytes) {
  const auto* first = static_cast<const std::uint8_t*>(from);
  for (std::size_t at = 0; at < bytes; at += kCacheLineBytes) __builtin_prefetch(first + at);
  if (bytes > 0) __builtin_prefetch(first + bytes - 1);
}

}  // namespace corvane
