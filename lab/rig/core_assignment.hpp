// Which core each node's process runs on.
#pragma once

#include <span>
#include <vector>

#include "os/scheduling.hpp"
#include "rig/settings.hpp"
#include "show/show.hpp"

namespace corvane::rig {

struct Seat {
  std::vector<os::Core> cores;
  os::Priority priority =
      os::Priority::ordinary;       ///< real time only on one core: unpinned, it costs five times the CPU
  std::vector<os::Core> refuge;     ///< where it may go while it is behind
  double load = 0;                  ///< in cores, as planned
  bool is_first_backstage = false;  ///< before nodes that boot, and threads that write disks and evidence
};

struct CoreAssignment {
  std::vector<Seat> seats;          ///< by NodeId
  std::vector<os::Core> backstage;  ///< for all that has no deadline: launcher, controllers, and nodes that boot or die
  Seat gateway;

  /// The cores that carry media, which are the only ones whose stalls matter.
  std::vector<os::Core> stage() const;
};

/// Red switches, blue switches and hosts get cores of their own where there are enough, so that a core which the
/// host takes away stalls only one leg. A plant too big for `cores` is left to the ordinary scheduler, because at
/// real-time priority it would lock the machine up.
CoreAssignment seat_nodes(const show::Show& show, std::span<const os::Core> cores, const Settings& settings = {});

/// Without real-time priority a pinned node could not get away from whatever else comes to its core, such as another
/// run.
CoreAssignment seat_anywhere(const show::Show& show, std::span<const os::Core> cores);

/// For a machine that runs only `nodes`, among which are the switches of only one network.
CoreAssignment seat_together(const show::Show& show, std::span<const NodeId> nodes, std::span<const os::Core> cores);

}  // namespace corvane::rig
