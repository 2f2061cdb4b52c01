// The two trees of switches: who hangs from whom, and the way from one node to another.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "show/show.hpp"

namespace corvane::show {

/// One link, crossed one way.
struct Hop {
  LinkId link = 0;
  Direction direction = Direction::down;

  bool operator==(const Hop&) const = default;
};

/// The link from `node` towards the root of `network`. The root has none, nor has a switch of the other network.
std::optional<LinkId> uplink_of(const Show& show, NodeId node, Leg network);

/// From `node` upwards. A removed node has the links that it last had.
std::vector<LinkId> links_to_root(const Show& show, NodeId node, Leg network);

/// Whether any switch hangs from this one.
bool has_switch_below(const Show& show, NodeId node);

/// How many switches lie between a switch and the root of its network, the root included.
std::size_t depth_of(const Show& show, NodeId network_switch);

/// The switches of both networks, by their depth.
std::vector<std::vector<NodeId>> tiers_of(const Show& show);

/// Up to the first switch that the two share, then down. Both must be on `network`.
/// A device hears its own streams through its switch.
std::vector<Hop> path_between(const Show& show, NodeId from, NodeId to, Leg network);

// These search the whole list, so they are for commands and tests rather than for loops.
std::optional<NodeId> find_node(const Show& show, std::string_view name);
/// The node that a box started under that name is: it may have been renamed since.
std::optional<NodeId> find_box(const Show& show, std::string_view name);
std::optional<LinkId> find_link(const Show& show, std::string_view name);
std::optional<StreamId> find_stream(const Show& show, std::string_view name);

}  // namespace corvane::show
