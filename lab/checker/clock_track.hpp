// One node's clock against true time, for the few seconds that are being judged.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>

#include "evidence/true_time.hpp"

namespace corvane::checker {

/// A clock's reading less the true time.
struct ClockPoint {
  TrueTime at;
  Duration offset{};
  std::size_t life = 0;
};

/// On the straight line between two points at different times.
inline Duration offset_between(const ClockPoint& a, const ClockPoint& b, TrueTime at) {
  return a.offset + from_seconds(seconds(b.offset - a.offset) * seconds(at - a.at) / seconds(b.at - a.at));
}

class ClockTrack {
 public:
  void add(const ClockPoint& point) { points_.push_back(point); }

  /// Keeps the last point that is not after `limit`.
  void forget_before(TrueTime limit) {
    while (points_.size() > 1 && points_[1].at <= limit) points_.pop_front();
  }

  /// Nothing unless readings of one life lie on both sides of `at`.
  std::optional<Duration> offset_at(TrueTime at) const {
    const auto next = first_after(at);
    if (next == points_.begin() || next == points_.end() || next[-1].life != next->life) return std::nullopt;
    return offset_between(next[-1], *next, at);
  }

  /// Falls back on the nearest reading of that life, which is good enough to tell which packets were due.
  std::optional<Duration> offset_near(TrueTime at, std::size_t life) const {
    const auto first = std::ranges::lower_bound(points_, life, {}, &ClockPoint::life);
    const auto last = std::ranges::upper_bound(points_, life, {}, &ClockPoint::life);
    if (first == last) return std::nullopt;
    if (at < first->at) return first->offset;
    return at >= last[-1].at ? last[-1].offset : offset_at(at);
  }

  /// Calls `take` with the two ends of each straight piece that lies from `from` until `until`.
  void for_each_piece(TrueTime from, TrueTime until, auto take) const {
    auto next = first_after(from);
    if (next == points_.begin() && next != points_.end()) ++next;
    for (; next != points_.end() && next[-1].at < until; ++next) {
      const ClockPoint& last = next[-1];
      const TrueTime start = std::max(from, last.at);
      const TrueTime end = std::min(until, next->at);
      if (last.life != next->life || start >= end) continue;
      take(ClockPoint{start, offset_between(last, *next, start)}, ClockPoint{end, offset_between(last, *next, end)});
    }
  }

 private:
  std::deque<ClockPoint>::const_iterator first_after(TrueTime at) const {
    return std::ranges::upper_bound(points_, at, {}, &ClockPoint::at);
  }

  std::deque<ClockPoint> points_;
};

}  // namespace corvane::checker
