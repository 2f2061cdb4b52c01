// Which core each node's process runs on.
#pragma once

#include <span>
#include <vector>

#include "show/show.hpp"
#include "worlds/rig/scheduling.hpp"
#include "worlds/rig/settings.hpp"

namespace corvane::rig {

struct Seat {
  std::vector<Core> cores;
  Priority priority = Priority::ordinary;  ///< real time only on one core: unpinned, it costs five times the CPU
  std::vector<Core> refuge;                ///< where it may go while it is behind
  double load = 0;                         ///< in cores, as planned
};

struct Seating {
  std::vector<Seat> seats;      ///< by NodeId
  std::vector<Core> backstage;  ///< for all that has no deadline: launcher, controllers, and nodes that boot or die
  Seat gateway;

  /// The cores that carry media, which are the only ones whose stalls matter.
  std::vector<Core> stage() const;
};

/// Red switches, blue switches and hosts get cores of their own where there are enough, so that a core which the
/// host takes away stalls only one leg. A plant too big for `cores` is left to the ordinary scheduler, because at
/// real-time priority it would lock the machine up.
Seating seat_nodes(const show::Show& show, std::span<const Core> cores, const Settings& settings = {});

/// Without real-time priority a pinned node could not get away from whatever else comes to its core, such as another
/// run.
Seating seat_anywhere(const show::Show& show, std::span<const Core> cores);

/// For a machine that runs only `nodes`, among which are the switches of only one network.
Seating seat_together(const show::Show& show, std::span<const NodeId> nodes, std::span<const Core> cores);

}  // namespace corvane::rig
