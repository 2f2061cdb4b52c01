// Appends to memory in whole cache lines that pass the caches by, so that none is first fetched from the core that last
// read it. See journal/switch-work.md.
#pragma once

#include <array>
#include <cstdint>

#include "base/bytes.hpp"
#include "base/prefetch.hpp"

#if defined(__x86_64__)
#define CORVANE_STREAMS [[gnu::target("avx")]]
#else
#define CORVANE_STREAMS
#endif

namespace corvane::ports {

/// Other cores may see what it writes before earlier writes, or after later ones, unless a fence() lies between.
/// Nothing else may be called unless is_supported().
class alignas(kCacheLineBytes) LineStream {
 public:
  /// Every record begins with one of these, and is padded with zeros to a multiple of its length.
  using Header = std::array<std::uint64_t, 2>;

  static bool is_supported();

  /// It waits for all that this thread has streamed.
  static void fence();

  /// Goes on from `place`, which is aligned to a Header. What lies before it in its line is written again, unchanged.
  void move_to(std::uint8_t* place);

  CORVANE_STREAMS void append(Header header, Bytes body);

  /// Writes the line that is not yet full, with zeros for the rest.
  CORVANE_STREAMS void flush() const;

 private:
  std::array<std::uint8_t, kCacheLineBytes> begun_{};  ///< what the line has so far, and then zeros
  std::uint8_t* line_ = nullptr;
  std::size_t filled_ = 0;
};

}  // namespace corvane::ports
