// What the launcher tells all of a machine's nodes at once. On one machine, each turn reads only its first cache line.
#pragma once

#include "rig/lockstep.hpp"
#include "rig/rig_clock.hpp"
#include "rig/wake_table.hpp"

namespace corvane::rig {

struct alignas(64) SharedRunState {
  Correction correction;
};

/// The barrier follows the SharedRunState in their shared memory.
inline Lockstep lockstep_in(MutableBytes run_state) { return Lockstep(run_state.subspan(sizeof(SharedRunState))); }

/// The table comes last.
inline WakeTable wake_table_in(MutableBytes run_state, std::size_t nodes) {
  return {run_state.subspan(sizeof(SharedRunState) + Lockstep::footprint(nodes)), nodes};
}

inline std::size_t shared_run_bytes(std::size_t nodes) {
  return sizeof(SharedRunState) + Lockstep::footprint(nodes) + WakeTable::footprint(nodes);
}

}  // namespace corvane::rig
