#include "switching/machine_plan.hpp"

#include "assembly/switch_config.hpp"
#include "control/show/key_server.hpp"
#include "ports/memory_port.hpp"
#include "show/latency.hpp"
#include "trunk/udp_port.hpp"

namespace corvane::switching {
namespace {

/// A frame that is too late to play may still be wanted by a controller.
constexpr Duration kShortestRepair = 20ms;

/// The real path has the queue, so the switch's own is far faster than that, and holds up nothing.
fabric::PortSpec spec_of_trunk(std::int64_t bits_per_second) {
  return {.bits_per_second = std::max<std::uint64_t>(4 * bits_per_second, 10'000'000'000), .buffer_bytes = 4 << 20};
}

/// Devices on a platform::WakeGrid send an interval's packets at once, and a switch that was held up sends its backlog
/// at the trunk's speed. So a port has room for all that could still play, up to what a memory link's ring holds.
fabric::PortSpec with_room_for_bursts(fabric::PortSpec spec, std::int64_t bits_per_second, Duration shortest_latency) {
  constexpr Duration kLongestBurst = 100ms;
  constexpr double kMostBytes = 32 << 20;
  const double bytes = static_cast<double>(bits_per_second) / 8 * seconds(std::min(shortest_latency, kLongestBurst));
  spec.buffer_bytes += static_cast<std::uint32_t>(std::min(bytes, kMostBytes));
  return spec;
}

/// Of a switch that is added to the show, with no ports.
nodes::SwitchConfig bare_config(show::Show show, const deploy::MachineSwitch& own) {
  show.nodes.push_back({.name = own.name,
                        .role = show::Role::network_switch,
                        .network = own.network,
                        .uid = control::uid_of_machine_switch(own.name)});
  nodes::SwitchConfig config = assembly::switch_config(show, static_cast<NodeId>(show.nodes.size() - 1));
  config.address = own.address;
  config.controllers.clear();
  for (const auto& [uid, address] : own.controllers) config.controllers[uid][own.network] = address;
  // It serves whichever show the controllers have stored.
  config.herald = {.node = config.herald.node, .controllers = nodes::AddressBook(config.controllers).peers()};
  return config;
}

void add_port(SwitchPlan& plan, PortPlan port, fabric::PortKind kind, fabric::PortGuard guard, timing::Tie tie) {
  plan.ports.push_back(std::move(port));
  plan.config.ports.push_back(kind);
  plan.config.guards.push_back(guard);
  plan.config.timing.ports.push_back({.tie = tie});
  plan.config.neighbours.push_back(0);
}

}  // namespace

Result<SwitchPlan> plan_machine_switch(show::Show show, const deploy::MachineSwitch& own, const Cabling& cabling) {
  const Duration latency = std::max(show::latencies(show).longest, kShortestRepair);
  const Duration shortest = show::latencies(show).shortest;
  const wire::Marks marks = show.marks();
  SwitchPlan plan{.name = own.name, .config = bare_config(std::move(show), own), .keys = own.keys};
  const auto udp = std::make_shared<trunk::UdpPorts>(wire::Endpoint{{}, own.port});
  for (const deploy::MachineSwitch::Trunk& each : own.trunks) {
    trunk::Settings settings{control::holder_of(each.lower), each.keys, {}, own.mtu, latency, each.bits_per_second};
    settings.marks = marks;
    if (!each.host.empty()) settings.listener = wire::Endpoint{.port = each.port};
    const std::string link_name = each.lower + ".up";
    const OuterLink link{[=](ports::Poller& poller) { return udp->open(poller, link_name, settings, each.host); }};
    const fabric::PortSpec spec =
        with_room_for_bursts(spec_of_trunk(each.bits_per_second), each.bits_per_second, shortest);
    add_port(plan, {link_name, spec, link}, fabric::PortKind::trunk, {},
             settings.listener ? timing::Tie::follow : timing::Tie::serve);
  }
  for (const deploy::MachineSwitch::Node& node : own.nodes) {
    const std::string link_name = fmt::format("{}.{}", node.name, name(own.network));
    const auto speed = static_cast<std::uint64_t>(node.bits_per_second);
    const ports::JackOptions options{node.address, speed, cabling.users, cabling.group, shortest};
    const auto open = [options, socket = cabling.sockets / link_name](ports::Poller& poller) {
      return ports::open_jack_port(poller, socket, options);
    };
    const fabric::PortSpec spec = with_room_for_bursts({speed}, node.bits_per_second, shortest);
    add_port(plan, {link_name, spec, OuterLink{open, true, !node.is_controller}}, fabric::PortKind::host,
             fabric::PortGuard::for_host(node.address, !node.is_controller), timing::Tie::by_identity);
  }
  return plan;
}

}  // namespace corvane::switching
