// What the crew accepted when it shelved an alarm. Anything beyond that brings the alarm back.
#pragma once

#include <algorithm>
#include <chrono>
#include <set>

#include "alarms/alarm.hpp"
#include "show/show.hpp"

namespace corvane::alarms {

/// The names of its nodes, its links and its receivers, which outlast their positions.
inline std::set<std::string> places_of(const show::Show& show, const Alarm& alarm) {
  std::set<std::string> places;
  // The switch beyond a cut is only a suspect, and comes and goes with the evidence.
  for (const NodeId node : alarm.nodes) {
    if (alarm.cause != Cause::cable_cut) places.insert(show.nodes[node].name);
  }
  for (const NodeId node : alarm.receivers) places.insert(show.nodes[node].name);
  for (const LinkId link : alarm.links) places.insert(show.links[link].name);
  return places;
}

struct Shelving {
  /// Show time would not do, since the lack of it is an alarm too.
  using Time = std::chrono::sys_seconds;

  /// The calendar of a controller that takes over may be behind by this much. Any more ends the shelving.
  static constexpr Duration kCalendarError = 1min;

  std::string who;
  Time from;
  Time until;
  Severity severity = Severity::warning;
  std::set<std::string> places;

  bool is_in_force(Time now) const { return from - kCalendarError <= now && now < until; }
  bool covers(const show::Show& show, const Alarm& alarm, Time now) const {
    return is_in_force(now) && alarm.severity <= severity && std::ranges::includes(places, places_of(show, alarm));
  }
};

}  // namespace corvane::alarms
