// How often a machine's switch takes a turn while media flows.
#pragma once

#include <algorithm>
#include <optional>
#include <span>

#include "ports/port.hpp"
#include "switching/plan.hpp"

namespace corvane::switching {

/// Each turn costs a system call for each trunk, and a datagram too, so a long latency gets fewer turns.
inline Duration tick_on_trunks(Duration latency) { return std::clamp<Duration>(latency / 50, tick_for(latency), 2ms); }

/// A switch reads the latency only as it starts, and an apply may have shortened that since. So its tick is over 1 ms
/// only as far as its devices vouch for the latency. Whatever they say, they cannot make it shorter than that.
inline Duration shortened_tick(Duration tick, std::span<ports::Port* const> ports) {
  std::optional<Duration> shortest;
  for (const ports::Port* port : ports) {
    if (const Duration said = port->peers_latency(); said > 0ns) shortest = std::min(said, shortest.value_or(said));
  }
  return std::min(tick, std::max<Duration>(tick_on_trunks(shortest.value_or(0ns)), 1ms));
}

}  // namespace corvane::switching
