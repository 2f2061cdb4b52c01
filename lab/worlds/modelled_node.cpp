#include "worlds/modelled_node.hpp"
#include "assembly/routing_settings.hpp"
#include "assembly/timing_settings.hpp"
#include "fabric/host_stack.hpp"
#include "fabric/switch.hpp"
#include "show/addresses.hpp"
#include "show/latency.hpp"

namespace corvane::worlds {

namespace {
fabric::PortKind kind_of_port_to(show::Role neighbour) {
  if (neighbour == show::Role::network_switch) return fabric::PortKind::trunk;
  return neighbour == show::Role::wall_socket ? fabric::PortKind::guest : fabric::PortKind::host;
}

/// A wall socket in a world that has no real interfaces.
class EmptySocket final : public platform::Node {
  void on_frame(PortId, Bytes, LocalTime) override {}
  void on_departure(PortId, platform::StampTag, LocalTime) override {}
  void on_carrier(PortId, bool) override {}
  LocalTime run() override { return LocalTime::never(); }
};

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

nodes::SwitchConfig switch_config(const show::Show& show, NodeId node) {
  std::vector<fabric::PortKind> kinds;
  std::vector<PortId> serving_only;
  std::vector<fabric::PortGuard> guards;
  for (const LinkId link : show.nodes[node].ports) {
    const show::Node& below = show.nodes[show.links[link].lower.node];
    kinds.push_back(kind_of_port_to(below.role));
    guards.push_back(guard_against(show, show.links[link].lower.node, show.nodes[node].network));
    // Under the show's own election a guest's clock cannot lead, so one that offers time is posing as ours.
    const bool unelectable =
        below.role == show::Role::wall_socket && show.timing.election == timing::ElectionKind::show;
    if (below.refuse_clock || unelectable) serving_only.push_back(show.links[link].upper.port);
  }
  const nodes::Peers controllers = assembly::controllers_of(show);
  return {show::address_of(node, show.nodes[node].network),
          kinds,
          assembly::timing_settings(show, node),
          show::latencies(show).longest,
          show.nodes[node].ptp,
          assembly::neighbours_of(show, node),
          show.nodes[node].network,
          {show.nodes[node].uid, show.uid, nodes::AddressBook(controllers).peers()},
          controllers,
          serving_only,
          guards,
          show.marks()};
}

}  // namespace
std::unique_ptr<platform::Node> assemble_node(const show::Show& show, NodeId node, const platform::Platform& platform,
                                              platform::Ports& ports, control::ControllerApi** desk) {
  return boot_node(show, node, {show.nodes[node].name, show.nodes[node].role, &show}, platform, ports, desk);
}

std::unique_ptr<platform::Node> boot_node(const show::Show& plant, NodeId node, const assembly::Boot& boot,
                                          const platform::Platform& platform, platform::Ports& ports,
                                          control::ControllerApi** desk) {
  if (plant.nodes[node].role == show::Role::network_switch) {
    return std::make_unique<nodes::Switch>(switch_config(plant, node), platform, ports);
  }
  if (plant.nodes[node].role == show::Role::wall_socket) return std::make_unique<EmptySocket>();
  const PerLeg<wire::Ipv4> addresses{show::address_of(node, Leg::red), show::address_of(node, Leg::blue)};
  auto stack = std::make_unique<nodes::HostStack>(addresses, platform, ports);
  const bool has_socket = std::ranges::count(plant.nodes, show::Role::wall_socket, &show::Node::role) > 0;
  stack->attach(assembly::assemble_host(boot, platform, *stack,
                                        has_socket ? assembly::Guests::possible : assembly::Guests::none, desk));
  return stack;
}

show::Show allowing_for(physics::Stamps stamps, show::Show show) {
  return stamps == physics::Stamps::phy ? show : assembly::with_kernel_stamps(std::move(show));
}

show::Scenario allowing_for(physics::Stamps stamps, show::Scenario scenario) {
  for (auto& file : scenario.inventory.files) file.show = allowing_for(stamps, std::move(file.show));
  return scenario;
}

}  // namespace corvane::worlds
