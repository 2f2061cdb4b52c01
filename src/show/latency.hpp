// The latency and the skew window that each device has: its own, or else the show's.
#pragma once

#include <algorithm>
#include <optional>

#include "show/show.hpp"

namespace corvane::show {

/// A rehearsal that has loosened the show's latency, because its host stalls, gives no device less than that.
inline std::optional<Duration> own_latency_of(const Show& show, const Node& node) {
  const std::optional<Duration> written = node.own_latency.value;
  const bool is_loosened = show.is_wall_clock_rehearsal && show.written_latency;
  return written && is_loosened ? std::max(*written, show.latency) : written;
}

inline Duration latency_of(const Show& show, const Node& node) {
  return own_latency_of(show, node).value_or(show.latency);
}

inline Duration latency_of(const Show& show, NodeId node) { return latency_of(show, show.nodes[node]); }

inline Duration skew_window_of(const Show& show, NodeId node) {
  return show.nodes[node].skew_window.value_or(show.skew_window);
}

/// Of the devices that have one of their own.
inline media::LatencyRange own_latencies(const Show& show) {
  media::LatencyRange range;
  for (const Node& node : show.nodes) {
    if (const auto own = own_latency_of(show, node); own && !node.removed) range = range.with(*own);
  }
  return range;
}

/// The show's, and the devices' own.
inline media::LatencyRange latencies(const Show& show) { return own_latencies(show).with(show.latency); }

}  // namespace corvane::show
