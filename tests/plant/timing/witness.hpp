// Reads what a rehearsal's clocks did and said, against true time.
#pragma once

#include <algorithm>

#include "evidence/clock_number.hpp"
#include "plant/rehearsal.hpp"
#include "show/tree.hpp"

namespace corvane::test {

using timing::ClockStatus;
using timing::LockState;
using timing::Reason;

/// Two pairs of switches with a grandmaster on each, three amplifiers near and two far, and one quiet stream.
inline const std::string kTwoRooms = R"(
  switch = [{ name = "near" }, { name = "far", uplink = "near", link = { length_m = 2000 } }]
  grandmaster = [
    { name = "gm-main", switch = "near", priority1 = 1 },
    { name = "gm-backup", switch = "far", priority1 = 200 },
  ]
  device = [
    { name = "near-{1..3}", kind = "amplifier", switch = "near", error_ppm = [20, -20, 3] },
    { name = "far-{1..2}", kind = "amplifier", switch = "far", error_ppm = [-20, 20] },
  ]
  stream = [{ name = "main", from = "near-1", channels = 1 }]
  route = [{ stream = "main", to = ["near-{2..3}", "far-{1..2}"] }]
)";

inline const std::vector<std::string> kAmplifiers{"near-1", "near-2", "near-3", "far-1", "far-2"};

/// The show without its sound, where only its clocks matter. That is many times faster.
inline show::Show silenced(show::Show show) {
  show.routes.clear();
  show.streams.clear();
  return show;
}

inline timing::ClockIdentity identity(const Rehearsal& run, const std::string& node) {
  return evidence::clock_number(show::find_node(run.show(), node).value());
}

/// Every status that was in force at some time from `from` to `until`.
inline std::vector<ClockStatus> statuses(const Rehearsal& run, const std::string& node, Duration from, Duration until) {
  std::vector<ClockStatus> found;
  for (const auto& status : run.facts<ClockStatus>(node)) {
    if (status.when <= TrueTime{} + from) found.clear();
    if (status.when <= TrueTime{} + until) found.push_back(status);
  }
  return found;
}

inline ClockStatus status_at(const Rehearsal& run, const std::string& node, Duration at) {
  return statuses(run, node, at, at).at(0);
}

inline bool stayed(const Rehearsal& run, const std::string& node, LockState state, Duration from, Duration until) {
  return std::ranges::all_of(statuses(run, node, from, until), [&](const auto& said) { return said.state == state; });
}

inline bool never_locked(const Rehearsal& run, const std::string& node, Duration from, Duration until) {
  return std::ranges::count(statuses(run, node, from, until), LockState::locked, &ClockStatus::state) == 0;
}

/// The grandmasters that a node followed, one after the other.
inline std::vector<timing::ClockIdentity> leaders(const Rehearsal& run, const std::string& node, Duration from,
                                                  Duration until) {
  std::vector<timing::ClockIdentity> found;
  for (const ClockStatus& status : statuses(run, node, from, until)) {
    if (status.grandmaster != 0 && (found.empty() || found.back() != status.grandmaster))
      found.push_back(status.grandmaster);
  }
  return found;
}

/// What a node's clock read, less true time.
inline Duration offset(const Rehearsal& run, const std::string& node, Duration at) {
  const auto readings = run.facts<evidence::ClockReading>(node);
  const auto after =
      std::ranges::upper_bound(readings, TrueTime{} + at, {}, [](const auto& read) { return read.when; });
  const auto& [one, other] =
      std::pair(readings.at(after - readings.begin() - 1), readings.at(after - readings.begin()));
  const double share = seconds(TrueTime{} + at - one.when) / seconds(other.when - one.when);
  return one.reading + from_seconds(share * seconds(other.reading - one.reading)) - run.show().start - at;
}

inline Duration spread(const Rehearsal& run, const std::vector<std::string>& nodes, Duration at) {
  std::vector<Duration> offsets;
  for (const std::string& node : nodes) offsets.push_back(offset(run, node, at));
  return std::ranges::max(offsets) - std::ranges::min(offsets);
}

/// How far show time has strayed by `later` from the course that it kept in the two seconds before `earlier`.
inline Duration bump(const Rehearsal& run, const std::string& node, Duration earlier, Duration later) {
  const double rate = seconds(offset(run, node, earlier) - offset(run, node, earlier - 2s)) / 2;
  return abs(offset(run, node, later) - offset(run, node, earlier) - from_seconds(rate * seconds(later - earlier)));
}

}  // namespace corvane::test
