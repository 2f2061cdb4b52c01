// When a node's process takes its turns.
#pragma once

#include <vector>

#include "evidence/true_time.hpp"
#include "rig/settings.hpp"
#include "show/show.hpp"

namespace corvane::rig {

struct Timetable {
  Duration period = 1ms;
  std::vector<Duration> calls{0ns};  ///< into each period, the earliest first
  bool keeps_show_time = false;      ///< a period begins as the senders' packets become whole, and not by true time
  Duration rest{};                   ///< in a chain, the least time from the end of a turn to one that a frame asks for

  /// The first call after `now`. `beat` is any instant at which a period begins.
  TrueTime next_call(TrueTime now, TrueTime beat) const;

  double turns_per_second() const { return static_cast<double>(calls.size()) / seconds(period); }
};

/// By NodeId. In a relay, each node is called just after the tier before it on a packet's way up to the root and down
/// again, so that no packet waits for a tick and no switch wakes for nothing (journal/latency.md).
std::vector<Timetable> timetables_of(const show::Show& show, const Settings& settings);

/// For a device of a big plant, the calls at which it reads PTP. Nothing for a node that does so in every turn.
std::optional<Timetable> timing_slots_of(const show::Show& show, const Settings& settings, NodeId node);

}  // namespace corvane::rig
