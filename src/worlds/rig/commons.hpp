// What the launcher tells all of a machine's nodes at once. Each reads it at every turn, so it is one cache line.
#pragma once

#include "worlds/rig/rig_clock.hpp"
#include "worlds/rig/vigil.hpp"

namespace corvane::rig {

struct Commons {
  Correction correction;
  Vigil vigil;
};

}  // namespace corvane::rig
