#include "scenario/placement.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "scenario/flows.hpp"
#include "scenario/packing.hpp"
#include "show/names.hpp"
#include "show/words.hpp"

namespace corvane::show {
namespace {

// At each end of a path, with the host's own network stack. journal/machines.md has the measurements.
constexpr double kSecondsForADatagram = 10e-6;
constexpr double kSecondsForAByte = 4e-9;
constexpr double kSecondsForACopy = 0.15e-6;

/// The rest is for catching up after a stall.
constexpr double kMostShare = 0.85;

bool must_be_apart(const Node& one, const Node& other) {
  if (one.role != other.role) return false;
  if (one.role == Role::network_switch) return one.network != other.network;
  return one.role == Role::grandmaster || one.role == Role::controller;
}

Result<> check_apart(const Show& show, const Machines& machines, const Placement& placement) {
  std::map<std::pair<MachineId, Role>, const Node*> first;
  for (NodeId id = 0; id < show.nodes.size(); ++id) {
    const Node& node = show.nodes[id];
    const Node& other = *first.try_emplace({placement[id], node.role}, &node).first->second;
    if (&other == &node || !must_be_apart(node, other)) continue;
    const auto alike = std::ranges::count(show.nodes, node.role, &Node::role);
    const bool too_few = node.role != Role::network_switch && alike > std::ssize(machines.list);
    return fail("{} and {} would both be lost with {}; {}", other.name, node.name, machines.list[placement[id]].name,
                too_few ? fmt::format("list {} machines or more", alike) : "change what the machines hold");
  }
  return {};
}

Result<> check_fit(const Show& show, const Machines& machines, const Placement& placement) {
  const std::vector<MachineLoad> loads = machine_loads(show, machines, placement);
  for (MachineId id = 0; id < loads.size(); ++id) {
    const Machine& machine = machines.list[id];
    const double cores = loads[id].cores / kMostShare;
    const double bits = std::max(loads[id].bits_in, loads[id].bits_out()) / kMostShare;
    if (cores > machine.cores) {
      return fail("{} would need {:.1f} cores, with room to catch up, and has {:g}", machine.name, cores,
                  machine.cores);
    }
    if (bits > static_cast<double>(machine.bits_per_second)) {
      return fail("{} would need a bandwidth of {:.0f} Mb/s, with room to catch up, and has {:.0f}", machine.name,
                  bits / 1e6, static_cast<double>(machine.bits_per_second) / 1e6);
    }
  }
  return {};
}

std::string what_would_fit(const Show& show, Machines machines, const Placement& placement) {
  double cores = 0;
  double bits = 0;
  for (const MachineLoad& load : machine_loads(show, machines, placement)) {
    cores = std::max(cores, load.cores / kMostShare);
    bits = std::max({bits, load.bits_in / kMostShare, load.bits_out() / kMostShare});
  }
  const std::string bigger = fmt::format("these {} machines would do with {:.0f} cores and {:.0f} Mb/s each",
                                         machines.list.size(), std::ceil(cores), std::ceil(bits / 1e8) * 100);
  Machine spare = machines.list.back();
  spare.holds.clear();
  for (int attempt = 0; attempt < 6; ++attempt) {
    machines.list.resize(machines.list.size() + std::max<std::size_t>(1, machines.list.size() / 3), spare);
    if (!check_fit(show, machines, pack(show, machines))) continue;
    return fmt::format("{}, and so would {} in all, the new ones like {}", bigger, machines.list.size(), spare.name);
  }
  return fmt::format("{}; even {} like {} would not", bigger, machines.list.size(), spare.name);
}

}  // namespace

Result<Placement> place(const Show& show, const Machines& machines) {
  if (const Result<> known = check_holds(show, machines); !known) return tl::unexpected(known.error());
  const Placement placement = pack(show, machines);
  if (const Result<> apart = check_apart(show, machines, placement); !apart) return tl::unexpected(apart.error());
  if (const Result<> fits = check_fit(show, machines, placement); !fits) {
    return fail("{} does not fit: {}; {}", show.name, fits.error().message, what_would_fit(show, machines, placement));
  }
  return placement;
}

double MachineLoad::bits_out() const { return std::accumulate(bits_to.begin(), bits_to.end(), 0.0); }

std::vector<MachineLoad> machine_loads(const Show& show, const Machines& machines, const Placement& placement) {
  std::vector<MachineLoad> loads(machines.list.size(), {.bits_to = std::vector<double>(machines.list.size())});
  const std::vector<double> cores = cores_of_nodes(show);
  for (NodeId node = 0; node < placement.size(); ++node) {
    ++loads[placement[node]].nodes;
    loads[placement[node]].cores += cores[node];
  }
  for (const auto& [ends, flow] : flows_between(show, std::vector<std::size_t>(placement.begin(), placement.end()))) {
    loads[ends.first].bits_to[ends.second] = flow.bits;
    loads[ends.second].bits_in += flow.bits;
    for (const std::size_t end : {ends.first, ends.second}) {
      loads[end].crossing_cores += crossing_cores(machines, flow.bits, flow.copies);
    }
  }
  for (MachineLoad& load : loads) load.cores += load.crossing_cores;
  return loads;
}

double crossing_cores(const Machines& machines, double bits_per_second, double copies_per_second) {
  const double for_a_byte = kSecondsForAByte + kSecondsForADatagram / static_cast<double>(machines.mtu);
  return bits_per_second / 8 * for_a_byte + copies_per_second * kSecondsForACopy;
}

}  // namespace corvane::show
