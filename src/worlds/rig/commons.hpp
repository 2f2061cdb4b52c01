// What the launcher tells all of a machine's nodes at once. On one machine, each turn reads only its first cache line.
#pragma once

#include "worlds/rig/lockstep.hpp"
#include "worlds/rig/rig_clock.hpp"
#include "worlds/rig/vigil.hpp"

namespace corvane::rig {

struct alignas(64) Commons {
  Vigil vigil;
  Correction correction;
};

/// The barrier follows the Commons in their shared memory.
inline Lockstep lockstep_in(MutableBytes commons) { return Lockstep(commons.subspan(sizeof(Commons))); }

}  // namespace corvane::rig
