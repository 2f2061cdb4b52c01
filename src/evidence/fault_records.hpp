// The records of the faults that a conductor makes. The other records are in records.hpp.
#pragma once

#include <cstdint>

#include "show/fault.hpp"

namespace corvane::evidence {

/// Pairs a fault's beginning with its end.
using FaultId = std::uint32_t;

struct LinkFaultBegan {
  FaultId id = 0;
  LinkId link = 0;
  show::LinkFault fault;
};

/// Also each node's first power-up. Power off and power on have no end.
struct NodeFaultBegan {
  FaultId id = 0;
  NodeId node = 0;
  show::NodeFault fault;
};

struct FaultEnded {
  FaultId id = 0;
};

}  // namespace corvane::evidence
