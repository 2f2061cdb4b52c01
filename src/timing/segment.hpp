// When a segment has too many clocks for each to hear all the others.
#pragma once

#include "timing/settings.hpp"

namespace corvane::timing {

/// Behind a switch that is unaware of PTP, every multicast message reaches every clock, which grows as the square of
/// their number. If so many all spoke at once, each would hear the others too late, and none would ever yield.
inline bool is_large(const PortSettings& port) { return port.unaware_between && port.cabling.size() > 64; }

}  // namespace corvane::timing
