#include "deploy/trunk_loads.hpp"

#include <algorithm>
#include <set>

#include "deploy/tree.hpp"
#include "show/backups.hpp"
#include "show/latency.hpp"
#include "show/traffic.hpp"

namespace corvane::deploy {
namespace {

using show::MachineId;

// In seconds of a core, at each end. These are the least that were measured: see journal/trunks.md.
constexpr double kForAFrame = 0.4e-6;
constexpr double kForAByte = 1.2e-9;

control::MachineMap map_of(const show::Show& show, const show::Machines& machines) {
  control::MachineMap map{{}, machines.mtu, show::latencies(show).shortest};
  for (MachineId machine = 0; machine < machines.list.size(); ++machine)
    map.machines.push_back(
        {.parents = {parent_of(machines, machine, Leg::red), parent_of(machines, machine, Leg::blue)}});
  return map;
}

}  // namespace

TrunkLoads::TrunkLoads(const show::Show& show, const show::Machines& machines, const Placement& placement)
    : machines_(machines), nodes_(show.nodes.size()), tally_(map_of(show, machines)), cores_(placement.size()) {
  for (MachineId machine = 0; machine < placement.size(); ++machine) {
    for (const Leg leg : kLegs) parents_[leg].push_back(parent_of(machines, machine, leg));
    for (const NodeId node : placement[machine]) nodes_[node].home = machine;
  }
  for (const show::Stream& stream : show.streams) {
    const show::Load load = show::load_of(stream.media);
    const control::StreamWeight bare{load.packets_per_second, load.bits_per_second};
    streams_.push_back({show::weight_on_trunks(stream.media),
                        kForAFrame * load.packets_per_second + kForAByte * bare.bytes_on_a_trunk()});
    for (const Leg leg : kLegs) streams_.back().branches[leg].resize(placement.size());
  }
  std::set<std::pair<StreamId, NodeId>> wanted;
  for (const show::Route& route : routes_and_backups(show)) {
    const StreamId id = route.media.stream.id;
    if (media::is_foreign(id) || !wanted.emplace(id, route.receiver).second) continue;
    if (streams_[id].receivers++ == 0) nodes_[show.streams[id].sender].parts.push_back({id, true});
    nodes_[route.receiver].parts.push_back({id, false});
  }
  for (const Node& node : nodes_) count(node, 1);
}

void TrunkLoads::move(NodeId node, MachineId to) {
  count(nodes_[node], -1);
  nodes_[node].home = to;
  count(nodes_[node], 1);
}

void TrunkLoads::count(const Node& node, int sign) {
  for (const Part& part : node.parts) {
    Stream& stream = streams_[part.stream];
    for (const Leg leg : kLegs) {
      for (MachineId lower = node.home; parents_[leg][lower]; lower = *parents_[leg][lower]) {
        charge(stream, leg, lower, -1);
        Branch& branch = stream.branches[leg][lower];
        (part.sends ? branch.senders : branch.receivers) += sign;
        charge(stream, leg, lower, 1);
      }
    }
  }
}

// A stream crosses the trunk above a branch once, if its sender is on one side and any receiver is on the other.
void TrunkLoads::charge(const Stream& stream, Leg leg, MachineId lower, int sign) {
  const Branch& branch = stream.branches[leg][lower];
  const bool goes_up = branch.senders > 0;
  if (branch.receivers == (goes_up ? stream.receivers : 0)) return;
  const MachineId upper = *parents_[leg][lower];
  tally_.count(stream.weight, leg, lower, goes_up, sign);
  for (const MachineId end : {lower, upper}) cores_[end][leg] += sign * stream.cores;
}

std::array<double, 4> TrunkLoads::shares_of(std::size_t machine) const {
  const Load load = of(machine);
  const auto bandwidth = static_cast<double>(machines_.list[machine].bits_per_second);
  return {load.bits_out / bandwidth, load.bits_in / bandwidth, load.cores.red, load.cores.blue};
}

double TrunkLoads::peak() const {
  double peak = 0;
  for (std::size_t machine = 0; machine < cores_.size(); ++machine)
    peak = std::max(peak, std::ranges::max(shares_of(machine)));
  return peak;
}

double TrunkLoads::strain() const {
  double sum = 0;
  for (std::size_t machine = 0; machine < cores_.size(); ++machine) {
    for (const double share : shares_of(machine)) sum += strain_of(share);
  }
  return sum;
}

}  // namespace corvane::deploy
