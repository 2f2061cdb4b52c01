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
  return latency < 5ms ? latency / 16 : std::clamp<Duration>((latency - 4ms) / 3, 1ms, 8ms);
}

/// The last instant until `latest` that is a whole number of steps from `origin`, unless that is about `now`.
constexpr LocalTime on_grid(LocalTime origin, Duration step, LocalTime latest, LocalTime now) {
  const LocalTime aligned = latest - ((latest - origin) % step + step) % step;
  return aligned > now + kOverdue ? aligned : latest;
}

/// Each time is true by itself, so the first lane may stall between writing any two. Until the first note_sleep(), the
/// first lane is overdue.
class LaneSchedule {
 public:
  /// For the first lane, when all its work until `now` is done. If it `is_resting`, packets can wait until `until`, and
  /// for as long again.
  void note_sleep(LocalTime now, LocalTime until, bool is_resting) {
    rests_until_.set(is_resting ? until : LocalTime{});
    wakes_at_.set(until);
    rest_.set(is_resting ? std::chrono::round<std::chrono::milliseconds>(until - now) : 0ms);
  }

  /// For the standby. `has_unread` is whether a packet has arrived that the first lane has yet to finish with.
  bool is_overdue(LocalTime now, bool has_unread) const {
    return is_later_than(kOverdue, now) || (has_unread && rests_until_.get() + kOverdue < now);
  }

  bool is_later_than(Duration lateness, LocalTime now) const { return wakes_at_.get() + lateness < now; }

  /// For a standby that has found the first lane on time: it looks again within `interval`, or within two long rests.
  /// A look just after the first lane's turn finds a stall soonest.
  LocalTime next_look(LocalTime now, Duration interval) const {
    constexpr Duration kAfterWake = 450us;
    const Duration step = std::max<Duration>(rest_.get(), 1ms);
    if (interval < 1ms) return now + interval;
    return on_grid(wakes_at_.get() + kAfterWake, step, now + (step > 1ms ? std::max(2 * step, interval) : interval),
                   now);
  }

 private:
  Shared<LocalTime> wakes_at_;
  Shared<LocalTime> rests_until_;
  Shared<Duration> rest_;
};

}  // namespace corvane::platform
