// The controller has no clock that follows show time, so it takes the time from the devices' reports.
#pragma once

#include <optional>
#include <utility>

#include "control/messages.hpp"

namespace corvane::control {

class ShowTimeEstimator {
 public:
  /// A status is late by its journey, which a stalled switch can make seconds long, so the one that is furthest ahead
  /// is the best. But a device that is not locked may be on another time, so a surer one always displaces it.
  void hear(const Status& status, LocalTime arrived) {
    if (!status.time) return;
    const Trust trust = trust_in(status.health.clock);
    const bool trusted = trust >= trust_ || status.device == device_;
    // One device's reports come in order, so its time has gone back. What was known of the old time is then void.
    const bool has_gone_back = heard_ && status.device == device_ && *status.time < heard_->second;
    if (has_gone_back || (heard_ && trust > trust_ && *status.time + kLeastLag < *show_time(arrived))) bound_.reset();
    if (!heard_ || has_gone_back || trust > trust_ || (trusted && *status.time > *show_time(arrived)) ||
        arrived - heard_->first > (trust >= trust_ ? 1500ms : 3000ms)) {
      heard_ = {arrived, *status.time};
      trust_ = trust;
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

  bool heeds_answer(const Status& status) const { return status.time && trust_in(status.health.clock) >= trust_; }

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
  enum class Trust : std::uint8_t { provisional, apart_from_quorum, with_quorum, locked };

  static Trust trust_in(const timing::ClockStatus& clock) {
    using enum timing::Reason;
    if (clock.state == timing::LockState::locked) return Trust::locked;
    if (clock.is_provisional()) return Trust::provisional;
    const bool is_apart = clock.reason == no_source || clock.reason == no_majority || clock.reason == no_grandmaster;
    return is_apart ? Trust::apart_from_quorum : Trust::with_quorum;
  }

  /// The controller's oscillator is within one part in so many of show time.
  static constexpr int kDrift = 10'000;
  /// Less is an ordinary round trip, and more is taken for a step of show time.
  static constexpr Duration kLeastLag = 20ms;
  static constexpr Duration kLongestLag = 5s;

  std::optional<std::pair<LocalTime, ShowTime>> bound_;  ///< show time was no later than this then
  std::optional<std::pair<LocalTime, ShowTime>> heard_;
  Life device_ = 0;
  Trust trust_ = Trust::provisional;  ///< in that device
};

}  // namespace corvane::control
