// Asks for memory ahead of its use, so that many cache lines are on their way at once.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "base/bytes.hpp"

namespace corvane {

inline constexpr std::size_t kCacheLineBytes = 64;

[[gnu::always_inline]] inline void prefetch(const void* from, std::size_t bytes) {
  const auto* first = static_cast<const std::uint8_t*>(from);
  for (std::size_t at = 0; at < bytes; at += kCacheLineBytes) __builtin_prefetch(first + at);
  if (bytes > 0) __builtin_prefetch(first + bytes - 1);
}

/// The compiler may drop a loop that has nothing in it but its own built-in.
[[gnu::always_inline]] inline void prefetch_to_read(const void* line) {
#if defined(__x86_64__)
  asm volatile("prefetcht0 (%0)" : : "r"(line));
#else
  __builtin_prefetch(line);
#endif
}

/// Takes the line from any other core that has it. The compiler's built-in would ask only for a shared copy.
[[gnu::always_inline]] inline void prefetch_to_write(const void* line) {
#if defined(__x86_64__)
  asm volatile("prefetchw (%0)" : : "r"(line));
#else
  __builtin_prefetch(line, 1);
#endif
}

/// A write that misses holds up every write behind it, and every read of what those wrote.
[[gnu::always_inline]] inline void prefetch_to_write(const void* from, std::size_t bytes) {
  const auto* first = static_cast<const std::uint8_t*>(from);
  for (std::size_t at = 0; at < bytes; at += kCacheLineBytes) prefetch_to_write(first + at);
}

/// For a buffer that is filled from its start, before `bytes` are written at `at`. Each line is asked for once.
[[gnu::always_inline]] inline void prefetch_to_append(MutableBytes buffer, std::size_t at, std::size_t bytes) {
  constexpr std::size_t kAhead = 1024;
  const std::size_t from = at < kCacheLineBytes ? 0 : at + kAhead;
  const std::size_t until = std::min(at + bytes + kAhead, buffer.size());
  if (from < until) prefetch_to_write(&buffer[from], until - from);
}

}  // namespace corvane
