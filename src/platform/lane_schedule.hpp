// When a device's first lane will next do its work, so that the standby can sleep on while it is on time.
#pragma once

#include <algorithm>

#include "base/shared.hpp"
#include "base/time.hpp"

namespace corvane::platform {

/// Work that has waited for this long is the standby's to do.
inline constexpr Duration kOverdue = 200us;

/// The longest that a first lane leaves packets unread. A packet, the skew window and the switches take 4 ms of the
/// latency. A rest may take a third of what is left, and the remainder is for stalls.
constexpr Duration longest_rest(Duration latency) {
  return std::min<Duration>(std::max<Duration>((latency - 4ms) / 3, latency / 16), 8ms);
}

/// Each time is true by itself, so the first lane may stall between writing any two. Until the first note_sleep(), the
/// first lane is overdue.
class LaneSchedule {
 public:
  /// For the first lane, when all its work until `now` is done. If it `is_resting`, packets can wait until
  /// `until`, and for as long again.
  void note_sleep(LocalTime now, LocalTime until, bool is_resting) {
    rests_until_.set(is_resting ? until : LocalTime{});
    wakes_at_.set(until);
    next_look_.set(is_resting ? until + (until - now) + kOverdue : LocalTime{});
  }

  /// For the standby. `has_unread` is whether a packet has arrived that the first lane has yet to finish with.
  bool is_overdue(LocalTime now, bool has_unread) const {
    return wakes_at_.get() + kOverdue < now || (has_unread && rests_until_.get() + kOverdue < now);
  }

  /// The standby need not look sooner. It looks after every second rest, so no packet waits for longer than two.
  LocalTime next_look() const { return next_look_.get(); }

 private:
  Shared<LocalTime> wakes_at_;
  Shared<LocalTime> rests_until_;
  Shared<LocalTime> next_look_;
};

}  // namespace corvane::platform
