// The seeds that a swarm runs. CORVANE_FIRST_SEED and CORVANE_SEEDS choose other and more of them.
#pragma once

#include <cstdlib>
#include <ranges>

namespace corvane::test {

inline auto seeds(int usual_count) {
  const auto setting = [](const char* name, int usual) {
    return std::getenv(name) ? std::atoi(std::getenv(name)) : usual;
  };
  const int first = setting("CORVANE_FIRST_SEED", 1);
  return std::views::iota(first, first + setting("CORVANE_SEEDS", usual_count));
}

}  // namespace corvane::test
