// Shares out, among the devices that have gaps, the extra statuses by which they show those gaps grow.
#pragma once

#include <algorithm>
#include <unordered_set>

#include "base/ids.hpp"
#include "base/time.hpp"
#include "control/messages.hpp"

namespace corvane::control {

/// A dead desk silences hundreds of devices at once, and that is just when the crew needs the controller.
class GapPace {
 public:
  void note_gap(Uid device, LocalTime now) {
    if (now - counted_from_ >= kWindow) {
      before_ = now - counted_from_ < 2 * kWindow ? needed() : 0ns;
      counted_from_ = now;
      devices_.clear();
      gaps_ = 0;
    }
    ++gaps_;
    devices_.insert(device);
  }

  /// See Poll::gap_interval.
  Duration interval() const {
    const Duration shared = std::max({before_, needed(), kShortest});
    return shared > kLongest ? kStormInterval : shared;
  }

 private:
  Duration needed() const { return gaps_ > kMostGaps ? kStormInterval : kBetweenStatuses * std::ssize(devices_); }

  static constexpr Duration kWindow = 1s;
  static constexpr Duration kBetweenStatuses = 2ms;  ///< of the whole plant
  static constexpr Duration kShortest = 20ms;
  static constexpr Duration kLongest = 100ms;
  static constexpr std::size_t kMostGaps = 2000;  ///< in a window

  LocalTime counted_from_;
  std::unordered_set<Uid> devices_;
  std::size_t gaps_ = 0;
  Duration before_{};  ///< what the last window needed
};

}  // namespace corvane::control
