// Draws in the shapes that a trial needs.
#pragma once

#include <fmt/core.h>

#include <cmath>
#include <string>
#include <vector>

#include "base/random.hpp"
#include "base/time.hpp"

namespace corvane::swarm {

/// A harsh trial draws from wider ranges, and from more kinds of plant and of trouble.
enum class Temper { usual, harsh };

class Dice : public Random {
 public:
  explicit Dice(Random random, Temper temper = Temper::usual) : Random(random), temper_(temper) {}

  bool harsh() const { return temper_ == Temper::harsh; }

  /// Never, and without using up a draw, in a usual trial.
  bool harsh_chance(double share) { return harsh() && chance(share); }

  /// Both ends included.
  int between(int least, int most) { return least + static_cast<int>(below(most - least + 1)); }

  /// Every order of magnitude is as likely as any other.
  double scale(double least, double most) { return least * std::pow(most / least, uniform()); }
  Duration span(Duration least, Duration most) { return from_seconds(scale(seconds(least), seconds(most))); }

  template <class T>
  T one_of(const std::vector<T>& choices) {
    return choices[below(choices.size())];
  }

 private:
  Temper temper_;
};

/// As a TOML value.
inline std::string quoted(Duration span) { return fmt::format("\"{}ns\"", span.count()); }

}  // namespace corvane::swarm
