// What is remembered of a link through a loss of power: its shortest round trip, and what was proved against it.
//
// An asymmetry shows only as a longer round trip, and nothing else tells it from a longer cable. So a round trip that
// has grown is not trusted until the crew accepts it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <vector>

#include "timing/seat.hpp"
#include "timing/status.hpp"

namespace corvane::timing {

/// Of two memories of one link at one venue, the one with more acceptances is right. With as many, the shorter is.
struct RoundTrip {
  static constexpr std::int32_t kUnknown = std::numeric_limits<std::int32_t>::max();

  std::uint16_t acceptances = 0;  ///< how often the crew has had the link measured afresh, at this venue
  std::int32_t shortest_ns = kUnknown;

  bool operator==(const RoundTrip&) const = default;
};

/// Time that came through a neighbour was proved to be `error_ns` out, while that path's whole delay was `reach_ns`.
struct ProvenPathError {
  std::int32_t error_ns = 0;
  std::int32_t reach_ns = 0;

  /// A delay one way that ends takes as much off the path's delay as off its error.
  double error_at(double reach) const {
    return std::clamp<double>(error_ns + reach - reach_ns, 0, std::max(error_ns, 0));
  }
  bool operator==(const ProvenPathError&) const = default;
};

struct RememberedLink {
  PortId port = 0;
  ClockIdentity neighbour = 0;
  RoundTrip round_trip;
  ProvenPathError conviction;
};

/// What a clock keeps on its disk.
struct LinkMemory {
  std::uint64_t venue = 0;
  std::vector<RememberedLink> links;
  std::uint64_t completed_replacement = 0;  ///< see Seats. It holds at any venue
  std::uint32_t declaration = 0;            ///< the serial of the latest that this clock heard
  std::uint16_t declared_on = 0;            ///< how many voters had answered that one

  // A SeatTable.
  std::uint32_t voter_list = 0;
  bool is_list_confirmed = false;
  std::vector<Seat> seats;
};

}  // namespace corvane::timing
