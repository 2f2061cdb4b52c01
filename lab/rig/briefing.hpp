// What the launcher tells a node's process before it starts, the same in each of its lives.
#pragma once

#include "rig/core_assignment.hpp"
#include "rig/freight.hpp"
#include "rig/memory_cables.hpp"
#include "rig/socket_cables.hpp"
#include "rig/timetable.hpp"
#include "scenario/inventory.hpp"
#include "worlds/run.hpp"

namespace corvane::rig {

struct SharedShows {
  show::Show hardware;
  show::Inventory inventory;
};

struct Briefing {
  NodeId node = 0;
  int show = -1;       ///< the descriptor of shared memory with a snapshot of the SharedShows
  int run_state = -1;  ///< and of that with the SharedRunState
  worlds::RunOptions options;
  Wiring wiring;
  std::vector<RingPair> rings;  ///< used instead, if there are any
  std::optional<FreightPlan> freight;
  Seat seat;
  std::vector<os::Core> backstage;  ///< for the threads that write its disks
  bool roams = false;
  Timetable timetable;
  std::optional<Timetable> timing_slots;  ///< when it is given its PTP frames, if not in every turn
  std::optional<Duration> lockstep;       ///< the length of a step. The timetable is then unused
  std::size_t frames = 0;                 ///< to make room for
  std::size_t heap_bytes = 0;             ///< likewise, for what it will allocate after it has booted
  bool witnessed = false;                 ///< its store waits for its evidence, on a machine that may lose its power
};

}  // namespace corvane::rig
