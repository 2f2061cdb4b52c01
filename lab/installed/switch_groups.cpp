#include "installed/switch_groups.hpp"

#include <algorithm>
#include <utility>

#include "rig/demand.hpp"
#include "rig/settings.hpp"
#include "show/tree.hpp"

namespace corvane::installed {
namespace {

/// Of the frames that enter and leave one process. See journal/switch-work.md.
constexpr double kMostFramesPerSecond = 1'500'000;

/// A frame between two switches of one process is not copied, and costs so much of one that enters or leaves it.
constexpr double kCostWithinAProcess = 0.5;

bool is_switch(const show::Node& node) { return node.role == show::Role::network_switch; }

struct Trunk {
  NodeId upper;
  NodeId lower;
  double frames;  ///< a second, both ways
};

/// The busiest first.
std::vector<Trunk> trunks_of(const show::Show& show) {
  const std::vector<show::LinkLoad> loads = show::link_loads(show, show.routes);
  std::vector<Trunk> trunks;
  for (const NodeId node : all_switches(show)) {
    const std::optional<LinkId> link = show::uplink_of(show, node, show.nodes[node].network);
    if (!link) continue;
    const double frames = loads[*link].down.packets_per_second + loads[*link].up.packets_per_second;
    trunks.push_back({show.links[*link].upper.node, node, frames});
  }
  std::ranges::stable_sort(trunks, std::greater{}, &Trunk::frames);
  return trunks;
}

/// A process costs its wake-ups, so small parts of one network share, though no trunk joins them. Both lists are by
/// each group's top switch.
void pool_small_groups(const show::Show& show, const std::set<NodeId>& alone, std::vector<SwitchGroup>& groups,
                       std::vector<double>& loads) {
  std::vector<NodeId> pools;
  for (const NodeId top : all_switches(show)) {
    if (groups[top].empty() || alone.contains(top)) continue;
    const auto pool = std::ranges::find_if(pools, [&](NodeId it) {
      return show.nodes[it].network == show.nodes[top].network && loads[it] + loads[top] <= kMostFramesPerSecond / 2;
    });
    if (pool == pools.end()) {
      pools.push_back(top);
      continue;
    }
    loads[*pool] += loads[top];
    std::ranges::copy(std::exchange(groups[top], {}), std::back_inserter(groups[*pool]));
  }
}

}  // namespace

std::vector<double> frames_per_second(const show::Show& show) {
  std::vector<double> frames;
  for (const rig::Demand& demand : rig::demands_of(show)) frames.push_back(demand.packets_per_second);
  return frames;
}

std::set<NodeId> all_switches(const show::Show& show) {
  std::set<NodeId> switches;
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    if (is_switch(show.nodes[node])) switches.insert(node);
  }
  return switches;
}

// With a process each, Stenholt's switches take twice the cores, and have none left to catch up after a stall.
std::set<NodeId> switches_to_stop_by_hand(const show::Show& show) {
  std::set<NodeId> switches = all_switches(show);
  if (show.nodes.size() <= kFewNodes || rig::Settings::is_relaxed(show)) return switches;
  std::erase_if(switches, [&](NodeId node) { return show::uplink_of(show, node, show.nodes[node].network); });
  return switches;
}

std::set<NodeId> switches_stopped_by(const show::Show& show, const show::Event& event, const show::Situation& now) {
  const auto* action = std::get_if<show::NodeEvent>(&event.action);
  if (!action ||
      !(std::holds_alternative<show::PowerOff>(action->fault) || std::holds_alternative<show::PowerOn>(action->fault) ||
        std::holds_alternative<show::Freeze>(action->fault)))
    return {};
  std::set<NodeId> stopped;
  for (const NodeId node : show::resolve_nodes(show, action->target, now)) {
    if (is_switch(show.nodes[node])) stopped.insert(node);
  }
  return stopped;
}

std::set<NodeId> switches_stopped_by(const show::Show& show, const show::Scenario& scenario, std::uint64_t seed) {
  // What an event picks then depends on what has been installed by its time.
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    if (scenario.inventory.first_file_with(node, show) != 0) return all_switches(show);
  }
  std::set<NodeId> stopped;
  for (const show::Event& event : scenario.events) stopped.merge(switches_stopped_by(show, event, {seed}));
  return stopped;
}

// To cross between processes costs a frame two copies and a wait, so the trunks that are cut are the idlest.
std::vector<SwitchGroup> group_switches(const show::Show& show, const std::set<NodeId>& alone) {
  std::vector<double> loads = frames_per_second(show);  // of each group, under its top switch
  std::vector<SwitchGroup> groups(show.nodes.size());
  std::vector<NodeId> top_of(show.nodes.size());
  for (const NodeId node : all_switches(show)) groups[top_of[node] = node] = {node};
  for (const Trunk& trunk : trunks_of(show)) {
    const NodeId top = top_of[trunk.upper];
    const double load = loads[top] + loads[trunk.lower] - (2 - kCostWithinAProcess) * trunk.frames;
    if (alone.contains(trunk.upper) || alone.contains(trunk.lower) || load > kMostFramesPerSecond) continue;
    loads[top] = load;
    for (const NodeId node : std::exchange(groups[trunk.lower], {})) {
      groups[top].push_back(node);
      top_of[node] = top;
    }
  }
  pool_small_groups(show, alone, groups, loads);
  std::erase(groups, SwitchGroup{});
  std::ranges::sort(groups);
  return groups;
}

}  // namespace corvane::installed
