// A small seeded generator that gives the same numbers with every standard library.
#pragma once

#include <cmath>
#include <cstdint>
#include <numbers>

namespace corvane {

/// SplitMix64. Not for keys.
class Random {
 public:
  explicit constexpr Random(std::uint64_t seed) : state_(seed) {}

  /// An independent generator for one purpose, so that drawing more for one never shifts another's numbers.
  constexpr Random fork(std::uint64_t purpose) const { return Random(Random(state_ ^ Random(purpose).next()).next()); }

  constexpr std::uint64_t next() {
    std::uint64_t bits = state_ += 0x9e3779b97f4a7c15;
    bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ bits >> 27) * 0x94d049bb133111eb;
    return bits ^ bits >> 31;
  }

  constexpr std::uint64_t below(std::uint64_t limit) { return next() % limit; }
  constexpr double uniform() { return static_cast<double>(next() >> 11) * 0x1p-53; }
  constexpr double uniform(double low, double high) { return low + (high - low) * uniform(); }
  constexpr bool chance(double probability) { return uniform() < probability; }

  /// Mean 0, standard deviation 1.
  double normal() {
    const double radius = std::sqrt(-2 * std::log(1 - uniform()));
    return radius * std::cos(2 * std::numbers::pi * uniform());
  }

 private:
  std::uint64_t state_;
};

}  // namespace corvane
