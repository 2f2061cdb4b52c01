// Where each of a run's random numbers comes from, so that drawing more for one purpose never shifts another's.
#pragma once

#include <cstdint>

#include "base/ids.hpp"
#include "base/random.hpp"

namespace corvane::physics {

enum class Draw : std::uint8_t {
  crystal,
  wander,
  entropy,
  stamp_noise,
  link_fault,
  power_up,
  calendar,
  disk,
  crew,
  gnss,
  link_disk
};

constexpr Random draws(std::uint64_t seed, Draw purpose, NodeId node, std::uint32_t life = 0) {
  return Random(seed).fork(static_cast<std::uint64_t>(purpose)).fork(node).fork(life);
}

}  // namespace corvane::physics
