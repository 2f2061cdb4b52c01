#include "rig/timetable.hpp"

#include <algorithm>
#include <set>

#include "rig/rig_clock.hpp"
#include "show/tree.hpp"

namespace corvane::rig {
namespace {

constexpr Duration kPacketTime = 1ms;

/// Clocks differ by nanoseconds, and their processes should still share one timer interrupt.
constexpr Duration kGrain = 20us;

/// A sender that woke a nanosecond before its packet was whole would keep it for a period.
constexpr Duration kWhole = 2us;

/// A pulse of PTP reaches every device within a millisecond, and costs each several ordinary turns.
constexpr std::size_t kNodesInATimingSlot = 40;
constexpr std::size_t kMostTimingSlots = 16;

/// Frames come to a switch a few microseconds apart.
constexpr Duration kSwitchRest = 50us;

/// The steps of a packet's way at which `node` has it: 0 at its sender, `tiers` at the root, twice that at the end.
std::vector<int> steps_of(const show::Show& show, NodeId node, int tiers) {
  if (show.nodes[node].role == show::Role::network_switch) {
    const auto depth = static_cast<int>(depth_of(show, node));
    return {tiers - depth, tiers + depth};
  }
  if (show.nodes[node].outputs == 0) return {0};
  if (Settings::only_listens(show, node)) return {2 * tiers};
  return {0, 2 * tiers};
}

}  // namespace

TrueTime Timetable::next_call(TrueTime now, TrueTime beat) const {
  const Duration phase = keeps_show_time ? next_tick(beat + kWhole, kGrain) - TrueTime{} : 0ns;
  const Duration into = ((now - TrueTime{} - phase) % period + period) % period;
  const auto later = std::ranges::upper_bound(calls, into);
  return now - into + (later == calls.end() ? period + calls.front() : *later);
}

std::vector<Timetable> timetables_of(const show::Show& show, const Settings& settings) {
  const auto tiers = static_cast<int>(tiers_of(show).size());
  std::vector<Timetable> timetables;
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    if (settings.schedule == Schedule::chain) {
      const bool is_switch = show.nodes[node].role == show::Role::network_switch;
      timetables.push_back({.period = settings.host_tick.value_or(kPacketTime),
                            .keeps_show_time = true,
                            .rest = is_switch ? kSwitchRest : settings.host_rest});
      continue;
    }
    if (settings.schedule != Schedule::relay) {
      timetables.push_back({.period = settings.tick_of(show, node)});
      continue;
    }
    const bool listens = settings.listener_tick && Settings::only_listens(show, node);
    const Duration period =
        settings.host_tick.value_or(listens ? *settings.listener_tick : settings.sender_tick.value_or(kPacketTime));
    std::set<Duration> calls;
    for (const int step : steps_of(show, node, tiers)) calls.insert(step * settings.switch_tick_of(show) % period);
    timetables.push_back({period, {calls.begin(), calls.end()}, true});
  }
  return timetables;
}

std::optional<Timetable> timing_slots_of(const show::Show& show, const Settings& settings, NodeId node) {
  const auto slots = static_cast<int>(std::min(show.nodes.size() / kNodesInATimingSlot, kMostTimingSlots));
  const bool hurried = settings.schedule == Schedule::relay || settings.schedule == Schedule::chain;
  if (!hurried || slots < 2 || show.nodes[node].role != show::Role::device) return std::nullopt;
  return Timetable{slots * kPacketTime, {static_cast<int>(node) % slots * kPacketTime}};
}

}  // namespace corvane::rig
