// Estimates another clock from the arrivals of its packets: the line that lies under their lags.
#pragma once

#include <array>
#include <span>

namespace corvane::media {

/// A packet is only ever late, so the line rests on the quickest, and no stall moves it. All times are in seconds, and
/// a lag is a packet's arrival less its timestamp. Safe in real time. See journal/feeds-from-another-clock.md.
class ArrivalFit {
 public:
  /// The quickest packet of one window.
  struct Point {
    double time = 0;
    double lag = 0;
  };

  /// No rate is estimated from fewer.
  static constexpr std::size_t kFewestPoints = 5;

  void add(Point point);

  void clear() {
    count_ = 0;
    rate_ = 0;
    line_ = {};
  }

  /// The lag has stepped to that of `point`, and the rate is as it was.
  void step_to(Point point) {
    count_ = 0;
    add(point);
  }

  bool is_empty() const { return count_ == 0; }

  /// These two move only as far as the points prove them wrong.
  double lag_at(double time) const { return at_.lag + rate_ * (time - at_.time); }
  double rate() const { return rate_; }

  /// Whether the points prove that the rate is, or that it is not, within `most` of zero.
  bool is_rate_within(double most) const;
  bool is_rate_beyond(double most) const;

 private:
  static constexpr std::size_t kMostPoints = 600;

  struct Line {
    Point through;
    double slope = 0;
    double scatter = 0;  ///< of the points above it
    double slope_error = 1;

    double residual(Point point) const { return point.lag - through.lag - slope * (point.time - through.time); }
  };

  std::span<const Point> newest(std::size_t count) const { return std::span(points_).subspan(count_ - count, count); }
  std::size_t points_before_step(Point next) const;
  void forget_former_rate();
  void drop(std::size_t oldest);
  Line fit(std::span<const Point> points);
  double jitter();

  std::array<Point, kMostPoints> points_{};
  std::size_t count_ = 0;
  Line line_;
  double tolerance_ = 0;  ///< how far from `line_` a point may be, if neither the clock nor the path has changed
  Point at_;
  double rate_ = 0;
  std::array<Point, kMostPoints> hull_{};
  std::array<double, kMostPoints> sorted_{};
};

}  // namespace corvane::media
