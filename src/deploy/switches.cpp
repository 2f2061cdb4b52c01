#include "deploy/switches.hpp"

#include <fmt/format.h>

#include <set>

#include "deploy/tree.hpp"
#include "show/identity.hpp"

namespace corvane::deploy {
namespace {

/// Of each generation that the file has not retired, so that machines can be given a new one in any order. They follow
/// from the show's secret, which no box has, and name both ends, so that a machine's keys open only its own trunks.
std::vector<control::Key> trunk_keys(const control::Keyring& ring, const std::string& upper, const std::string& lower) {
  std::vector<control::Key> keys;
  for (auto each = ring.generations.rbegin(); each != ring.generations.rend(); ++each) {
    if (!keys.empty() && (each->retired || keys.size() == control::Keyring::kMostInABox)) break;
    keys.push_back(control::derive_key(each->secret, fmt::format("trunk\n{}\n{}", upper, lower)));
  }
  return keys;
}

std::vector<MachineSwitch::Trunk> trunks_of(const Deployment& deployment, show::MachineId machine, Leg leg) {
  std::vector<MachineSwitch::Trunk> trunks;
  const std::vector<show::Machine>& machines = deployment.machines.list;
  for (show::MachineId child = 0; child < machines.size(); ++child) {
    const std::optional<show::MachineId> parent = parent_of(deployment.machines, child, leg);
    if (!parent || (child != machine && *parent != machine)) continue;
    const show::Machine& upper = machines[*parent];
    const show::Machine& lower = machines[child];
    MachineSwitch::Trunk& trunk = trunks.emplace_back(
        MachineSwitch::Trunk{.lower = switch_name(lower, leg),
                             .bits_per_second = std::min(upper.bits_per_second, lower.bits_per_second),
                             .keys = trunk_keys(deployment.keys, switch_name(upper, leg), switch_name(lower, leg))});
    if (child != machine) continue;
    trunk.host = lower.is_remote && !upper.outside_host.empty() ? upper.outside_host : upper.host;
    trunk.port = upper.port;
  }
  return trunks;
}

}  // namespace

std::string switch_name(const show::Machine& machine, Leg leg) { return fmt::format("{}.{}", machine.name, name(leg)); }

std::filesystem::path sockets_of(Leg leg) { return fmt::format("/run/corvane-{}", name(leg)); }

MachineSwitch switch_of(const Deployment& deployment, show::MachineId machine, Leg leg) {
  const show::Show& show = deployment.show;
  const show::Machine& self = deployment.machines.list[machine];
  MachineSwitch made{.name = switch_name(self, leg),
                     .network = leg,
                     .address = address_of_switch(machine, leg),
                     .port = self.port,
                     .mtu = deployment.machines.mtu,
                     .bandwidth = self.bits_per_second,
                     .keys = box_keys(deployment.keys, switch_name(self, leg)),
                     .trunks = trunks_of(deployment, machine, leg)};
  for (show::MachineId holder = 0; holder < deployment.placement.size(); ++holder) {
    for (const NodeId id : deployment.placement[holder]) {
      const show::Node& node = show.nodes[id];
      const wire::Ipv4 address = address_of_node(node, deployment.numbers[id], leg);
      const bool controls = node.role == show::Role::controller;
      const auto speed = static_cast<std::int64_t>(show.links[node.ports[port_of(leg)]].bits_per_second);
      // A controller that has been renamed goes by the stored show, which may have its first uid when the file has not.
      for (const Uid uid : controls ? std::set{node.uid, show::uid_from(node.name, show.uid)} : std::set<Uid>{})
        made.controllers.push_back({uid, address});
      if (holder == machine) made.nodes.push_back({node.name, address, speed, controls});
    }
  }
  // So that the file changes only with its content, and not with the order of the show.
  std::ranges::sort(made.nodes, {}, &MachineSwitch::Node::name);
  return made;
}

}  // namespace corvane::deploy
