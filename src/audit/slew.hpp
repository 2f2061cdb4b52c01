// Judges `slew` for clocks: after its first lock or output, none gains or loses over 1 µs in any millisecond.
#pragma once

#include <vector>

#include "audit/hearing.hpp"
#include "evidence/sample_readings.hpp"

namespace corvane::audit {

class SlewJudge {
 public:
  explicit SlewJudge(Hearing& hearing) : hearing_(hearing), nodes_(hearing.node_count()) {}

  void hear(const Testimony& testimony);

 private:
  struct Clock {
    std::vector<ClockPoint> recent;  ///< those of the last millisecond, and one before them
    Onset stepping;
  };
  struct Node {
    bool in_service = false;
    Clock clock;
    Clock sample_clock;
    evidence::SampleReadings readings;
    TrueTime last_set;
  };

  Duration read(const Testimony& testimony, Clock& clock, ShowTime reading) const;
  void judge(const Testimony& testimony, Clock& clock, Duration step, std::string_view name);
  bool may_be_set(NodeId node, TrueTime at) const;

  Hearing& hearing_;
  std::vector<Node> nodes_;
};

}  // namespace corvane::audit
