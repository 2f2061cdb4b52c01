// How often a machine's switch takes a turn while media flows.
#pragma once

#include <algorithm>
#include <span>

#include "ports/port.hpp"
#include "switching/plan.hpp"

namespace corvane::switching {

/// Each turn costs a system call for each trunk, and a datagram too, so a long latency gets fewer turns.
inline Duration tick_on_trunks(Duration latency) { return std::clamp<Duration>(latency / 50, tick_for(latency), 2ms); }

/// A switch reads the latency only as it starts, so its devices tell it when an apply has shortened that. Whatever
/// they say, they cannot make it take over 1,000 turns a second.
inline Duration shortened_tick(Duration tick, std::span<ports::Port* const> ports) {
  for (const ports::Port* port : ports) {
    if (const Duration latency = port->peers_latency(); latency > 0ns)
      tick = std::min(tick, std::max<Duration>(tick_on_trunks(latency), 1ms));
  }
  return tick;
}

}  // namespace corvane::switching
