// Which wall sockets a clock may lead from, in a stock election.
#pragma once

#include <algorithm>

#include "show/show.hpp"

namespace corvane::show {

inline bool has_stock_election(const Show& show) { return show.timing.election == timing::ElectionKind::stock; }

/// A guest has no key, so a plant that has keys takes its time only if the crew says so, or if nothing else could lead.
inline bool refuses_clock_with_keys(const Show& show, const Node& node) {
  const auto may_lead = [](const Node& it) {
    return !it.removed && (it.is_grandmaster() || it.guest_clock == GuestClock::welcome);
  };
  if (node.guest_clock != GuestClock::by_default || !has_stock_election(show)) return false;
  return node.refuse_clock || std::ranges::any_of(show.nodes, may_lead);
}

/// Whether the stored show lets a clock lead from this socket, though the file that it came from no longer would.
inline bool inherits_its_clock(const Show& show, const Node& node) {
  return node.role == Role::wall_socket && node.guest_clock == GuestClock::inherited && !node.refuse_clock &&
         has_stock_election(show);
}

}  // namespace corvane::show
