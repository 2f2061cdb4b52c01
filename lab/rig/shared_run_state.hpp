// What the launcher tells all of a machine's nodes at once. On one machine, each turn reads only its first cache line.
#pragma once

#include "rig/lockstep.hpp"
#include "rig/rig_clock.hpp"
#include "rig/vigil.hpp"

namespace corvane::rig {

struct alignas(64) SharedRunState {
  Vigil vigil;
  Correction correction;
};

/// The barrier follows the SharedRunState in their shared memory.
inline Lockstep lockstep_in(MutableBytes commons) { return Lockstep(commons.subspan(sizeof(SharedRunState))); }

}  // namespace corvane::rig
