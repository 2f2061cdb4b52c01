// Wrap arithmetic for the short counters on the wire, all in one place.
#pragma once

#include <concepts>
#include <cstdint>
#include <type_traits>

namespace corvane {

/// How far `to` is ahead of `from`, the short way round.
template <std::unsigned_integral T>
constexpr std::make_signed_t<T> wrapped_distance(T from, T to) {
  return static_cast<std::make_signed_t<T>>(static_cast<T>(to - from));
}

/// The full count whose low bits are `wrapped` and that lies nearest to `near`.
template <std::unsigned_integral T>
constexpr std::int64_t extend(T wrapped, std::int64_t near) {
  return near + wrapped_distance(static_cast<T>(near), wrapped);
}

}  // namespace corvane
