#include "api/time_of_day.hpp"

#include <fmt/format.h>

#include <regex>

#include "api/json.hpp"

namespace corvane::api {

TimeZone TimeZone::of(int time_zone_minutes, const std::vector<control::ListedDevice>& devices) {
  const auto clock_of = [](const control::ListedDevice& it) {
    return it.health ? it.health->clock : timing::ClockStatus{};
  };
  const auto best = std::ranges::max_element(devices, {}, [&](const control::ListedDevice& it) {
    const timing::ClockStatus clock = clock_of(it);
    return std::tuple(clock.reason != timing::Reason::no_show_time, it.reachable.red || it.reachable.blue, clock.state);
  });
  return {1min * time_zone_minutes, (best == devices.end() ? timing::ClockStatus{} : clock_of(*best)).utc_offset()};
}

Duration TimeZone::offset() const { return ahead_of_utc - utc_offset; }

std::string TimeZone::format(ShowTime time) const {
  const auto minutes = std::abs(ahead_of_utc.count());
  return fmt::format("{:.23}{}{:02}:{:02}", format_time(time + offset()), ahead_of_utc < 0min ? '-' : '+', minutes / 60,
                     minutes % 60);
}

std::optional<ShowTime> TimeZone::parse(const std::string& text, ShowTime now) const {
  constexpr std::size_t kLongest = 40;
  const std::regex form(R"((?:(\d{4}-\d\d-\d\d)[T ])?(\d?\d:\d\d)(:[0-5]\d(?:\.\d+)?)?(Z|([+-])([01]\d):([0-5]\d))?)");
  enum Part : std::uint8_t { date = 1, minute, second, zone, sign, zone_hours, zone_minutes };
  std::smatch parts;
  if (text.size() > kLongest || !std::regex_match(text, parts, form)) return std::nullopt;

  const std::string day = parts[date].matched ? parts.str(date) : "1970-01-01";
  const std::optional<ShowTime> written =
      parse_time(fmt::format("{}T{}{}Z", day, parts.str(minute), parts[second].matched ? parts.str(second) : ":00"));
  if (!written || !format_time(*written).starts_with(day)) return std::nullopt;

  TimeZone meant = parts[zone].matched ? TimeZone{0min, utc_offset} : *this;
  if (parts[sign].matched) {
    meant.ahead_of_utc = 1h * std::stoi(parts[zone_hours]) + 1min * std::stoi(parts[zone_minutes]);
    if (parts[sign] == '-') meant.ahead_of_utc *= -1;
  }
  const ShowTime time = *written - meant.offset();
  return parts[date].matched ? time : time + std::chrono::round<std::chrono::days>(now - time);
}

}  // namespace corvane::api
