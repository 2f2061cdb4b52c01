#include "worlds/assemble.hpp"

#include <algorithm>

#include "base/assert.hpp"
#include "nodes/host_stack.hpp"
#include "nodes/managed_host.hpp"
#include "nodes/switch.hpp"
#include "show/addresses.hpp"
#include "show/card_inputs.hpp"
#include "show/tree.hpp"
#include "worlds/routing_settings.hpp"
#include "worlds/timing_settings.hpp"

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
  const nodes::Peers controllers = controllers_of(show);
  return {show::address_of(node, show.nodes[node].network),
          kinds,
          timing_settings_from_file(show, node),
          show.latency,
          show.nodes[node].ptp,
          neighbours_of(show, node),
          show.nodes[node].network,
          {show.nodes[node].uid, show.uid, nodes::AddressBook(controllers).peers()},
          controllers,
          serving_only,
          guards,
          show.marks()};
}

/// The file's order may not be the show's. A receiver that a controller has told may know that it is not.
void add_fingerprints_of_inputs(const show::Show& file, routing::NodeSettings& settings) {
  const std::vector<show::CardInputs> inputs = show::card_inputs_of(file);
  for (routing::Input& input : settings.inputs) {
    const StreamId stream = input.source.stream.id;
    if (input.fingerprints.empty() || inputs[stream].empty()) continue;
    input.fingerprints.push_back(show::fingerprint_of(file.streams[stream], inputs[stream]));
  }
}

}  // namespace

routing::ShowClientSettings client_settings(const Boot& boot) {
  routing::ShowClientSettings settings{boot.name, boot.role == show::Role::grandmaster};
  if (!boot.file) return settings;
  const std::optional<NodeId> node = show::find_box(*boot.file, boot.place.empty() ? boot.name : boot.place);
  if (node && boot.file->nodes[*node].role == boot.role) settings.from_file = node_settings(*boot.file, *node);
  if (settings.from_file && boot.has_card) add_fingerprints_of_inputs(*boot.file, *settings.from_file);
  return settings;
}

std::unique_ptr<platform::Host> assemble_host(const Boot& boot, const platform::Platform& platform,
                                              platform::Network& network, Guests guests, routing::Desk** desk) {
  if (boot.role == show::Role::controller) {
    nodes::ControllerConfig config = controller_config(*boot.file, show::find_box(*boot.file, boot.name).value());
    config.routing.has_foreign_switches = boot.file->any_address && !boot.has_our_switches;
    config.routing.compiler.is_rehearsal = !config.routing.has_foreign_switches;
    config.discovers = guests == Guests::possible;
    auto controller = std::make_unique<nodes::Controller>(std::move(config), platform, network);
    if (desk) *desk = &controller->desk();
    return controller;
  }
  nodes::ManagedHostConfig config{
      .show = client_settings(boot), .announces = guests == Guests::possible, .on_settings = boot.on_settings};
  if (boot.file && !boot.file->any_address) config.controllers = controllers_of(*boot.file);
  return std::make_unique<nodes::ManagedHost>(std::move(config), platform, network);
}

std::unique_ptr<platform::Node> assemble_node(const show::Show& show, NodeId node, const platform::Platform& platform,
                                              platform::Ports& ports, routing::Desk** desk) {
  return boot_node(show, node, {show.nodes[node].name, show.nodes[node].role, &show}, platform, ports, desk);
}

std::unique_ptr<platform::Node> boot_node(const show::Show& plant, NodeId node, const Boot& boot,
                                          const platform::Platform& platform, platform::Ports& ports,
                                          routing::Desk** desk) {
  if (plant.nodes[node].role == show::Role::network_switch) {
    return std::make_unique<nodes::Switch>(switch_config(plant, node), platform, ports);
  }
  if (plant.nodes[node].role == show::Role::wall_socket) return std::make_unique<EmptySocket>();
  const PerLeg<wire::Ipv4> addresses{show::address_of(node, Leg::red), show::address_of(node, Leg::blue)};
  auto stack = std::make_unique<nodes::HostStack>(addresses, platform, ports);
  const bool has_socket = std::ranges::count(plant.nodes, show::Role::wall_socket, &show::Node::role) > 0;
  stack->attach(assemble_host(boot, platform, *stack, has_socket ? Guests::possible : Guests::none, desk));
  return stack;
}

}  // namespace corvane::worlds
