// When injected faults kept a path from carrying a stream, other than by harming packets one by one.
#pragma once

#include <vector>

#include "checker/check_context.hpp"
#include "checker/exemptions.hpp"
#include "show/tree.hpp"

namespace corvane::checker {

/// In true time. `path` runs from the sender to the receiver, and both count as part of it.
/// Whatever hinders one of the receiver's `joins` keeps the stream from it too.
Grounds outages_of(const CheckContext& context, const std::vector<show::Hop>& path, wire::Traffic traffic,
                   const std::vector<Join>& joins = {});

/// When any node of `path` was out, or any of its links had any fault at all.
Spans faults_on(const CheckContext& context, const std::vector<show::Hop>& path);

/// When `node` was off or frozen, or working off the backlog of a freeze.
Grounds grounds_of(const CheckContext& context, NodeId node);
inline Spans outages_of(const CheckContext& context, NodeId node) { return union_of(grounds_of(context, node)); }

}  // namespace corvane::checker
