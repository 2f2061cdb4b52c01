// The seeds that a swarm runs. CORVANE_FIRST_SEED and CORVANE_SEEDS choose other and more of them.
#pragma once

#include <cstdlib>
#include <numeric>
#include <vector>

namespace corvane::test {

inline std::vector<int> seeds(int usual_count) {
  const auto setting = [](const char* name, int usual) {
    return std::getenv(name) ? std::atoi(std::getenv(name)) : usual;
  };
  std::vector<int> all(setting("CORVANE_SEEDS", usual_count));
  std::iota(all.begin(), all.end(), setting("CORVANE_FIRST_SEED", 1));
  return all;
}

}  // namespace corvane::test
