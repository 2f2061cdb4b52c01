// Divides each network's tree of switches among processes.
#pragma once

#include <set>

#include "installed/core_plan.hpp"
#include "scenario/scenario.hpp"

namespace corvane::installed {

/// A device that has this many frames a second costs more for those than for its wake-ups.
inline constexpr double kFramesOfADesk = 30'000;

/// By NodeId: the frames that enter and leave each node under the show's routes.
std::vector<double> frames_per_second(const show::Show& show);

/// The switches that `event` kills, starts or freezes. That is done to a whole process.
std::set<NodeId> switches_stopped_by(const show::Show& show, const show::Event& event, const show::Situation& now);

/// Those that a run of the scenario may stop, or that are installed while it runs.
std::set<NodeId> switches_stopped_by(const show::Show& show, const show::Scenario& scenario, std::uint64_t seed);

/// Each switch in `alone` gets a process to itself. The others share, up to a load that one core carries with ease.
std::vector<SwitchGroup> group_switches(const show::Show& show, const std::set<NodeId>& alone);

std::set<NodeId> all_switches(const show::Show& show);

/// Under `up`: all of them, but in a big plant at a short latency only each network's root.
std::set<NodeId> switches_to_stop_by_hand(const show::Show& show);

}  // namespace corvane::installed
