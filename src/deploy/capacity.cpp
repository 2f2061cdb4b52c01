#include "deploy/capacity.hpp"

#include <cmath>

#include "deploy/trunk_loads.hpp"
#include "show/backups.hpp"
#include "show/traffic.hpp"

namespace corvane::deploy {
namespace {

using show::MachineId;

constexpr double kCoresOfAnIdleNode = 0.0045;

/// A controller reads every node's reports, and at ten sites has no core to spare. See journal/swamped-controller.md.
constexpr double kCoresToControlANode = 0.0004;

// In seconds of a core. They are for a packet on both legs, with its copies in the machine's switches.
constexpr double kToReceive = 2.5e-6;
constexpr double kToSend = 3 * kToReceive;

Result<> check_machine(const show::Machine& machine, double nodes_cores, const TrunkLoads::Load& trunks) {
  constexpr std::string_view kElse = "list fewer machines with more cores, so that less must cross";
  const double bits = std::max(trunks.bits_out, trunks.bits_in);
  if (bits > show::kMostLinkShare * static_cast<double>(machine.bits_per_second)) {
    return fail(
        "the trunks of {} would carry {:.0f} Mb/s one way, and it has {}; it needs `bandwidth = \"{:.0f}M\"`, or {}",
        machine.name, bits / 1e6, machine.bits_per_second / 1'000'000, std::ceil(bits / show::kMostLinkShare / 1e6),
        kElse);
  }
  for (const Leg leg : kLegs) {
    if (trunks.cores[leg] <= 1) continue;
    return fail("the {} trunks of {} would take {:.1f} cores, and a switch has one; {}", name(leg), machine.name,
                trunks.cores[leg], kElse);
  }
  const double cores = nodes_cores + trunks.cores.red + trunks.cores.blue;
  if (cores <= machine.cores) return {};
  return fail("{} needs {:.1f} cores or more, and has {}; give it those, or move nodes to other machines with `holds`",
              machine.name, std::ceil(10 * cores) / 10, machine.cores);
}

}  // namespace

std::vector<double> cores_of_nodes(const show::Show& show) {
  std::vector<double> cores(show.nodes.size(), kCoresOfAnIdleNode);
  for (NodeId node = 0; node < cores.size(); ++node) {
    if (show.nodes[node].role == show::Role::controller)
      cores[node] += kCoresToControlANode * static_cast<double>(cores.size());
  }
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
  const TrunkLoads trunks(show, machines, placement);
  for (MachineId machine = 0; machine < placement.size(); ++machine) {
    if (Result<> fits = check_machine(machines.list[machine], of_machines[machine], trunks.of(machine)); !fits)
      return fits;
  }
  return {};
}

}  // namespace corvane::deploy
