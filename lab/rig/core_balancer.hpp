// The launcher's thread that watches for nodes which are kept waiting, and shows them to another core.
#pragma once

#include <thread>
#include <vector>

#include "rig/process_plant.hpp"
#include "rig/reseating.hpp"
#include "rig/stall_watch.hpp"

namespace corvane::rig {

class CoreBalancer {
 public:
  /// Everything passed outlives it. Any core of the stage is a refuge, and a node that is not pinned needs none.
  CoreBalancer(const ProcessPlant& plant, const CoreAssignment& seating, const StallWatch& stalls, Duration latency);

 private:
  void attend(const std::stop_token& stop, Reseating reseating, RigClock clock) const;

  const StallWatch& stalls_;
  Duration patience_;
  std::vector<const Vitals*> nodes_;
  std::jthread thread_;
};

}  // namespace corvane::rig
