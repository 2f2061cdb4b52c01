// The few cache lines that one piece of work is sure to touch, asked for together some time before it.
#pragma once

#include <array>
#include <bit>

#include "base/prefetch.hpp"

namespace corvane {

/// A Forecast that is small enough for each port of a switch to have two. Nothing that it lists is ever read, so that
/// memory may since have been freed.
class LineList {
 public:
  /// What there is no room for is left to be found in the usual way.
  void add(const void* from, std::size_t bytes = 1) {
    const auto start = reinterpret_cast<std::uintptr_t>(from);
    for (std::uintptr_t line = start - start % kCacheLineBytes; line < start + bytes; line += kCacheLineBytes) {
      const auto listed = std::span(lines_).first(count_);
      if (count_ < lines_.size() && std::ranges::count(listed, line) == 0) lines_[count_++] = line;
    }
  }

  /// From the start of an object, or of one of its members, to the end of another.
  template <class Last>
  void add(const void* first, const Last* last) {
    add(first, reinterpret_cast<std::uintptr_t>(last + 1) - reinterpret_cast<std::uintptr_t>(first));
  }

  void fetch() const {
#pragma GCC unroll 4
    for (const std::uintptr_t line : std::span(lines_).first(count_))
      prefetch_to_read(std::bit_cast<const void*>(line));
  }

 private:
  std::size_t count_ = 0;
  std::array<std::uintptr_t, 31> lines_{};
};

}  // namespace corvane
