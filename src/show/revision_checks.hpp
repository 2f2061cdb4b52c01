// Refuses the edits of a running show that an apply cannot make, or that are ambiguous.
#pragma once

#include "base/result.hpp"
#include "show/matching.hpp"

namespace corvane::show {

/// Whether enough voters are left for a lock.
Result<> check_quorum(const Show& current, const Show& next);

/// `next` has been made from `current` and `file`, whose nodes and streams have those positions in it.
Result<> check_revision(const Show& current, const Show& file, const Positions& nodes, const Positions& streams,
                        const Show& next);

}  // namespace corvane::show
