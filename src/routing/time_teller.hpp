// The controller has no clock that follows show time, so it takes the time from the devices' reports.
#pragma once

#include <optional>
#include <utility>

#include "routing/messages.hpp"

namespace corvane::routing {

class TimeTeller {
 public:
  /// A status is late by its journey, which a stalled switch can make seconds long, so the one that is furthest ahead
  /// is the best. But a device that is not locked may be on another time, so a locked one always displaces it.
  void hear(const Status& status, LocalTime arrived) {
    if (!status.time) return;
    const bool locked = status.health.clock.state == timing::LockState::locked;
    const bool trusted = locked || !is_locked_ || status.device == device_;
    if (!heard_ || (locked && !is_locked_) || (trusted && *status.time > *show_time(arrived)) ||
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

 private:
  std::optional<std::pair<LocalTime, ShowTime>> heard_;
  Life device_ = 0;
  bool is_locked_ = false;  ///< whether that device was
};

}  // namespace corvane::routing
