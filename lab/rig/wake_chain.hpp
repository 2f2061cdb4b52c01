// One node's part in the chain: it tells its neighbours what it has sent them, and wakes the next node of its core.
#pragma once

#include <vector>

#include "base/prefetch.hpp"
#include "rig/socket_cables.hpp"
#include "rig/wake_table.hpp"

namespace corvane::rig {

class WakeChain {
 public:
  WakeChain(const WakeTable& table, NodeId node, const Wiring& wiring) : table_(table), own_(table.find(node)) {
    if (!own_) return;
    for (const FarEnd& far : wiring.far_ends) neighbours_.push_back({table.find(far.node)});
  }

  /// False for a node that wakes by its own timer, which may call nothing else here.
  explicit operator bool() const { return own_ != nullptr; }

  void note_sent(PortId port, TrueTime arrives) {
    neighbours_[port].first_arrival = std::min(neighbours_[port].first_arrival, arrives);
  }

  void tell_neighbours() {
    for (const Neighbour& each : neighbours_) {
      if (each.first_arrival != TrueTime::never()) prefetch_to_write(each.sleeper);
    }
    for (Neighbour& each : neighbours_) {
      if (each.sleeper && each.first_arrival != TrueTime::never()) each.sleeper->expect_frame(each.first_arrival);
      each.first_arrival = TrueTime::never();
    }
  }

  void wake_next(TrueTime now) const { table_.wake_next(sched_getcpu(), now); }
  const WakeTable& table() const { return table_; }
  Sleeper& own() const { return *own_; }

 private:
  struct Neighbour {
    Sleeper* sleeper;
    TrueTime first_arrival = TrueTime::never();  ///< of what it has not been told of
  };

  WakeTable table_;
  Sleeper* own_;
  std::vector<Neighbour> neighbours_;  ///< by PortId
};

}  // namespace corvane::rig
