// Which machine runs each node, and the load that this puts on each machine and between each pair.
#pragma once

#include <string>
#include <vector>

#include "base/result.hpp"
#include "scenario/machines.hpp"
#include "show/show.hpp"

namespace corvane::show {

/// By NodeId.
using Placement = std::vector<MachineId>;

/// The same files give the same answer on every machine. It fails when no placement that it finds both survives the
/// loss of any machine and fits, and then says what would.
Result<Placement> place(const Show& show, const Machines& machines);

struct MachineLoad {
  std::size_t nodes = 0;
  double cores = 0;           ///< with the next
  double crossing_cores = 0;  ///< for carrying frames to and from the others
  double bits_in = 0;         ///< in a second
  std::vector<double> bits_to;

  double bits_out() const;
};

/// By MachineId. A frame that a switch gives to several ports on one other machine crosses once.
std::vector<MachineLoad> machine_loads(const Show& show, const Machines& machines, const Placement& placement);

/// The cores that it takes to send or to receive so much, in so many copies of frames.
double crossing_cores(const Machines& machines, double bits_per_second, double copies_per_second);

std::string to_text(const Show& show, const Machines& machines, const Placement& placement);
std::string to_json(const Show& show, const Machines& machines, const Placement& placement);

}  // namespace corvane::show
