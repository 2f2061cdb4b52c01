// What is remembered of a link through a loss of power: its shortest round trip.
//
// An asymmetry shows only as a longer round trip, and nothing else tells it from a longer cable. So a round trip that
// has grown is not trusted until the crew accepts it.
#pragma once

#include <cstdint>
#include <limits>
#include <vector>

#include "timing/status.hpp"

namespace corvane::timing {

/// Of two memories of one link, the one with more acceptances is right. With as many, the shorter is.
struct RoundTrip {
  static constexpr std::int32_t kUnknown = std::numeric_limits<std::int32_t>::max();

  std::uint32_t acceptances = 0;  ///< how often the crew has had the link measured afresh
  std::int32_t shortest_ns = kUnknown;

  RoundTrip accepted() const { return {acceptances + 1}; }
  bool operator==(const RoundTrip&) const = default;
};

struct RememberedLink {
  PortId port = 0;
  ClockIdentity neighbour = 0;
  RoundTrip round_trip;
};

/// What a clock keeps on its disk.
struct LinkMemory {
  std::uint64_t venue = 0;
  std::vector<RememberedLink> links;
};

}  // namespace corvane::timing
