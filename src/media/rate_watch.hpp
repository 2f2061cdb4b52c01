// Times a foreign sender of audio that has its own clock, to find one that counts its samples at another rate.
#pragma once

#include <cstdint>
#include <optional>

#include "base/time.hpp"
#include "wire/rtp.hpp"

namespace corvane::media {

/// A packet's bytes agree with its timestamps at any rate, so only their pace tells. An honest sender's pace changes
/// too, as it stalls and catches up, but it never gets ahead of where it once was. Safe in real time.
class RateWatch {
 public:
  void hear(const wire::RtpHeader& header, ShowTime arrival);
  void note_slip() { has_slipped_adrift_ = drifts_ != 0; }

  bool has_wrong_rate() const;

 private:
  /// A packet's arrival, and how much later that was than its timestamp says, beyond the sender's first packet.
  struct Point {
    ShowTime at;
    Duration age{};
  };

  /// From the quickest packet of one window to that of the next. Bursts and short stalls do not move those.
  struct Step {
    Duration time{};
    Duration drift{};  ///< below zero if the sender is fast

    double slope() const { return seconds(drift) / seconds(time); }
  };

  class Windows {
   public:
    /// Returns a step when `point` begins a new window.
    std::optional<Step> add(Point point, Duration length);
    /// Of the last whole window.
    Duration least_age() const { return before_->age; }

   private:
    std::optional<ShowTime> began_;
    Point quickest_;
    std::optional<Point> before_;
  };

  void look_for_usual_rate(Step step);
  void follow_drift(Step step, Duration age);

  std::optional<wire::RtpHeader> last_;
  ShowTime began_;
  std::int64_t samples_ = 0;  ///< from the first packet to the last
  Windows short_;
  Windows long_;

  Step run_;  ///< the latest short steps that were alike, added up
  int steps_in_run_ = 0;
  std::optional<double> usual_slope_;  ///< of the usual rate that it has been found to have
  bool has_kept_time_ = false;

  int drifts_ = 0;  ///< long steps in a row that were much later than the one before, or if negative earlier
  int leaps_ = 0;   ///< those in a row that were faster than any sender catches up
  int steps_without_gain_ = 0;
  std::optional<Duration> best_age_;  ///< the least in any whole long window
  Duration lead_{};                   ///< how far the present gain has lowered that. A gentle one counts for less
  bool has_slipped_adrift_ = false;   ///< during the drifts. A delay that only grows within the latency does no harm
};

}  // namespace corvane::media
