// One machine's place in a fleet: the machines that run one show between them.
#pragma once

#include <algorithm>

#include "scenario/placement.hpp"

namespace corvane::fleet {

using show::MachineId;

struct MachineSlot {
  show::Machines machines;
  show::Placement placement;
  MachineId here = 0;
  std::uint64_t fingerprint = 0;  ///< of the files and options that every machine must have alike
  std::string secret{};  ///< authenticates the datagrams between machines. If it is empty, the show's name serves

  const show::Machine& machine() const { return machines.list[here]; }
  bool holds(NodeId node) const { return placement[node] == here; }
};

/// A cable with only one end on this machine.
struct Crossing {
  LinkId link = 0;
  show::LinkEnd near;
  MachineId far = 0;
};

/// In the order of their links. To the nodes' processes, the gateway is a neighbour with one port for each.
inline std::vector<Crossing> crossings_of(const show::Show& show, const MachineSlot& slot) {
  std::vector<Crossing> crossings;
  for (LinkId id = 0; id < show.links.size(); ++id) {
    auto [near, far] = std::pair(show.links[id].upper, show.links[id].lower);
    if (slot.holds(near.node) == slot.holds(far.node)) continue;
    if (slot.holds(far.node)) std::swap(near, far);
    crossings.push_back({id, near, slot.placement[far.node]});
  }
  return crossings;
}

}  // namespace corvane::fleet
