// How large a show may be. docs/reference/shows.md states the same figures.
#pragma once

#include <cstddef>

#include "show/file/place.hpp"

namespace corvane::show::file {

inline constexpr std::size_t kMostFileBytes = 32 << 20;
inline constexpr std::size_t kMostValues = 2'000'000;
inline constexpr std::size_t kMostNodes = 30'000;
inline constexpr std::size_t kMostStreams = 20'000;
inline constexpr std::size_t kMostRoutes = 100'000;
inline constexpr std::size_t kMostSites = 1'000;
inline constexpr std::size_t kMostGrandmastersTimesNodes = 1'000'000;  ///< each one's witness is sought among all
inline constexpr std::size_t kMostTextBytes = 16 << 10;                ///< an SDP fits
inline constexpr std::size_t kMostTitleBytes = 255;                    ///< of the show's name, or a zone's

/// A short file can multiply a pattern, a list or a text by a count, and stay within every limit above. So while a
/// WorkLimit exists, the readers on its thread count their steps, of a nanosecond or two each, and stop at too many.
class WorkLimit {
 public:
  static constexpr std::size_t kMostSteps = 300'000'000;
  static constexpr std::size_t kStepsPerName = 100;  ///< that is written out or selected, and for each block
  static constexpr std::size_t kStepsPerByte = 5;    ///< that is copied

  WorkLimit() { steps_left() = kMostSteps; }
  ~WorkLimit() { steps_left() = SIZE_MAX; }
  WorkLimit(const WorkLimit&) = delete;
  WorkLimit& operator=(const WorkLimit&) = delete;

  static void count(std::size_t steps, const Place& place) {
    if (steps > steps_left())
      place.reject(
          "the show is too large once its patterns, lists and counts are written out; use fewer or narrower ones");
    steps_left() -= steps;
  }

 private:
  static std::size_t& steps_left() {
    thread_local std::size_t left = SIZE_MAX;
    return left;
  }
};

}  // namespace corvane::show::file
