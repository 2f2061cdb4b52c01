// Judges `slew`: after its first lock or output, no clock gains or loses over 1 µs in any millisecond.
#pragma once

#include <vector>

#include "audit/hearing.hpp"

namespace corvane::audit {

class SlewJudge {
 public:
  explicit SlewJudge(Hearing& hearing) : hearing_(hearing), clocks_(hearing.node_count()) {}

  void hear(const Testimony& testimony);

 private:
  struct Clock {
    bool in_service = false;
    std::vector<ClockPoint> recent;  ///< those of the last millisecond, and one before them
    Onset stepping;
  };

  void read(NodeId node, const ClockPoint& point);

  Hearing& hearing_;
  std::vector<Clock> clocks_;
};

}  // namespace corvane::audit
