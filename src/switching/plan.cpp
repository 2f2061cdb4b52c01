#include "switching/plan.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "assembly/switch_config.hpp"
#include "native/interface_port.hpp"
#include "ports/memory_port.hpp"
#include "show/addresses.hpp"
#include "show/tree.hpp"
#include "wire/address_text.hpp"

namespace corvane::switching {
namespace {

/// The show goes on without its guests.
Result<std::unique_ptr<ports::Port>> open_wall_socket(const std::string& interface, ports::Poller& poller) {
  Result<std::unique_ptr<ports::Port>> port = native::open_interface_port(poller, interface);
  if (port) return port;
  spdlog::warn("a wall socket is dead: {}", port.error().message);
  return nullptr;
}

/// Takes the link's interface out of `cabling`, if it has one.
OuterLink outer_link(const show::Show& show, const show::Link& link, bool is_uplink, Cabling& cabling) {
  const show::Node& lower = show.nodes[link.lower.node];
  const std::string network = link.network == Leg::red ? "red" : "blue";
  const bool is_host = lower.role != show::Role::network_switch;
  const bool is_wall = lower.role == show::Role::wall_socket;
  const std::string name = is_host ? lower.name + "." + network : lower.name;
  const wire::Ipv4 address = is_host && !is_wall ? show::address_of(link.lower.node, link.network) : wire::Ipv4{};

  if (const auto given = cabling.interfaces.extract(name)) {
    return {[interface = given.mapped(), name, address](ports::Poller& poller) {
      if (address.bits != 0)
        spdlog::info("{} is on {}, where it must have the address {}", name, interface, wire::dotted(address));
      return native::open_interface_port(poller, interface, address);
    }};
  }
  if (is_wall) return {std::bind_front(open_wall_socket, lower.name + "-" + network)};
  const std::filesystem::path socket = cabling.sockets / name;
  if (is_uplink) return {[=](ports::Poller& poller) { return ports::open_plug_port(poller, socket); }};
  const ports::JackOptions options{address, link.bits_per_second, cabling.users, cabling.group};
  return {[=](ports::Poller& poller) { return ports::open_jack_port(poller, socket, options); }, is_host,
          lower.role != show::Role::controller};
}

PortPlan plan_port(const show::Show& show, show::LinkEnd end, const std::vector<NodeId>& held, Cabling& cabling) {
  const LinkId id = show.nodes[end.node].ports[end.port];
  const show::Link& link = show.links[id];
  const show::Node& lower = show.nodes[link.lower.node];
  PortPlan port{link.name, fabric::spec_of(show, end)};
  // An edit of the show has moved this cable's lower end elsewhere.
  if (link.lower.port >= lower.ports.size() || lower.ports[link.lower.port] != id) return port;

  const bool is_uplink = link.lower.node == end.node;
  const show::LinkEnd far_end = is_uplink ? link.upper : link.lower;
  if (const auto found = std::ranges::find(held, far_end.node); found != held.end()) {
    port.link = InnerLink{static_cast<std::size_t>(found - held.begin()), far_end.port};
  } else {
    port.link = outer_link(show, link, is_uplink, cabling);
  }
  return port;
}

}  // namespace

Result<std::vector<SwitchPlan>> plan_switches(const show::Show& show, std::span<const NodeId> nodes, Cabling cabling) {
  std::vector<NodeId> held;
  for (const NodeId node : nodes) {
    const show::Node& first = show.nodes[nodes.front()];
    if (show.nodes[node].network != first.network) {
      return fail("{} and {} are on different networks, and one process would take both down; run one for each",
                  first.name, show.nodes[node].name);
    }
    if (std::ranges::count(held, node) > 0) return fail("{} is named twice", show.nodes[node].name);
    held.push_back(node);
  }
  std::ranges::stable_sort(held, {}, [&](NodeId node) { return show::depth_of(show, node); });

  std::vector<SwitchPlan> plans;
  for (const NodeId node : held) {
    SwitchPlan plan{show.nodes[node].name, node, assembly::switch_config(show, node)};
    for (PortId port = 0; port < show.nodes[node].ports.size(); ++port)
      plan.ports.push_back(plan_port(show, {node, port}, held, cabling));
    plans.push_back(std::move(plan));
  }
  if (cabling.interfaces.empty()) return plans;
  return fail("--interface: no link \"{}\" leaves these switches; name it as HOST.red, HOST.blue or the lower SWITCH",
              cabling.interfaces.begin()->first);
}

Duration tick_for(Duration latency) { return std::clamp<Duration>(latency / 40, 100us, 500us); }

}  // namespace corvane::switching
