// What the launcher tells a node's process before it starts, the same in each of its lives.
#pragma once

#include "show/inventory.hpp"
#include "worlds/rig/freight.hpp"
#include "worlds/rig/memory_cables.hpp"
#include "worlds/rig/seating.hpp"
#include "worlds/rig/socket_cables.hpp"
#include "worlds/rig/timetable.hpp"
#include "worlds/run.hpp"

namespace corvane::rig {

struct SharedShows {
  show::Show hardware;
  show::Inventory inventory;
};

struct Briefing {
  NodeId node = 0;
  int show = -1;     ///< the descriptor of shared memory with a snapshot of the SharedShows
  int commons = -1;  ///< and of that with the Commons
  worlds::RunOptions options;
  Wiring wiring;
  std::vector<RingPair> rings;  ///< used instead, if there are any
  std::optional<FreightPlan> freight;
  Seat seat;
  bool roams = false;
  Timetable timetable;
  std::optional<Duration> lockstep;  ///< the length of a step. The timetable is then unused
  std::size_t frames = 0;            ///< to make room for
  bool witnessed = false;            ///< its store waits for its evidence, on a machine that may lose its power
};

}  // namespace corvane::rig
