// The latest status report from each node, and when each leg last brought one.
#pragma once

#include <algorithm>
#include <map>

#include "control/status_report.hpp"

namespace corvane::control {

class StatusCache {
 public:
  /// A replay is no sign of life, so it changes nothing.
  void pin(NodeId node, Leg leg, StatusReport&& report, LocalTime arrived) {
    Pinned& pinned = pinned_[node];
    if (report.life == pinned.former_life && report.sequence < pinned.former_sequence + kSignsOfLife) return;
    if (report.life != pinned.report.life) pinned = {pinned.report.life, pinned.report.sequence};
    if (report.sequence <= pinned.sequence[leg]) return;
    pinned.sequence[leg] = report.sequence;
    pinned.heard[leg] = arrived;
    if (report.sequence <= pinned.report.sequence) return;
    keep_pictures(pinned.report, report);
    pinned.report = std::move(report);
  }

  std::vector<Notice> list(std::optional<NodeId> only, LocalTime now) const {
    std::vector<Notice> notices;
    for (const auto& [node, pinned] : pinned_) {
      if (only && node != only) continue;
      Notice& notice = notices.emplace_back(Notice{.node = node, .report = pinned.report});
      for (const Leg leg : kLegs) {
        if (pinned.heard[leg]) notice.age[leg] = std::max<Duration>(now - *pinned.heard[leg], 0ns);
      }
    }
    return notices;
  }

 private:
  /// A replay from a life that was never heard here looks like a restart. The true life shows itself by going on.
  static constexpr std::uint64_t kSignsOfLife = 3;

  struct Pinned {
    std::uint64_t former_life = 0;
    std::uint64_t former_sequence = 0;
    StatusReport report;
    PerLeg<std::uint64_t> sequence;
    PerLeg<std::optional<LocalTime>> heard;
  };

  /// Only some status reports have room for them, and whoever looks may well miss those.
  static void keep_pictures(StatusReport& earlier, StatusReport& later) {
    for (media::Reading& reading : later.readings) {
      if (reading.picture.width == 0 || !reading.picture.pixels.empty()) continue;
      const auto same = std::ranges::find(earlier.readings, reading.output, &media::Reading::output);
      if (same != earlier.readings.end()) reading.picture = std::move(same->picture);
    }
  }

  std::map<NodeId, Pinned> pinned_;
};

}  // namespace corvane::control
