// Puts samples between a converter's own, for an output that slews by itself.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>

#include "base/bytes.hpp"
#include "base/timeline.hpp"
#include "media/sample_time.hpp"

namespace corvane::media {

/// With the sample clock's own 500 ppm, this is still under 1 µs in a millisecond.
inline constexpr double kOutputSlew = 465e-6;

/// What is left of an output's `lag` after so many `samples`.
constexpr Duration lag_after(Duration lag, std::int64_t samples) {
  const Duration slewed = std::clamp(share_of(time_of({samples}) - ShowTime{}, kOutputSlew), 0ns, abs(lag));
  return lag > 0ns ? lag - slewed : lag + slewed;
}

/// The converter's samples from `first` on, and the share of a level that each takes.
struct Shares {
  SampleTime first;
  std::array<double, 16> weights{};
};

/// A windowed sinc, centred `lag` after `sample`.
Shares shares_at(SampleTime sample, Duration lag);

/// Calls `add(sample, level)` to put a 24-bit `level` where it belongs: `lag` after `sample`. Each level is added to
/// the converter's samples near it, so packets may still come in any order. With no lag it is copied, bit for bit.
void spread(const std::uint8_t* level, SampleTime sample, Duration lag, auto add) {
  const std::int32_t whole = static_cast<std::int32_t>(load_be<std::uint32_t, 3>(level) << 8) >> 8;
  if (lag == 0ns) return add(sample, whole);
  Shares shares = shares_at(sample, lag);
  for (const double weight : shares.weights) {
    add(shares.first, static_cast<std::int32_t>(std::lround(whole * weight)));
    ++shares.first.n;
  }
}

/// The sum of two 24-bit levels, clipped.
constexpr std::int32_t mix(std::int32_t one, std::int32_t other) {
  return std::clamp(one + other, -(1 << 23), (1 << 23) - 1);
}

}  // namespace corvane::media
