#include "base/forecast.hpp"

#include <sys/auxv.h>

#include <ctime>

namespace corvane {

void Forecast::fetch() const {
  prefetch(spans_.data(), std::min(count_ * sizeof spans_[0], 16 * kCacheLineBytes));
  for_each_span([](const std::uint8_t* line, std::size_t lines, bool is_written) {
    const std::uint8_t* const end = line + lines * kCacheLineBytes;
    if (is_written) {
      for (; line != end; line += kCacheLineBytes) prefetch_to_write(line);
    } else {
      for (; line != end; line += kCacheLineBytes) prefetch_to_read(line);
    }
  });
}

void Forecast::will_call_library() {
  static const auto* const kClockCode = std::bit_cast<const void*>(getauxval(AT_SYSINFO_EHDR));
  will_read(kClockCode);
  will_read(reinterpret_cast<const void*>(&clock_gettime));
  will_read(reinterpret_cast<const void*>(&memcpy));
  will_read(reinterpret_cast<const void*>(&memcmp));
}

}  // namespace corvane
