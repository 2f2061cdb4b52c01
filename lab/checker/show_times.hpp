// Each device's show time through the whole run, roughly. It says when an armed change really fell due.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "checker/spans.hpp"
#include "evidence/records.hpp"
#include "evidence/sample_readings.hpp"

namespace corvane::checker {

/// It is read before any packet is judged, and only in a run that has a use for it.
class ShowTimes {
 public:
  /// Give it every record of the device, in order.
  void hear(NodeId device, const evidence::Record& record);

  /// When the device's time first came to `time`, from `from` on.
  TrueTime reached(NodeId device, ShowTime time, TrueTime from) const;

  /// The device's show time less true time, at `at` or else when it next has a time.
  std::optional<Duration> offset_from(NodeId device, TrueTime at) const;

  /// Whether, within `span`, every device that had a time was within `doubt` of true time plus `offset`.
  bool kept_to(Duration offset, Duration doubt, Span span) const;

 private:
  /// Show time was true time plus `offset`, to a few milliseconds.
  struct Stretch {
    Span span;
    Duration offset{};
  };

  struct Device {
    evidence::SampleReadings readings;
    Duration renumbering{};
    bool has_time = false;
    std::vector<Stretch> stretches;
  };

  std::map<NodeId, Device> devices_;
};

}  // namespace corvane::checker
