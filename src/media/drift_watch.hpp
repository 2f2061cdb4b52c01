// Measures a foreign sender's clock against ours, so that an alarm can name it before any sound is lost.
#pragma once

#include <array>
#include <optional>
#include <utility>

#include "base/time.hpp"

namespace corvane::media {

/// A packet's *age* is how much later it came than its stamp. Queues and stalls only add to an age, so the quickest
/// packet of a while shows the clock. Safe in real time.
class DriftWatch {
 public:
  static constexpr Duration kWindow = 500ms;

  /// True if this packet has closed a window, or ended a silence. A drift counts once it has added up to `least_drift`.
  bool hear(Duration age, ShowTime arrival, Duration least_drift);

  /// The ages of the quickest packets of the last two windows. Empty until there have been two.
  std::optional<std::pair<Duration, Duration>> last_ages() const;

  /// By how much the ages grow in a second. Zero unless they have moved by several like steps in a row, which neither
  /// a new path nor jitter does.
  Duration drift() const { return drift_; }

  /// The age from which the present drift began.
  Duration age_before() const { return age_before_; }

 private:
  static constexpr std::size_t kSteps = 6;

  /// Each scale's windows are twice as long as the last's, so a slow drift shows through more jitter.
  struct Scale {
    std::array<Duration, kSteps + 1> ages{};  ///< of each window's quickest packet, newest first
    std::size_t closed = 0;

    Duration step(Duration present_age, Duration least_drift) const;
  };

  void close_window(Duration least_drift);

  std::optional<ShowTime> window_began_;
  Duration quickest_ = Duration::max();
  std::array<Scale, 10> scales_;
  Duration drift_{};
  Duration age_before_{};
};

}  // namespace corvane::media
