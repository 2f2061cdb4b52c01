#include "switching/plan.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "assembly/forwarding.hpp"
#include "assembly/switch_config.hpp"
#include "control/keyring.hpp"
#include "native/interface_port.hpp"
#include "ports/memory_port.hpp"
#include "show/addresses.hpp"
#include "show/box_names.hpp"
#include "show/tree.hpp"
#include "wire/address_text.hpp"

namespace corvane::switching {
namespace {

using Names = std::vector<std::string>;

/// The show goes on without its guests.
Result<std::unique_ptr<ports::Port>> open_wall_socket(const Names& interfaces, ports::Poller& poller) {
  std::string trouble;
  for (const std::string& interface : interfaces) {
    Result<std::unique_ptr<ports::Port>> port = native::open_interface_port(poller, interface);
    if (port) return port;
    if (trouble.empty()) trouble = port.error().message;
  }
  spdlog::warn("a wall socket is dead: {}", trouble);
  return nullptr;
}

Names with_ending(Names names, const std::string& ending) {
  for (std::string& name : names) name += ending;
  return names;
}

/// Takes the link's interface out of `cabling`, if it has one. Its lower end may go by any of `own_names`.
OuterLink outer_link(const show::Show& show, const show::Link& link, const Names& own_names, bool is_uplink,
                     Cabling& cabling) {
  const show::Node& lower = show.nodes[link.lower.node];
  const std::string network = link.network == Leg::red ? "red" : "blue";
  const bool is_host = lower.role != show::Role::network_switch;
  const bool is_wall = lower.role == show::Role::wall_socket;
  const Names names = with_ending(own_names, is_host ? "." + network : "");
  const wire::Ipv4 address = is_host && !is_wall ? show::address_of(link.lower.node, link.network) : wire::Ipv4{};

  for (const std::string& name : names) {
    const auto given = cabling.interfaces.extract(name);
    if (!given) continue;
    return {[interface = given.mapped(), name, address](ports::Poller& poller) {
      if (address.bits != 0)
        spdlog::info("{} is on {}, where it must have the address {}", name, interface, wire::dotted(address));
      return native::open_interface_port(poller, interface, address);
    }};
  }
  if (is_wall) return {std::bind_front(open_wall_socket, with_ending(own_names, "-" + network))};
  if (is_uplink) {
    // The switch above has the oldest name, whether or not it has restarted since a rename.
    const Names by_age = show::every_name_of(lower);
    const std::filesystem::path socket = cabling.sockets / *std::ranges::find_first_of(by_age, names);
    return {[=](ports::Poller& poller) { return ports::open_plug_port(poller, socket); }};
  }
  ports::JackOptions options{address, cabling.users, cabling.group};
  for (const std::string& name : std::span(names).subspan(1)) options.aliases.push_back(cabling.sockets / name);
  const std::filesystem::path socket = cabling.sockets / names.front();
  return {[=](ports::Poller& poller) { return ports::open_jack_port(poller, socket, options); }, is_host,
          lower.role != show::Role::controller};
}

PortPlan plan_port(const show::Show& show, show::LinkEnd end, const Names& names, const std::vector<NodeId>& held,
                   Cabling& cabling) {
  const LinkId id = show.nodes[end.node].ports[end.port];
  const show::Link& link = show.links[id];
  const show::Node& lower = show.nodes[link.lower.node];
  PortPlan port{link.name};
  // An edit of the show has moved this cable's lower end elsewhere.
  if (link.lower.port >= lower.ports.size() || lower.ports[link.lower.port] != id) return port;

  const bool is_uplink = link.lower.node == end.node;
  const show::LinkEnd far_end = is_uplink ? link.upper : link.lower;
  if (const auto found = std::ranges::find(held, far_end.node); found != held.end()) {
    port.link = InnerLink{static_cast<std::size_t>(found - held.begin()), far_end.port};
  } else {
    port.link = outer_link(show, link, names, is_uplink, cabling);
  }
  return port;
}

/// Devices on a platform::WakeGrid send an interval's packets at once, and a switch that was held up sends its backlog
/// at the trunk's speed. So a port has room for all that could still play, up to what a memory link's ring holds.
std::uint32_t room_for_bursts(std::uint64_t bits_per_second, Duration shortest_latency) {
  constexpr Duration kLongestBurst = 100ms;
  constexpr double kMostBytes = 32 << 20;
  const double bytes = static_cast<double>(bits_per_second) / 8 * seconds(std::min(shortest_latency, kLongestBurst));
  return static_cast<std::uint32_t>(std::min(bytes, kMostBytes));
}

}  // namespace

fabric::PortSpec SwitchPlan::spec_of(PortId port, const control::Forwarding& forwarding) const {
  const control::SwitchLine& line = forwarding.lines[port];
  if (!is_of_machine) return {line.bits_per_second, line.buffer_bytes, forwarding.timing_priority};
  // A trunk's real path has the queue, so the switch's own is far faster than that, and holds up nothing.
  fabric::PortSpec spec{line.bits_per_second};
  if (config.ports[port] == fabric::PortKind::trunk)
    spec = {std::max<std::uint64_t>(4 * line.bits_per_second, 10'000'000'000), 4 << 20};
  spec.buffer_bytes += room_for_bursts(line.bits_per_second, forwarding.latency.shortest);
  return spec;
}

Duration SwitchPlan::tick(const control::Forwarding& forwarding) const {
  return control::tick_of_switch(forwarding.latency.shortest, is_of_machine);
}

Lines::Lines(const show::Show& show) {
  for (control::Cable& cable : assembly::cables_of(show)) {
    for (const Uid name : cable.names) (lines_[cable.network][name] = cable.line).name = name;
  }
}

control::SwitchLine Lines::of(const std::string& lower, Leg network) const {
  const Uid name = control::holder_of(lower);
  const auto found = lines_[network].find(name);
  const fabric::PortSpec usual;
  return found != lines_[network].end() ? found->second
                                        : control::SwitchLine{name, usual.bits_per_second, usual.buffer_bytes};
}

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

  const std::vector<Names> names = show::port_names_of(show);
  const Lines lines(show);
  std::vector<SwitchPlan> plans;
  for (const NodeId node : held) {
    SwitchPlan plan{show.nodes[node].name, node, assembly::switch_config(show, node)};
    for (PortId port = 0; port < show.nodes[node].ports.size(); ++port) {
      const show::Link& link = show.links[show.nodes[node].ports[port]];
      const Names own =
          names[link.lower.node].empty() ? Names{show.nodes[link.lower.node].name} : names[link.lower.node];
      plan.ports.push_back(plan_port(show, {node, port}, own, held, cabling));
      plan.config.forwarding.lines.push_back(lines.of(own.front(), link.network));
    }
    plans.push_back(std::move(plan));
  }
  if (cabling.interfaces.empty()) return plans;
  return fail("--interface: no link \"{}\" leaves these switches; name it as HOST.red, HOST.blue or the lower SWITCH",
              cabling.interfaces.begin()->first);
}

}  // namespace corvane::switching
