// The threads of a device: which runs control and which each lane, at what priority and on which cores.
#pragma once

#include <functional>
#include <memory>
#include <span>

#include "native/media_lane.hpp"
#include "native/probe.hpp"

namespace corvane::native {

using StopCheck = std::function<bool()>;

/// A second lane rides out a core that is slow or taken away, which may last longer than any latency.
/// On a kernel interface it costs more, so there it needs a short latency. See journal/one-slow-core.md.
std::size_t default_lanes(bool is_on_memory_ports, Duration shortest_latency);

/// Runs one or two lanes, and `run_control` beside them, until `stop` says so. The calling thread carries the first
/// lane, since that is the thread that a service gives its priority and its core.
void run_lanes(std::span<const std::unique_ptr<MediaLane>> lanes,
               const std::function<void(const StopCheck&)>& run_control, Probe* probe, const StopCheck& stop);

}  // namespace corvane::native
