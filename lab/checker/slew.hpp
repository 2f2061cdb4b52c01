// Judges `slew` for clocks: after its first lock or output, none gains or loses over 1 µs in any millisecond.
#pragma once

#include <vector>

#include "checker/check_context.hpp"
#include "evidence/sample_readings.hpp"

namespace corvane::checker {

class SlewJudge {
 public:
  explicit SlewJudge(CheckContext& context) : context_(context), nodes_(context.node_count()) {}

  void hear(const ReportedStatus& testimony);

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

  Duration read(const ReportedStatus& testimony, Clock& clock, ShowTime reading) const;
  void judge(const ReportedStatus& testimony, Clock& clock, Duration step, std::string_view name);
  bool may_be_set(NodeId node, TrueTime at) const;

  CheckContext& context_;
  std::vector<Node> nodes_;
};

}  // namespace corvane::checker
