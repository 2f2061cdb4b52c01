// Chooses the machine for each installed node of a show.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/result.hpp"
#include "show/machines.hpp"
#include "show/show.hpp"

namespace corvane::deploy {

/// By MachineId: its devices, grandmasters and controllers.
using Placement = std::vector<std::vector<NodeId>>;

/// From a node's name to its machine's.
using Homes = std::map<std::string, std::string>;

/// A node goes to the machine that `holds` it or has its name, or else stays at its `earlier` home, with its disk.
/// Grandmasters, controllers, voters and keepers are spread out. The rest fill the machines in the show's order, which
/// keeps a zone together. A machine with interfaces of its own is a rack, and takes only the one node that it names.
/// A remote one takes only those that it names. Over trunks that would be busy, those others then move nearer to
/// their streams' far ends, and a plant that still does not fit is refused.
Result<Placement> place(const show::Show& show, const show::Machines& machines, const Homes& earlier = {});

}  // namespace corvane::deploy
