#include "scenario/flows.hpp"

#include <set>

#include "show/backups.hpp"
#include "show/census.hpp"
#include "show/traffic.hpp"

namespace corvane::show {
namespace {

/// What says which cable a copy is for, and when it arrives.
constexpr double kBitsForACopy = 8 * 8;

constexpr Flow kChatter{40'000, 40};

}  // namespace

Flows flows_between(const Show& show, std::span<const std::size_t> groups) {
  std::vector<std::set<NodeId>> receivers(show.streams.size());
  for (const Route& route : routes_and_backups(show)) receivers[route.media.stream.id].insert(route.receiver);

  Flows flows;
  const auto add = [&](NodeId from, NodeId to, Flow more) {
    if (groups[from] == groups[to]) return;
    Flow& flow = flows[{groups[from], groups[to]}];
    flow = {flow.bits + more.bits, flow.copies + more.copies};
  };
  for (const Link& link : show.links) {
    add(link.upper.node, link.lower.node, kChatter);
    add(link.lower.node, link.upper.node, kChatter);
  }
  for (const Stream& stream : show.streams) {
    std::set<std::pair<NodeId, NodeId>> hops;
    for (const Leg leg : kLegs) {
      hops.emplace(stream.sender, show.links[*uplink_of(show, stream.sender, leg)].upper.node);
      for (const NodeId receiver : receivers[stream.media.id]) {
        for (const auto [link, direction] : path_between(show, stream.sender, receiver, leg)) {
          hops.emplace(show.links[link].from(direction).node, show.links[link].to(direction).node);
        }
      }
    }
    const Load load = load_of(stream.media);
    std::set<std::pair<NodeId, std::size_t>> sent;
    for (const auto& [from, to] : hops) {
      const double frames = sent.emplace(from, groups[to]).second ? load.bits_per_second : 0;
      add(from, to, {frames + kBitsForACopy * load.packets_per_second, load.packets_per_second});
    }
  }
  return flows;
}

std::vector<double> cores_of_nodes(const Show& show) {
  const std::vector<LinkLoad> loads = link_loads(show, show.routes);
  std::vector<double> cores;
  for (const Node& node : show.nodes) {
    double packets = 0;
    for (const LinkId link : node.ports)
      packets += loads[link].down.packets_per_second + loads[link].up.packets_per_second;
    cores.push_back(busy_cores(node.role, packets));
  }
  return cores;
}

}  // namespace corvane::show
