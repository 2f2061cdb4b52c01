#include "installed/switch_groups.hpp"

#include <algorithm>

#include "rig/demand.hpp"
#include "rig/settings.hpp"
#include "show/tree.hpp"

namespace corvane::installed {
namespace {

/// In and out, of all the switches of one process. See journal/installed-rehearsal.md.
constexpr double kMostFramesPerSecond = 1'500'000;

bool is_switch(const show::Node& node) { return node.role == show::Role::network_switch; }

struct Part {
  SwitchGroup switches;
  double frames = 0;
};

class Divider {
 public:
  Divider(const show::Show& show, const std::set<NodeId>& alone)
      : show_(show), alone_(alone), frames_(frames_per_second(show)) {}

  std::vector<SwitchGroup> divide() {
    for (const NodeId node : all_switches(show_)) {
      if (!show::uplink_of(show_, node, show_.nodes[node].network)) groups_.push_back(grow(node).switches);
    }
    std::ranges::sort(groups_);
    return groups_;
  }

 private:
  /// Returns the part that has `top` as its root. It takes in the lightest parts below, and the rest become groups.
  Part grow(NodeId top) {
    std::vector<Part> below;
    for (const LinkId link : show_.nodes[top].ports) {
      const NodeId lower = show_.links[link].lower.node;
      if (lower != top && is_switch(show_.nodes[lower])) below.push_back(grow(lower));
    }
    std::ranges::stable_sort(below, {}, &Part::frames);
    Part own{{top}, frames_[top]};
    for (const Part& part : below) {
      if (alone_.contains(top) || alone_.contains(part.switches.front()) ||
          own.frames + part.frames > kMostFramesPerSecond) {
        groups_.push_back(part.switches);
        continue;
      }
      own.frames += part.frames;
      own.switches.insert(own.switches.end(), part.switches.begin(), part.switches.end());
    }
    return own;
  }

  const show::Show& show_;
  const std::set<NodeId>& alone_;
  std::vector<double> frames_;
  std::vector<SwitchGroup> groups_;
};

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

std::vector<SwitchGroup> group_switches(const show::Show& show, const std::set<NodeId>& alone) {
  return Divider(show, alone).divide();
}

}  // namespace corvane::installed
