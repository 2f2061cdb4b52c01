// Which box fills which node. Boxes' names are a namespace of their own, so no rename of a node moves a box.
#pragma once

#include <string>
#include <vector>

#include "base/result.hpp"
#include "show/show.hpp"

namespace corvane::show {

/// By NodeId: the names that the node's box may have, the first that it had first. No two nodes share one.
std::vector<std::vector<std::string>> box_names_of(const Show& show);

/// Every name that the node, or a box that filled it, has had.
std::vector<std::string> every_name_of(const Node& node);

/// By NodeId: the names under which the node may ask a switch for its port. A running box keeps the one that it was
/// started with. No two nodes share one, and a removed node has none.
std::vector<std::vector<std::string>> port_names_of(const Show& show);

/// Gives each node of `next` the boxes that it has in `current`. A new name fits its box too, unless another node or
/// box has had it. A node that is put back under a name that it once had gets its box back.
void keep_box_names(const Show& current, Show& next);

/// Fails if a `box` key takes a box that another node needs.
Result<> check_box_names(const Show& current, const Show& next);

/// For a show from stored format 3: each name goes to the node that had it first.
void infer_box_names(Show& show);

}  // namespace corvane::show
