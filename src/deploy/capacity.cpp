#include "deploy/capacity.hpp"

#include <cmath>
#include <set>

#include "deploy/tree.hpp"
#include "show/backups.hpp"
#include "show/traffic.hpp"

namespace corvane::deploy {
namespace {

using show::MachineId;

constexpr double kCoresOfAnIdleNode = 0.0045;

// In seconds of a core. A node's are for a packet on both legs, with its copies in the machine's switches.
constexpr double kToReceive = 2.5e-6;
constexpr double kToSend = 3 * kToReceive;
constexpr double kForAFrameOnATrunk = 0.4e-6;
constexpr double kForAByteOnATrunk = 1.2e-9;

/// What Ethernet, IP, UDP and the trunk add to each datagram. A frame on a trunk has no preamble, check or gap.
constexpr double kBytesAroundADatagram = 38;
constexpr double kBytesOfADatagramsHeaders = 76;
constexpr double kBytesSavedOnAFrame = 22;

/// Of one machine's switch of one colour.
struct TrunkLoad {
  double bits_out = 0;
  double bits_in = 0;
  double cores = 0;
};

/// The hops from one machine to another, as (from, to).
void add_path(const show::Machines& machines, MachineId from, MachineId to, Leg leg,
              std::set<std::pair<MachineId, MachineId>>& hops) {
  const auto way_up = [&](MachineId start) {
    std::vector<MachineId> way{start};
    while (const std::optional<MachineId> parent = parent_of(machines, way.back(), leg)) way.push_back(*parent);
    return way;
  };
  std::vector<MachineId> up = way_up(from);
  std::vector<MachineId> down = way_up(to);
  while (up.size() > 1 && down.size() > 1 && up[up.size() - 2] == down[down.size() - 2]) {
    up.pop_back();
    down.pop_back();
  }
  for (std::size_t step = 1; step < up.size(); ++step) hops.emplace(up[step - 1], up[step]);
  for (std::size_t step = 1; step < down.size(); ++step) hops.emplace(down[step], down[step - 1]);
}

std::vector<PerLeg<TrunkLoad>> trunk_loads(const show::Show& show, const show::Machines& machines,
                                           const Placement& placement) {
  std::vector<MachineId> homes(show.nodes.size());
  for (MachineId machine = 0; machine < placement.size(); ++machine) {
    for (const NodeId node : placement[machine]) homes[node] = machine;
  }
  std::map<StreamId, std::set<MachineId>> wanted;
  for (const show::Route& route : routes_and_backups(show)) {
    if (!media::is_foreign(route.media.stream.id)) wanted[route.media.stream.id].insert(homes[route.receiver]);
  }
  const auto mtu = static_cast<double>(machines.mtu);
  std::vector<PerLeg<TrunkLoad>> loads(placement.size());
  for (const auto& [id, receivers] : wanted) {
    const show::Load load = show::load_of(show.streams[id].media);
    const double bytes = load.bits_per_second / 8 - kBytesSavedOnAFrame * load.packets_per_second;
    const double bits = 8 * bytes * (mtu + kBytesAroundADatagram) / (mtu - kBytesOfADatagramsHeaders);
    const double cores = kForAFrameOnATrunk * load.packets_per_second + kForAByteOnATrunk * bytes;
    for (const Leg leg : kLegs) {
      std::set<std::pair<MachineId, MachineId>> hops;
      for (const MachineId to : receivers) add_path(machines, homes[show.streams[id].sender], to, leg, hops);
      for (const auto& [from, to] : hops) {
        loads[from][leg].bits_out += bits;
        loads[to][leg].bits_in += bits;
        for (const MachineId end : {from, to}) loads[end][leg].cores += cores;
      }
    }
  }
  return loads;
}

Result<> check_machine(const show::Machine& machine, double nodes_cores, const PerLeg<TrunkLoad>& trunks) {
  constexpr std::string_view kElse = "with `holds`, put receivers on the machines of their senders";
  const double bits = std::max(trunks.red.bits_out + trunks.blue.bits_out, trunks.red.bits_in + trunks.blue.bits_in);
  if (bits > show::kMostLinkShare * static_cast<double>(machine.bits_per_second)) {
    return fail(
        "the trunks of {} would carry {:.0f} Mb/s one way, and it has {}; it needs `bandwidth = \"{:.0f}M\"`, or {}",
        machine.name, bits / 1e6, machine.bits_per_second / 1'000'000, std::ceil(bits / show::kMostLinkShare / 1e6),
        kElse);
  }
  for (const Leg leg : kLegs) {
    if (trunks[leg].cores <= 1) continue;
    return fail("the {} trunks of {} would take {:.1f} cores, and a switch has one; {}", name(leg), machine.name,
                trunks[leg].cores, kElse);
  }
  const double cores = nodes_cores + trunks.red.cores + trunks.blue.cores;
  if (cores <= machine.cores) return {};
  return fail("{} needs {:.1f} cores or more, and has {}; give it those, or move nodes to other machines with `holds`",
              machine.name, std::ceil(10 * cores) / 10, machine.cores);
}

}  // namespace

std::vector<double> cores_of_nodes(const show::Show& show) {
  std::vector<double> cores(show.nodes.size(), kCoresOfAnIdleNode);
  for (const show::Stream& stream : show.streams) {
    if (!stream.removed) cores[stream.sender] += kToSend * show::load_of(stream.media).packets_per_second;
  }
  for (const show::Route& route : routes_and_backups(show)) {
    cores[route.receiver] += kToReceive * show::load_of(route.media.stream).packets_per_second;
  }
  return cores;
}

Result<> check_capacity(const show::Show& show, const show::Machines& machines, const Placement& placement) {
  const std::vector<double> of_nodes = cores_of_nodes(show);
  std::vector<double> of_machines(placement.size());
  double needed = 0;
  double there = 0;
  for (std::size_t machine = 0; machine < placement.size(); ++machine) {
    for (const NodeId node : placement[machine]) of_machines[machine] += of_nodes[node];
    needed += of_machines[machine];
    there += machines.list[machine].cores;
  }
  if (needed > there) {
    return fail("the nodes of {} need {:.0f} cores or more, and these machines have {}; list more, or bigger ones",
                show.name, std::ceil(needed), there);
  }
  const std::vector<PerLeg<TrunkLoad>> trunks = trunk_loads(show, machines, placement);
  for (std::size_t machine = 0; machine < placement.size(); ++machine) {
    if (Result<> fits = check_machine(machines.list[machine], of_machines[machine], trunks[machine]); !fits)
      return fits;
  }
  return {};
}

}  // namespace corvane::deploy
