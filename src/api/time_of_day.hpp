// Times of day as the crew's watches show them: UTC, and the show's time zone. Show time is usually TAI.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/time.hpp"
#include "control/controller_api.hpp"

namespace corvane::api {

struct TimeZone {
  std::chrono::minutes ahead_of_utc{};
  std::chrono::seconds utc_offset = timing::ClockStatus{}.utc_offset();

  /// With the UTC offset that the best of the devices' clocks has from its leader.
  static TimeZone of(int time_zone_minutes, const std::vector<control::ListedDevice>& devices);

  /// What to add to show time.
  Duration offset() const;

  /// As in RFC 3339, to the millisecond: 2027-07-11T21:30:00.000+02:00.
  std::string format(ShowTime time) const;

  /// Reads 21:30, 21:30:00.5, or either after a date and a T or a space, and before a Z or a +02:00. With no date it is
  /// the one nearest to `now`, so that a time just missed is in the past rather than tomorrow.
  std::optional<ShowTime> parse(const std::string& text, ShowTime now) const;
};

}  // namespace corvane::api
