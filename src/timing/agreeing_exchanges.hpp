// A second, simple model of a link, from only those recent exchanges that agree with each other.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <optional>

#include "timing/fit.hpp"

namespace corvane::timing {

/// When many stamps are bad, the main model widens its bound, and takes seconds to narrow it again. But bad stamps do
/// not agree by chance, so three exchanges with one round trip, whose offsets lie on a line, are good ones.
/// This has no bound that a lock could rest on. It only keeps sample clocks together: see SampleClockSync.
class AgreeingExchanges {
 public:
  struct Point {
    LocalTime at;
    double offset = 0;
    double round_trip = 0;
  };
  struct Line {
    Fit fit;
    double round_trip = 0;
  };

  /// Points agree if they are within `tolerance`, in nanoseconds.
  void add(const Point& newest, double tolerance) {
    const Point* oldest = nullptr;
    for (std::size_t i = added_ - std::min(added_, points_.size()); i < added_; ++i) {
      const Point& point = points_[i % points_.size()];
      if (std::abs(point.round_trip - newest.round_trip) > tolerance || point.at >= newest.at) continue;
      if (oldest) {
        // Any line through one end passes a point that is right beside it, whatever the other end's error.
        const Duration least = (newest.at - oldest->at) / kMostLeverage;
        if (point.at - oldest->at < least || newest.at - point.at < least) continue;
        const Fit fit{newest.at, newest.offset, (newest.offset - oldest->offset) / seconds(newest.at - oldest->at)};
        if (std::abs(fit.offset_at(point.at) - point.offset) <= tolerance) {
          line_ = {fit, newest.round_trip};
          break;
        }
      }
      oldest = &point;
    }
    points_[added_++ % points_.size()] = newest;
  }

  /// Empty unless some agreed lately.
  std::optional<Line> line(LocalTime now) const {
    return line_ && abs(now - line_->fit.at) < kLongestUse ? line_ : std::nullopt;
  }

 private:
  static constexpr Duration kLongestUse = 1500ms;
  static constexpr int kMostLeverage = 16;

  std::array<Point, 16> points_{};
  std::size_t added_ = 0;
  std::optional<Line> line_;
};

}  // namespace corvane::timing
