#include "switching/machine_plan.hpp"

#include "assembly/switch_config.hpp"
#include "control/show/key_server.hpp"
#include "ports/memory_port.hpp"
#include "trunk/udp_port.hpp"

namespace corvane::switching {
namespace {

/// Of a switch that is added to the show, with no ports.
nodes::SwitchConfig bare_config(show::Show show, const deploy::MachineSwitch& own) {
  show.nodes.push_back({.name = own.name,
                        .role = show::Role::network_switch,
                        .network = own.network,
                        .uid = control::uid_of_machine_switch(own.name)});
  nodes::SwitchConfig config = assembly::switch_config(show, static_cast<NodeId>(show.nodes.size() - 1));
  config.address = own.address;
  config.bandwidth = static_cast<std::uint64_t>(own.bandwidth);
  config.mtu = static_cast<std::uint32_t>(own.mtu);
  config.controllers.clear();
  for (const auto& [uid, address] : own.controllers) config.controllers[uid][own.network] = address;
  // It serves whichever show the controllers have stored.
  config.herald = {.node = config.herald.node, .controllers = nodes::AddressBook(config.controllers).peers()};
  return config;
}

void add_port(SwitchPlan& plan, PortPlan port, control::SwitchLine line, fabric::PortKind kind, fabric::PortGuard guard,
              timing::Tie tie) {
  plan.config.forwarding.lines.push_back(std::move(line));
  plan.ports.push_back(std::move(port));
  plan.config.ports.push_back(kind);
  plan.config.guards.push_back(guard);
  plan.config.timing.ports.push_back({.tie = tie});
  plan.config.neighbours.push_back(0);
}

}  // namespace

Result<SwitchPlan> plan_machine_switch(show::Show show, const deploy::MachineSwitch& own, const Cabling& cabling) {
  const Lines lines(show);
  SwitchPlan plan{
      .name = own.name, .config = bare_config(std::move(show), own), .keys = own.keys, .is_of_machine = true};
  const Duration latency = plan.config.forwarding.latency.longest;
  const auto udp = std::make_shared<trunk::UdpPorts>(wire::Endpoint{{}, own.port});
  for (const deploy::MachineSwitch::Trunk& each : own.trunks) {
    trunk::Settings settings{control::holder_of(each.lower), each.keys, {}, own.mtu, latency, each.bits_per_second};
    settings.marks = plan.config.forwarding.marks;
    if (!each.host.empty()) settings.listener = wire::Endpoint{.port = each.port};
    const std::string link_name = each.lower + ".up";
    const OuterLink link{[=](ports::Poller& poller) { return udp->open(poller, link_name, settings, each.host); }};
    add_port(plan, {link_name, link},
             {control::holder_of(each.lower), static_cast<std::uint64_t>(each.bits_per_second)},
             fabric::PortKind::trunk, {}, settings.listener ? timing::Tie::follow : timing::Tie::serve);
  }
  for (const deploy::MachineSwitch::Node& node : own.nodes) {
    const std::string link_name = fmt::format("{}.{}", node.name, name(own.network));
    const ports::JackOptions options{node.address, cabling.users, cabling.group, {}, true};
    const auto open = [options, socket = cabling.sockets / link_name](ports::Poller& poller) {
      return ports::open_jack_port(poller, socket, options);
    };
    control::SwitchLine line = lines.of(node.name, own.network);
    line.bits_per_second = static_cast<std::uint64_t>(node.bits_per_second);
    add_port(plan, {link_name, OuterLink{open, true, !node.is_controller}}, std::move(line), fabric::PortKind::host,
             fabric::PortGuard::for_host(node.address, !node.is_controller), timing::Tie::by_identity);
  }
  return plan;
}

}  // namespace corvane::switching
