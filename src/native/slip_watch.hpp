// Finds by how much a sound card has slipped, after an xrun or a start.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>

namespace corvane::native {

/// A period is only ever noticed late. So one that is early proves a slip at once, and so does the earliest of several.
/// It looks three times, for longer each time, so that any jump is part of the xrun's own break. Times are in seconds.
class SlipWatch {
 public:
  struct Slip {
    double lag = 0;        ///< by which the card is later than it was taken to be
    bool is_jump = false;  ///< it is too much to slide
  };

  /// The card may have lost time. If it `has_jumped`, its place was judged by a single period.
  void begin(bool has_jumped) {
    has_just_jumped_ = has_jumped || (has_just_jumped_ && window_ == 0);
    has_jumped_ = has_jumped || (has_jumped_ && is_watching());
    window_ = 0;
    periods_ = -kIgnoredPeriods;
    elapsed_ = 0;
  }

  bool is_watching() const { return window_ < kWindowEnds.size(); }

  /// Takes a period that lasts `span`, and that was noticed `lag` after its place. The caller makes up the slip.
  Slip watch(double lag, double span) {
    // The first period after an xrun is believed, since to wait for more would draw the break out.
    if (lag < -kMostSlid || (lag > kMostSlid && elapsed_ == 0 && !has_just_jumped_)) return {lag, true};
    elapsed_ += span;
    if (++periods_ <= 0) return {};
    least_ = periods_ == 1 ? lag : std::min(least_, lag);
    if (periods_ < kFewestPeriods[window_] || elapsed_ < kWindowEnds[window_]) return {};
    periods_ = 0;
    ++window_;
    if (least_ > kMostSlid) return {least_, true};
    // An xrun that lost no time must leave the card as it is.
    return {has_jumped_ || (!is_watching() && std::abs(least_) > kLeastSlip) ? least_ : 0};
  }

 private:
  static constexpr std::array kWindowEnds{0.0, 0.05, 0.25};

  /// On a busy host, the earliest of only a few long periods is itself samples late.
  static constexpr std::array kFewestPeriods{3, 3, 28};

  /// The late period, and the one that a server then hurries, which would pass for the earliest.
  static constexpr int kIgnoredPeriods = 2;

  static constexpr double kMostSlid = 240e-6;
  static constexpr double kLeastSlip = 40e-6;  // two samples

  bool has_jumped_ = false;
  bool has_just_jumped_ = false;
  std::size_t window_ = kWindowEnds.size();
  int periods_ = 0;  ///< in this window
  double elapsed_ = 0;
  double least_ = 0;
};

}  // namespace corvane::native
