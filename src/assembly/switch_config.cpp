#include "assembly/switch_config.hpp"

#include "assembly/forwarding.hpp"
#include "assembly/routing_settings.hpp"
#include "assembly/timing_settings.hpp"
#include "show/addresses.hpp"
#include "show/guest_clocks.hpp"

namespace corvane::assembly {
namespace {

fabric::PortKind kind_of_port_to(show::Role neighbour) {
  if (neighbour == show::Role::network_switch) return fabric::PortKind::trunk;
  return neighbour == show::Role::wall_socket ? fabric::PortKind::guest : fabric::PortKind::host;
}

/// A controller may speak to every device at once, so it has no limit.
fabric::PortGuard guard_against(const show::Show& show, NodeId neighbour, Leg leg) {
  const show::Role role = show.nodes[neighbour].role;
  if (role == show::Role::network_switch) return {};
  if (role != show::Role::wall_socket) {
    return fabric::PortGuard::for_host(show::address_of(neighbour, leg), role != show::Role::controller);
  }
  const auto last = static_cast<NodeId>(show.nodes.size() - 1);
  return fabric::PortGuard::for_guests(show::address_of(0, leg), show::address_of(last, leg));
}

}  // namespace

nodes::SwitchConfig switch_config(const show::Show& show, NodeId node) {
  std::vector<fabric::PortKind> kinds;
  std::vector<PortId> serving_only_with_keys;
  std::vector<fabric::PortGuard> guards;
  for (const LinkId link : show.nodes[node].ports) {
    const show::Node& below = show.nodes[show.links[link].lower.node];
    kinds.push_back(kind_of_port_to(below.role));
    guards.push_back(guard_against(show, show.links[link].lower.node, show.nodes[node].network));
    if (show::refuses_clock_with_keys(show, below)) serving_only_with_keys.push_back(show.links[link].upper.port);
  }
  const nodes::Peers controllers = controllers_of(show);
  return {show::address_of(node, show.nodes[node].network),
          kinds,
          timing_settings(show, node),
          forwarding_of(show, node, common_forwarding(show)),
          show.nodes[node].ptp,
          neighbours_of(show, node),
          show.nodes[node].network,
          {show.nodes[node].uid, show.uid, nodes::AddressBook(controllers).peers()},
          controllers,
          guards,
          serving_only_with_keys,
          show.uid};
}

}  // namespace corvane::assembly
