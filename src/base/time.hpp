// The time bases that a node knows, each its own type so that mixing them does not compile.
#pragma once

#include <chrono>
#include <compare>
#include <cstdint>
#include <limits>

namespace corvane {

using namespace std::chrono_literals;
using Duration = std::chrono::nanoseconds;

constexpr double seconds(Duration span) { return static_cast<double>(span.count()) / 1e9; }
constexpr double milliseconds(Duration span) { return static_cast<double>(span.count()) / 1e6; }

/// To the nearest nanosecond.
constexpr Duration from_seconds(double span) {
  return Duration{static_cast<std::int64_t>(span * 1e9 + (span < 0 ? -0.5 : 0.5))};
}

/// A point on the time base that `Base` names.
template <class Base>
struct Instant {
  std::int64_t ns = 0;

  /// Later than anything, with room left to add a duration.
  static constexpr Instant never() { return {std::numeric_limits<std::int64_t>::max() / 4 * 3}; }

  constexpr auto operator<=>(const Instant&) const = default;
  constexpr Instant operator+(Duration span) const { return {ns + span.count()}; }
  constexpr Instant operator-(Duration span) const { return {ns - span.count()}; }
  constexpr Duration operator-(Instant earlier) const { return Duration{ns - earlier.ns}; }
  constexpr Instant& operator+=(Duration span) { return *this = *this + span; }
};

/// A node's free-running oscillator: never steered, never stepped, and with a new origin at each power-up.
using LocalTime = Instant<struct LocalBase>;

/// The time that the whole plant shares, as one node believes it: TAI since 1970.
using ShowTime = Instant<struct ShowBase>;

}  // namespace corvane
