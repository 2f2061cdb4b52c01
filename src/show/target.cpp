#include "show/target.hpp"

#include <algorithm>

#include "base/random.hpp"
#include "show/names.hpp"
#include "show/tree.hpp"

namespace corvane::show {
namespace {

bool plays(const Show& show, NodeId id, Part part, const Situation& now) {
  const Node& node = show.nodes[id];
  const bool is_switch = node.role == Role::network_switch;
  const bool has_uplink = is_switch && uplink_of(show, id, node.network);
  const auto is = [&](DeviceKind kind) { return node.role == Role::device && node.kind == kind; };
  switch (part) {
    case Part::any:
      return true;
    case Part::grandmaster:
      return id == now.grandmaster;
    case Part::backup:
      return node.is_grandmaster() && id != now.grandmaster;
    case Part::candidate:
      return node.is_grandmaster();
    case Part::controller:
      return node.role == Role::controller;
    case Part::device:
      return node.role == Role::device;
    case Part::sender:
      return std::ranges::find(show.streams, id, &Stream::sender) != show.streams.end();
    case Part::receiver:
      return std::ranges::find(show.routes, id, &Route::receiver) != show.routes.end();
    case Part::stage_box:
      return is(DeviceKind::stage_box);
    case Part::console:
      return is(DeviceKind::console);
    case Part::camera:
      return is(DeviceKind::camera);
    case Part::amplifier:
      return is(DeviceKind::amplifier);
    case Part::led_processor:
      return is(DeviceKind::led_processor);
    case Part::network_switch:
      return is_switch;
    case Part::root_switch:
      return is_switch && !has_uplink;
    case Part::inner_switch:
      return has_uplink && has_switch_below(show, id);
    case Part::leaf_switch:
      return is_switch && !has_switch_below(show, id);
    case Part::uplink:
      return has_uplink;
  }
  return false;
}

std::vector<LinkId> own_links(const Show& show, NodeId node, const Target& target) {
  std::vector<LinkId> links;
  for (const Leg leg : kLegs) {
    const auto link = uplink_of(show, node, leg);
    if (!link || target.network.value_or(leg) != leg) continue;
    if (target.links.empty() || matches_any(target.links, show.links[*link].name)) links.push_back(*link);
  }
  return links;
}

bool passes(const Show& show, NodeId id, const Target& target, const Situation& now) {
  const Node& node = show.nodes[id];
  if (node.role == Role::network_switch && target.network.value_or(node.network) != node.network) return false;
  if (!target.nodes.empty() && !matches_any(target.nodes, node.name)) return false;
  if (target.nodes.empty() && target.links.empty() && now.not_installed.contains(id)) return false;
  if (!target.zones.empty() && !matches_any(target.zones, node.zone)) return false;
  if (!target.links.empty() && own_links(show, id, target).empty()) return false;
  return !matches_any(target.except, node.name) && plays(show, id, target.part, now);
}

void keep_picked(std::vector<NodeId>& nodes, const Pick& pick, std::uint64_t seed) {
  const auto size = static_cast<std::int64_t>(nodes.size());
  if (pick.count >= size) return;
  if (pick.first) {
    std::rotate(nodes.begin(), nodes.begin() + (*pick.first % size + size) % size, nodes.end());
  } else {
    Random random = Random(seed).fork(pick.draw);
    for (std::size_t i = 0; i < pick.count; ++i) std::swap(nodes[i], nodes[i + random.below(nodes.size() - i)]);
  }
  nodes.resize(pick.count);
  std::ranges::sort(nodes);
}

template <class Wanted>
std::vector<NodeId> choose(const Show& show, const Target& target, const Situation& now, Wanted wanted) {
  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    if (passes(show, node, target, now) && wanted(node)) nodes.push_back(node);
  }
  if (target.pick) keep_picked(nodes, *target.pick, now.seed);
  return nodes;
}

}  // namespace

std::vector<NodeId> resolve_nodes(const Show& show, const Target& target, const Situation& now) {
  return choose(show, target, now, [](NodeId) { return true; });
}

std::vector<LinkId> resolve_links(const Show& show, const Target& target, const Situation& now) {
  std::vector<LinkId> links;
  for (const NodeId node : choose(show, target, now, [&](NodeId id) { return !own_links(show, id, target).empty(); })) {
    std::ranges::copy(own_links(show, node, target), std::back_inserter(links));
  }
  return links;
}

}  // namespace corvane::show
