// Shares out, among the devices that have gaps, the extra statuses by which they show those gaps grow.
#pragma once

#include <algorithm>
#include <unordered_set>

#include "base/ids.hpp"
#include "base/time.hpp"

namespace corvane::control {

/// A dead desk silences hundreds of devices at once, and that is just when the crew needs the controller.
class GapPace {
 public:
  void note_gap(Uid device, LocalTime now) {
    if (now - counted_from_ >= kWindow) {
      counted_before_ = now - counted_from_ < 2 * kWindow ? devices_.size() : 0;
      counted_from_ = now;
      devices_.clear();
    }
    devices_.insert(device);
  }

  /// See Poll::gap_interval.
  Duration interval() const {
    const Duration shared = kBetweenStatuses * static_cast<std::int64_t>(std::max(counted_before_, devices_.size()));
    return shared > kLongest ? 0ns : std::max(shared, kShortest);
  }

 private:
  static constexpr Duration kWindow = 1s;
  static constexpr Duration kBetweenStatuses = 2ms;  ///< of the whole plant
  static constexpr Duration kShortest = 20ms;
  static constexpr Duration kLongest = 100ms;  ///< a device tells its gaps every 200 ms anyway

  LocalTime counted_from_;
  std::unordered_set<Uid> devices_;
  std::size_t counted_before_ = 0;
};

}  // namespace corvane::control
