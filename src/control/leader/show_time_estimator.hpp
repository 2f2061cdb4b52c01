// The controller has no clock that follows show time, so it takes the time from the devices' reports.
#pragma once

#include <optional>
#include <utility>

#include "control/messages.hpp"

namespace corvane::control {

class ShowTimeEstimator {
 public:
  /// A status is late by its journey, which a stalled switch can make seconds long, so the one that is furthest ahead
  /// is the best. But a device that is not locked may be on another time, so a locked one always displaces it.
  void hear(const Status& status, LocalTime arrived) {
    if (!status.time) return;
    const bool locked = status.health.clock.state == timing::LockState::locked;
    const bool trusted = locked || !is_locked_ || status.device == device_;
    // One device's reports come in order, so its time has gone back. What was known of the old time is then void.
    const bool has_gone_back = heard_ && status.device == device_ && *status.time < heard_->second;
    if (has_gone_back) bound_.reset();
    if (!heard_ || has_gone_back || (locked && !is_locked_) || (trusted && *status.time > *show_time(arrived)) ||
        arrived - heard_->first > (locked ? 1500ms : 3000ms)) {
      heard_ = {arrived, *status.time};
      is_locked_ = locked;
      device_ = status.device;
    }
  }

  std::optional<ShowTime> show_time(LocalTime now) const {
    if (!heard_) return std::nullopt;
    return heard_->second + (now - heard_->first);
  }

  /// After hear(). A status that answers a directive was made after that was `asked`, however slow the links are.
  void hear_answer(const Status& status, LocalTime asked) {
    if (!heeds_answer(status)) return;
    ShowTime latest = *status.time;
    if (bound_) {
      const Duration age = asked - bound_->first;
      const ShowTime most = bound_->second + age + std::chrono::abs(age) / kDrift;
      if (most < latest && most + kLeastLag >= *show_time(asked)) latest = most;
    }
    bound_ = {asked, latest};
  }

  bool heeds_answer(const Status& status) const {
    return status.time && (!is_locked_ || status.health.clock.state == timing::LockState::locked);
  }

  /// If every report is slow, show_time() is behind by their journey, and this is not. It is ahead by no more than the
  /// quickest journey of a directive, so a change that is due by this time cannot be forestalled any more.
  std::optional<ShowTime> time_despite_slow_reports(LocalTime now) const {
    const std::optional<ShowTime> reported = show_time(now);
    if (!bound_) return reported;
    const Duration age = now - bound_->first;
    const Duration lag = bound_->second + age - age / kDrift - *reported;
    return lag > kLeastLag && lag < kLongestLag ? *reported + lag : reported;
  }

 private:
  /// The controller's oscillator is within one part in so many of show time.
  static constexpr int kDrift = 10'000;
  /// Less is an ordinary round trip, and more is taken for a step of show time.
  static constexpr Duration kLeastLag = 20ms;
  static constexpr Duration kLongestLag = 5s;

  std::optional<std::pair<LocalTime, ShowTime>> bound_;  ///< show time was no later than this then
  std::optional<std::pair<LocalTime, ShowTime>> heard_;
  Life device_ = 0;
  bool is_locked_ = false;  ///< whether that device was
};

}  // namespace corvane::control
