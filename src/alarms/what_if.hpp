// "May I unplug this?": what some faults would do to the routes and the clocks, given what is broken now.
#pragma once

#include "alarms/monitor.hpp"

namespace corvane::alarms {

enum class RouteOutcome : std::uint8_t {
  silent,
  gaps,         ///< every way that is left loses packets
  on_backup,    ///< it plays on from its other source
  unprotected,  ///< one network is left
  uncertain,    ///< it may go silent, and the controller cannot see enough to tell
};

enum class ClockOutcome : std::uint8_t { unlocked, holdover, uncertain };

struct RouteForecast {
  RouteOutcome outcome = RouteOutcome::silent;
  NodeId receiver = 0;
  control::ListedRoute listed;
  std::string why;
};

struct ClockForecast {
  ClockOutcome outcome = ClockOutcome::unlocked;
  NodeId node = 0;
  std::string why;
};

/// Only what would be worse than it is now. A route can be both on its backup and unprotected.
struct Forecast {
  std::vector<NodeId> nodes;  ///< that the faults fall on
  std::vector<LinkId> links;  ///< likewise
  std::vector<RouteForecast> routes;
  std::vector<ClockForecast> clocks;
  std::vector<std::string> notes;
  std::size_t stopped_hosts = 0;
  bool may_end_etcds_quorum = false;  ///< which has lost a member already
};

/// `words` are those of `corvane fault`, for one fault or several. `survey` is the last that `monitor` observed.
Result<Forecast> what_if(std::span<const std::string> words, const show::Show& show, const Monitor& monitor,
                         const Survey& survey);

/// The show does not say which machines run etcd, so any host may. `answering` of its `members` are up.
void allow_for_etcd(Forecast& forecast, std::size_t members, std::size_t answering);

/// The worst that the faults would add.
Verdict verdict_on(const Forecast& forecast);

/// One line: "3 routes would go silent. 2 clocks would unlock."
std::string summary_of(const Forecast& forecast);

constexpr std::string_view name(RouteOutcome outcome) {
  constexpr std::string_view kNames[] = {"silent", "gaps", "on_backup", "unprotected", "uncertain"};
  return kNames[static_cast<int>(outcome)];
}

constexpr std::string_view name(ClockOutcome outcome) {
  constexpr std::string_view kNames[] = {"unlocked", "holdover", "uncertain_clocks"};
  return kNames[static_cast<int>(outcome)];
}

}  // namespace corvane::alarms
