// The media that passes between groups of nodes, when a frame for several members of a group need travel only once.
#pragma once

#include <map>
#include <span>
#include <utility>

#include "show/show.hpp"

namespace corvane::show {

/// In a second.
struct Flow {
  double bits = 0;
  double copies = 0;
};

/// From one group to another. Every link between two groups adds a little, for timing and control.
using Flows = std::map<std::pair<std::size_t, std::size_t>, Flow>;

/// `groups` is by NodeId.
Flows flows_between(const Show& show, std::span<const std::size_t> groups);

/// What each node's process costs, by NodeId.
std::vector<double> cores_of_nodes(const Show& show);

}  // namespace corvane::show
