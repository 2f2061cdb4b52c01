#include "sim/homes.hpp"

#include <algorithm>
#include <map>
#include <optional>

#include "show/traffic.hpp"
#include "show/tree.hpp"

namespace corvane::worlds::sim {
namespace {

/// A host with more packets than this each second is worth a place of its own.
constexpr double kBusyHost = 30'000;

/// To visit a node in each millisecond costs as much as so many packets a second.
constexpr double kVisit = 1500;

/// Nodes that go to one thread together.
struct Party {
  std::vector<NodeId> nodes;
  double packets = 0;
};

std::vector<double> packets_of(const show::Show& show) {
  std::vector<double> packets(show.nodes.size(), kVisit);
  const std::vector<show::LinkLoad> loads = show::link_loads(show, show.routes);
  for (LinkId link = 0; link < loads.size(); ++link) {
    const double both_ways = loads[link].down.packets_per_second + loads[link].up.packets_per_second;
    packets[show.links[link].upper.node] += both_ways;
    packets[show.links[link].lower.node] += both_ways;
  }
  return packets;
}

/// Quiet hosts stay with their neighbours and their switches, in parties small enough to be dealt evenly.
std::vector<Party> parties_of_hosts(const show::Show& show, const std::vector<double>& packets, unsigned threads) {
  std::vector<Party> parties;
  std::map<NodeId, Party> quiet;  // by their red switch
  double all = 0;
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    if (show.nodes[node].role == show::Role::network_switch) continue;
    const NodeId red_switch = show.links[show.nodes[node].ports[port_of(Leg::red)]].upper.node;
    Party& party = packets[node] > kBusyHost ? parties.emplace_back() : quiet[red_switch];
    party.nodes.push_back(node);
    party.packets += packets[node];
    all += packets[node];
  }
  for (auto& [red_switch, party] : quiet) {
    const NodeId first = party.nodes[0];
    while (party.nodes.size() > 1 && party.packets > all / threads / 2) {
      parties.push_back({{party.nodes.back()}, packets[party.nodes.back()]});
      party.nodes.pop_back();
      party.packets -= parties.back().packets;
    }
    for (const LinkId link : show.nodes[first].ports) {
      const NodeId above = show.links[link].upper.node;
      if (packets[above] < party.packets) party.nodes.push_back(above);
    }
    parties.push_back(party);
  }
  return parties;
}

/// The heaviest first, each to the thread that has least so far.
void deal(std::vector<Party> parties, unsigned threads, std::vector<unsigned>& homes) {
  std::ranges::stable_sort(parties, std::greater{}, &Party::packets);
  std::vector<double> shares(threads);
  for (const Party& party : parties) {
    const auto lightest = std::ranges::min_element(shares);
    *lightest += party.packets;
    for (const NodeId node : party.nodes) homes[node] = static_cast<unsigned>(lightest - shares.begin());
  }
}

}  // namespace

std::vector<unsigned> homes_of(const show::Show& show, unsigned threads) {
  std::vector<unsigned> homes(show.nodes.size());
  const std::vector<double> packets = packets_of(show);
  for (const std::vector<NodeId>& tier : tiers_of(show)) {
    std::vector<Party> switches;
    for (const NodeId node : tier) switches.push_back({{node}, packets[node]});
    deal(switches, threads, homes);
  }

  deal(parties_of_hosts(show, packets, threads), threads, homes);

  // Controllers may share a store, and which of them reaches it first must not be left to a race.
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    if (show.nodes[node].role == show::Role::controller) homes[node] = 0;
  }
  return homes;
}

}  // namespace corvane::worlds::sim
