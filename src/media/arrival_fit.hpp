// Estimates another clock from the arrivals of its packets: the line that lies under their lags.
#pragma once

#include <array>
#include <optional>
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

  /// By least squares, which a sawtooth misleads less than it does the line under the points.
  static double slope_of(std::span<const Point> points);

  /// The sender sends `burst` seconds of sound at a time. If it does so whenever a timer wakes it, its lag is a
  /// sawtooth of up to that height, whose ramps say nothing of its clock.
  void add(Point point, double burst);

  /// A sender on a timer is taken to have the `former_rate`, until the points rule that out.
  void clear(double former_rate) {
    count_ = 0;
    rate_ = tooth_ = 0;
    proved_rate_ = former_rate;
    last_.reset();
    line_ = {};
  }

  /// The lag has stepped to that of `point`, and the rate is as it was.
  void step_to(Point point, double burst) {
    count_ = 0;
    add(point, burst);
  }

  /// The clock has been seen to change, by points that were not added.
  void set_rate(double rate) { rate_ = proved_rate_ = rate; }

  /// How far apart the timer of a sender of such bursts can put two lags.
  static double tooth_of(double burst) { return 1.1 * burst + 200e-6; }

  /// The same for this sender. Zero unless it may be on a timer.
  double tooth() const { return tooth_; }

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
  bool is_return(Point next, double burst) const;
  void follow_line(Point last);
  void follow_sawtooth(Point last);
  double spread_about(double rate);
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

  // Of a sender that may be on a timer.
  double tooth_ = 0;
  std::optional<Point> last_;
  double timer_seen_at_ = 0;
  double proved_rate_ = 0;        ///< by more than a tooth. Until then the sender is taken to be near 48 kHz
  double above_the_troughs_ = 0;  ///< the lag that was first seen, which it keeps
  std::array<Point, kMostPoints> hull_{};
  std::array<double, kMostPoints> sorted_{};
};

}  // namespace corvane::media
