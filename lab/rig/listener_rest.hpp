// How long a device that only listens rests between its turns in a chain.
#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace corvane::rig {

/// Most kernels stop a core's real-time threads once they have had 950 ms of a second. So on a crowded core, where
/// listeners wait long for their turns, they take fewer (journal/wake-chain.md).
class ListenerRest {
 public:
  explicit ListenerRest(Duration least) : least_(least) {}

  Duration after(Duration waited) {
    usual_wait_ += (std::min(waited, kLongest) - usual_wait_) / kTurnsAveraged;
    return std::clamp(kGain * (usual_wait_ - kUncrowdedWait), least_, kLongest);
  }

 private:
  static constexpr Duration kUncrowdedWait = 120us;
  static constexpr Duration kLongest = 1800us;
  static constexpr int kGain = 4;
  static constexpr int kTurnsAveraged = 64;

  Duration least_;
  Duration usual_wait_{};
};

}  // namespace corvane::rig
