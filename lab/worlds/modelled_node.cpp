#include "worlds/modelled_node.hpp"
#include "assembly/switch_config.hpp"
#include "assembly/timing_settings.hpp"
#include "fabric/host_stack.hpp"
#include "fabric/switch.hpp"
#include "show/addresses.hpp"

namespace corvane::worlds {

namespace {
/// A wall socket in a world that has no real interfaces.
class EmptySocket final : public platform::Node {
  void on_frame(PortId, Bytes, LocalTime) override {}
  void on_departure(PortId, platform::StampTag, LocalTime) override {}
  void on_carrier(PortId, bool) override {}
  LocalTime run() override { return LocalTime::never(); }
};

}  // namespace
std::unique_ptr<platform::Node> assemble_node(const show::Show& show, NodeId node, const platform::Platform& platform,
                                              platform::Ports& ports, control::ControllerApi** desk) {
  return boot_node(show, node, {show.nodes[node].name, show.nodes[node].role, &show}, platform, ports, desk);
}

std::unique_ptr<platform::Node> boot_node(const show::Show& plant, NodeId node, const assembly::Boot& boot,
                                          const platform::Platform& platform, platform::Ports& ports,
                                          control::ControllerApi** desk) {
  if (plant.nodes[node].role == show::Role::network_switch) {
    return std::make_unique<nodes::Switch>(assembly::switch_config(plant, node), platform, ports);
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
