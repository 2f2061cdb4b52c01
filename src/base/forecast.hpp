// The memory that a thread's next turn is sure to touch, all asked for at once as it wakes.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <type_traits>

#include "base/prefetch.hpp"

namespace corvane {

/// Thirty processes may share a core, so each wakes to find nothing of its own in the caches. A turn that came on each
/// line as it needed it would wait for them one after another (journal/cold-turns.md, journal/cheap-turns.md).
///
/// Nothing that it lists is ever read, so that memory may since have been freed. Safe in real time.
class Forecast {
 public:
  /// What there is no room for is left to be found in the usual way.
  void will_read(const void* from, std::size_t bytes = 1) { note(from, bytes, 0); }

  /// Only for lines that another core uses too.
  void will_write(const void* from, std::size_t bytes = 1) { note(from, bytes, kToWrite); }

  /// The first `bytes` of an object, and the start of its table of virtual functions.
  template <class Object>
  void will_use(const Object& object, std::size_t bytes = sizeof(Object)) {
    will_read(&object, bytes);
    if constexpr (std::is_polymorphic_v<Object>) {
      const void* table = nullptr;
      std::memcpy(&table, static_cast<const void*>(&object), sizeof table);
      will_read(table, 2 * kCacheLineBytes);
    }
  }

  /// From the start of one member of an object to the end of another.
  template <class Last>
  void will_read(const void* first, const Last* last) {
    will_read(first, reinterpret_cast<std::uintptr_t>(last + 1) - reinterpret_cast<std::uintptr_t>(first));
  }

  bool is_full() const { return count_ == spans_.size(); }
  void clear() { count_ = 0; }

  /// Calls `visit(first line, how many, is_written)` for each span.
  template <class Visit>
  [[gnu::always_inline]] void for_each_span(const Visit& visit) const {
    for (const std::uintptr_t span : std::span(spans_).first(count_)) {
      visit(std::bit_cast<const std::uint8_t*>(span / kCacheLineBytes * kCacheLineBytes), span % kMostLines + 1,
            (span & kToWrite) != 0);
    }
  }

  void fetch() const;

  /// The C library's functions that every turn calls. Their code is in the cache, since all processes share it. What is
  /// cold is each one's own page tables.
  void will_call_library();

 private:
  // A span is the address of its first line. The bits below that hold how many more lines it has, and kToWrite.
  static constexpr std::uintptr_t kMostLines = 32;
  static constexpr std::uintptr_t kToWrite = kMostLines;

  void note(const void* from, std::size_t bytes, std::uintptr_t flags) {
    const auto start = reinterpret_cast<std::uintptr_t>(from);
    if (from == nullptr || bytes == 0) return;
    const std::uintptr_t last = (start + bytes - 1) / kCacheLineBytes;
    for (std::uintptr_t line = start / kCacheLineBytes; line <= last && !is_full(); line += kMostLines)
      spans_[count_++] = line * kCacheLineBytes | flags | std::min(last - line, kMostLines - 1);
  }

  std::size_t count_ = 0;
  std::array<std::uintptr_t, 1535> spans_{};
};

}  // namespace corvane
