// Media time: show time counted in audio samples.
#pragma once

#include <compare>
#include <cstdint>

#include "base/time.hpp"

namespace corvane::media {

inline constexpr std::int64_t kSampleRate = 48'000;

/// Samples since 1970 TAI. Its low 32 bits are an audio packet's RTP timestamp (ST 2110-10).
struct SampleTime {
  std::int64_t n = 0;

  constexpr auto operator<=>(const SampleTime&) const = default;
  constexpr SampleTime operator+(std::int64_t samples) const { return {n + samples}; }
  constexpr SampleTime operator-(std::int64_t samples) const { return {n - samples}; }
  constexpr std::int64_t operator-(SampleTime earlier) const { return n - earlier.n; }
};

/// The samples [from, until).
struct SampleSpan {
  SampleTime from;
  SampleTime until;
};

// Three samples last exactly 62,500 ns, which keeps these in 64-bit integers until the year 2067.

/// The last sample that begins at or before `time`.
constexpr SampleTime sample_at(ShowTime time) { return {time.ns * 3 / 62'500}; }

/// When `sample` begins, rounded up, so that sample_at(time_of(sample)) == sample.
constexpr ShowTime time_of(SampleTime sample) { return {(sample.n * 62'500 + 2) / 3}; }

/// Whole samples in `span`, rounded down.
constexpr std::int64_t samples_in(Duration span) { return span.count() * 3 / 62'500; }

}  // namespace corvane::media
