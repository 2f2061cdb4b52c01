// Evidence and faults go by a node's cables, and requests by its place in the show. A device's box may fill another's.
#pragma once

#include <optional>

#include "checker/check_context.hpp"

namespace corvane::checker {

/// The other device's place that `version` gives to the box which is on `cables` at `at`.
std::optional<NodeId> other_place_of(const CheckContext& context, const ShowVersion& version, NodeId cables,
                                     TrueTime at);

/// Whose cables the box is on that `version` puts in `place`. They are that node's own, unless it is such a box.
NodeId cables_of(const CheckContext& context, const ShowVersion& version, NodeId place, TrueTime at);

/// The place that the box on `cables` has under what it runs.
std::optional<NodeId> place_of(const CheckContext& context, const Run& run, NodeId cables, TrueTime at);

/// As the other cables_of(), by the version that a controller had taken up last.
NodeId cables_of(const CheckContext& context, NodeId place, TrueTime at);

}  // namespace corvane::checker
