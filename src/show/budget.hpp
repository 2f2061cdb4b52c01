// The latency budget: what each receiver's latency has to hold.
#pragma once

#include <optional>
#include <vector>

#include "show/show.hpp"

namespace corvane::show {

/// Of a receiver's audio route that takes longest, on either network.
struct Budget {
  Duration packet{};    ///< waiting for the packet's last sample
  Duration skew{};      ///< for the later leg
  Duration cable{};     ///< light in fibre
  Duration queueing{};  ///< at most: last in the millisecond's burst at every hop, and behind one frame of video
  std::optional<std::size_t> route;
  Leg network = Leg::red;
  std::size_t hops = 0;

  Duration needed() const { return packet + skew + cable + queueing; }
};

/// At most, either way.
Duration cable_time(const Link& link);

/// The longest of any audio stream.
Duration packet_time(const Show& show);

/// By NodeId: the longest that is routed to each, and at least the shortest that a stream can have.
std::vector<Duration> packet_times(const Show& show);

/// By NodeId. A node to which none of `routes` brings audio has no `route`.
std::vector<Budget> latency_budgets(const Show& show, const std::vector<Route>& routes);

/// The receivers that have one latency and one skew window.
struct LatencyGroup {
  Duration latency{};
  Budget budget;  ///< the one that needs most
  std::vector<NodeId> receivers{};
};

/// The first has the show's latency and skew window, and may have no receivers.
std::vector<LatencyGroup> latency_groups(const Show& show, const std::vector<Budget>& budgets);

}  // namespace corvane::show
