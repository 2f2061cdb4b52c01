// The time of one turn, read through the mapping that control has published.
#pragma once

#include <limits>

#include "base/timeline.hpp"
#include "media/renumbering.hpp"

namespace corvane::media {

/// No sample clock reads more.
inline constexpr ShowTime kLastCount = ShowTime{} + 24h * 365 * 97;

/// How far a device's sample clock can be trusted.
struct ClockQuality {
  bool is_known = true;      ///< to be on show time
  bool is_only_one = false;  ///< the election leaves room for only one such time

  std::uint32_t time_name = 0;  ///< see Renumbering

  /// That time has no quorum now, but had one later than any time that the clock has left.
  bool is_latest_unbacked = false;

  Duration error{};  ///< how far the estimate that the clock follows may be from its leader's time

  /// The device is unlocked from then on. It is in the future while control keeps renewing a lock or holdover.
  LocalTime unlocked_from = LocalTime::never();
  LocalTime off_course_until{std::numeric_limits<std::int64_t>::min()};
};

/// Every time and stamp in the media engine is in the `count` of the sample clock. Show time is later by the
/// renumbering.
struct ClockMapping {
  Timeline count;
  RenumberingTracker renumbering;
  ClockQuality quality;
};

class MediaClock {
 public:
  void set(const ClockMapping& mapping) {
    mapping_ = mapping;
    is_set_ = true;
  }

  void move_to(LocalTime now) {
    local_now_ = now;
    if (is_set_) now_ = mapping_.count.show_time(now);
  }

  /// See platform::MediaTask.
  void read_until(LocalTime time) { read_until_ = time; }

  /// Every packet that had arrived by then has been taken. Losses are judged by this, and not by now().
  ShowTime heard_until() const { return show_time_of(read_until_); }
  LocalTime local_heard_until() const { return std::min(read_until_, local_now_); }

  /// Until then there is no show time, and nothing is sent or played.
  bool is_set() const { return is_set_; }

  LocalTime local_now() const { return local_now_; }
  ShowTime now() const { return now_; }
  const Timeline& count() const { return mapping_.count; }
  const ClockQuality& quality() const { return mapping_.quality; }
  Renumbering renumbering() const { return mapping_.renumbering.at(local_now_); }
  bool has_the_only_time() const { return quality().is_known && quality().is_only_one; }
  bool is_unlocked() const { return local_now_ >= quality().unlocked_from; }
  bool is_off_course() const { return local_now_ < quality().off_course_until; }

  /// A stamp's noise can put an arrival after the turn that it caused.
  ShowTime show_time_of(LocalTime arrived) const {
    return arrived < local_now_ ? mapping_.count.show_time(arrived) : now_;
  }

 private:
  ClockMapping mapping_;
  bool is_set_ = false;
  LocalTime local_now_;
  LocalTime read_until_ = LocalTime::never();
  ShowTime now_;
};

}  // namespace corvane::media
