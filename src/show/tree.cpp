#include "show/tree.hpp"

#include <algorithm>

#include "base/assert.hpp"

#include "show/box_names.hpp"

namespace corvane::show {
namespace {

template <class Named>
std::optional<std::uint32_t> position_of(const std::vector<Named>& list, std::string_view name) {
  const auto found = std::ranges::find_if(list, [&](const Named& each) { return each.name == name && !each.removed; });
  if (found == list.end()) return std::nullopt;
  return static_cast<std::uint32_t>(found - list.begin());
}

}  // namespace

std::optional<LinkId> uplink_of(const Show& show, NodeId node, Leg network) {
  const Node& below = show.nodes[node];
  if (below.role != Role::network_switch) return below.ports[port_of(network)];
  if (below.network != network || below.ports.empty()) return std::nullopt;
  const Link& first = show.links[below.ports.front()];
  if (first.lower.node != node || (first.removed && !below.removed)) return std::nullopt;
  return below.ports.front();
}

std::vector<LinkId> links_to_root(const Show& show, NodeId node, Leg network) {
  constexpr std::size_t kUsualDepth = 8;
  std::vector<LinkId> links;
  links.reserve(kUsualDepth);
  while (const auto link = uplink_of(show, node, network)) {
    // Removed switches can make a ring, if one of them had become the root over the other.
    if (show.links[*link].removed && std::ranges::count(links, *link) > 0) break;
    links.push_back(*link);
    node = show.links[*link].upper.node;
  }
  return links;
}

bool has_switch_below(const Show& show, NodeId node) {
  return std::ranges::any_of(show.nodes[node].ports, [&](LinkId link) {
    const NodeId lower = show.links[link].lower.node;
    return lower != node && show.nodes[lower].role == Role::network_switch;
  });
}

std::size_t depth_of(const Show& show, NodeId network_switch) {
  const std::optional<LinkId> uplink = uplink_of(show, network_switch, show.nodes[network_switch].network);
  return uplink ? 1 + depth_of(show, show.links[*uplink].upper.node) : 0;
}

std::vector<std::vector<NodeId>> tiers_of(const Show& show) {
  std::vector<std::vector<NodeId>> tiers;
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    if (show.nodes[node].role != Role::network_switch) continue;
    const std::size_t depth = depth_of(show, node);
    tiers.resize(std::max(tiers.size(), depth + 1));
    tiers[depth].push_back(node);
  }
  return tiers;
}

std::vector<Hop> path_between(const Show& show, NodeId from, NodeId to, Leg network) {
  CORVANE_ASSERT(from < show.nodes.size() && to < show.nodes.size());
  std::vector<LinkId> climb = links_to_root(show, from, network);
  std::vector<LinkId> descent = links_to_root(show, to, network);
  const bool loops_back = from == to && show.nodes[from].role != Role::network_switch;
  const std::size_t kept = loops_back ? 1 : 0;
  while (climb.size() > kept && descent.size() > kept && climb.back() == descent.back()) {
    climb.pop_back();
    descent.pop_back();
  }
  std::vector<Hop> path;
  path.reserve(climb.size() + descent.size());
  for (const LinkId link : climb) path.push_back({link, Direction::up});
  for (auto link = descent.rbegin(); link != descent.rend(); ++link) path.push_back({*link, Direction::down});
  return path;
}

std::optional<NodeId> find_node(const Show& show, std::string_view name) { return position_of(show.nodes, name); }
std::optional<NodeId> find_box(const Show& show, std::string_view name) {
  const std::optional<NodeId> named = find_node(show, name);
  const auto names_a_box = [](const Node& it) { return !it.box.empty() || !it.box_names.empty(); };
  if (named && !show.nodes[*named].removed && std::ranges::none_of(show.nodes, names_a_box)) return named;
  const auto boxes = box_names_of(show);
  for (NodeId id = 0; id < boxes.size(); ++id) {
    if (!show.nodes[id].removed && std::ranges::count(boxes[id], name) > 0) return id;
  }
  const bool is_anothers =
      named && show.nodes[*named].role != Role::controller && !show.nodes[*named].box_names.empty();
  return is_anothers ? std::nullopt : named;
}

std::optional<LinkId> find_link(const Show& show, std::string_view name) { return position_of(show.links, name); }
std::optional<StreamId> find_stream(const Show& show, std::string_view name) { return position_of(show.streams, name); }

}  // namespace corvane::show
