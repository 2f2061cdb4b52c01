// How a switch sends media over rings: a reference on each trunk, and the whole frame to others (journal/cables.md).
#pragma once

#include <vector>

#include "fabric/frame_pool.hpp"
#include "os/shared_memory.hpp"
#include "rig/cables.hpp"
#include "rig/frame_store.hpp"

namespace corvane::rig {

struct FreightPlan {
  int depot = -1;  ///< the descriptor of its network's
  Bays bays;
  std::vector<std::uint8_t> trunks;  ///< by PortId: whether it leads to a switch that has the same depot
  bool delivers = false;             ///< it is the last switch for much of what it gets
};

class Freight {
 public:
  /// Media that is `stale` old is of no use to anyone.
  Freight(const FreightPlan& plan, Duration stale);

  /// How long its depot must keep a frame.
  static Duration keep_for(Duration stale) { return stale + 50ms; }

  /// Media that enters the network here is checked and left in the depot.
  fabric::Frame receive(fabric::FramePool& pool, PortId port, Bytes frame, TrueTime now);
  fabric::Frame receive(fabric::FramePool& pool, Bytes outline, fabric::FrameRef ref) const;

  /// False if it had to drop a frame that someone might yet have used.
  bool send(Cables& cables, PortId port, const fabric::Frame& frame, TrueTime arrival, TrueTime now) const;

 private:
  const FreightPlan& plan_;
  Duration stale_;
  SharedMemory memory_;
  FrameStore depot_;
};

}  // namespace corvane::rig
