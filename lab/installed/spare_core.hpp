// Decides which core's switches run on the spare core. See journal/overload.md.
#pragma once

#include <map>
#include <optional>
#include <utility>

#include "evidence/true_time.hpp"
#include "os/scheduling.hpp"

namespace corvane::installed {

/// The spare has room for one core's work. Two cores' switches would fall behind there, and stay behind.
class SpareCore {
 public:
  /// Even an idle switch takes a turn every 2 ms.
  static constexpr Duration kPatience = 2500us;

  /// Longer than most stalls. If the core is still away, its switches are moved again.
  static constexpr Duration kStay = 40ms;

  /// `worked` has, for each core, the last instant at which any of its switches was seen to run.
  std::optional<os::Core> choose_guest(TrueTime now, const std::map<os::Core, TrueTime>& worked) {
    if (now >= arrived_ + kStay) guest_.reset();
    // After a pause of the whole machine, every switch is late and none is stalled.
    if (now - std::exchange(looked_, now) > kPatience) return guest_;
    if (guest_ && now < arrived_ + kPatience) return guest_;
    for (const auto& [core, at] : worked) {
      // A switch that did not run on the spare either is frozen, and no core would help it.
      if (core == guest_ || now - at <= kPatience || std::exchange(moved_for_[core], at) == at) continue;
      arrived_ = now;
      return guest_ = core;
    }
    return guest_;
  }

 private:
  std::optional<os::Core> guest_;
  TrueTime arrived_;
  TrueTime looked_;
  std::map<os::Core, TrueTime> moved_for_;  ///< when each core's last stall began
};

}  // namespace corvane::installed
