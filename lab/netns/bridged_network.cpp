#include "netns/bridged_network.hpp"

#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>

#include "installed/core_plan.hpp"
#include "native/system.hpp"
#include "show/addresses.hpp"
#include "wire/address_text.hpp"

namespace corvane::netns {
namespace {

/// Lines for `tc -batch`. A bridge floods IGMPv3 reports, so each host would get every other's. This classic BPF
/// program drops what leaves `port` for 224.0.0.22.
std::string drop_igmp_reports(std::string_view port) {
  return fmt::format(
      "qdisc add dev {0} clsact\n"
      "filter add dev {0} egress protocol ip bpf da bytecode \"4,32 0 0 30,21 0 1 3758096406,6 0 0 2,6 0 0 0\"\n",
      port);
}

/// Above any index of a node's own. The kernel holds back a veth's change of carrier for up to a second if its two ends
/// have the same.
constexpr int kFirstJack = 100'000;

constexpr char kEverything[] = "protocol all u32 match u32 0 0";

std::string to_udp_port(int port) {
  return fmt::format("protocol ip u32 match ip protocol 17 0xff match ip dport {} 0xffff", port);
}

/// A copy goes on, and the frame ends here. The frame itself would give its sender a stamp from each veth that it left.
std::string redirect(const std::string& from, int preference, std::string_view match, const std::string& to) {
  return fmt::format("filter add dev {} ingress pref {} {} action mirred egress mirror dev {} drop\n", from, preference,
                     match, to);
}

std::string jack_name(std::size_t position) { return fmt::format("jack{}", position); }

std::string port_name(const show::Node& node, PortId port) {
  return node.role == show::Role::network_switch ? fmt::format("port{}", port) : std::string(name(leg_of(port)));
}

/// A veth leaves checksums unfinished, as if a card were still to come, and no receiver then checks them.
Result<> finish_checksums(const Namespace& space, const std::vector<std::string>& interfaces) {
  return space.enter([&]() -> Result<> {
    const Descriptor control(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
    for (const std::string& interface : interfaces) {
      ethtool_value off{.cmd = ETHTOOL_STXCSUM, .data = 0};
      ifreq request = native::request_for(interface, &off);
      if (ioctl(control.number(), SIOCETHTOOL, &request) != 0) return refused("turn off offloads on " + interface);
    }
    return {};
  });
}

}  // namespace

BridgedNetwork::BridgedNetwork(const show::Show& show, Namespace cables, std::vector<Namespace> nodes)
    : show_(show),
      cables_(std::move(cables)),
      nodes_(std::move(nodes)),
      actual_(2 * show.links.size()),
      wanted_(actual_.size(), {.diverted = Diverted::none}) {
  // The kernel takes seconds to raise a large plant's carriers, so that is done before the night begins.
  for (Jack& jack : wanted_) jack.carrier = show.nodes.size() > installed::kFewNodes;
}

Result<BridgedNetwork> BridgedNetwork::build(const show::Show& show) {
  Result<Namespace> cables = Namespace::create();
  if (!cables) return tl::unexpected(cables.error());
  std::vector<Namespace> nodes;
  while (nodes.size() < show.nodes.size()) {
    Result<Namespace> space = Namespace::create();
    if (!space) return tl::unexpected(space.error());
    nodes.push_back(std::move(*space));
  }
  BridgedNetwork network(show, std::move(*cables), std::move(nodes));
  Result<> built = network.lay_cables();
  for (NodeId node = 0; built && node < show.nodes.size(); ++node) {
    const bool is_switch = show.nodes[node].role == show::Role::network_switch;
    built = is_switch ? network.set_up_switch(node) : network.set_up_host(node);
  }
  return built.and_then([&] { return network.apply(); }).map([&] { return std::move(network); });
}

std::size_t BridgedNetwork::position_of(show::LinkEnd port) const {
  const LinkId link = show_.nodes[port.node].ports[port.port];
  return 2 * std::size_t{link} + (show_.links[link].lower.node == port.node);
}

int BridgedNetwork::jack_of(show::LinkEnd port) const { return kFirstJack + static_cast<int>(position_of(port)); }

std::optional<show::LinkEnd> BridgedNetwork::port_at(int jack) const {
  const auto position = static_cast<std::size_t>(jack - kFirstJack);
  if (position >= 2 * show_.links.size()) return std::nullopt;
  return position % 2 == 0 ? show_.links[position / 2].upper : show_.links[position / 2].lower;
}

show::LinkEnd BridgedNetwork::far_end(show::LinkEnd port) const {
  const show::Link& link = show_.links[show_.nodes[port.node].ports[port.port]];
  return link.upper.node == port.node ? link.lower : link.upper;
}

Result<> BridgedNetwork::lay_cables() const {
  std::string links;
  std::string queues;
  for (const show::Link& link : show_.links) {
    for (const show::LinkEnd end : {link.upper, link.lower}) {
      const std::string jack = jack_name(position_of(end));
      links += fmt::format("link add name {} index {} type veth peer name {} netns {}\n", jack, jack_of(end),
                           port_name(show_.nodes[end.node], end.port), nodes_[end.node].path());
      queues += fmt::format("qdisc add dev {} ingress\n", jack);
    }
  }
  std::vector<int> spaces;
  for (const Namespace& space : nodes_) spaces.push_back(space.descriptor());
  return cables_.run_batch("ip", links, spaces).and_then([&] { return cables_.run_batch("tc", queues); });
}

Result<> BridgedNetwork::set_up_host(NodeId node) const {
  std::string commands = "link set dev lo up\n";
  for (const Leg leg : kLegs) {
    const wire::Ipv4 fixed = show_.nodes[node].addresses[leg];
    commands += fmt::format("address add {1}/16 dev {0}\nlink set dev {0} up\n", name(leg),
                            dotted(fixed != wire::Ipv4{} ? fixed : show::address_of(node, leg)));
  }
  return nodes_[node].run_batch("ip", commands).and_then([&] {
    return finish_checksums(nodes_[node], {"red", "blue"});
  });
}

// The root of each tree is its querier, and every other switch sends all multicast up towards it. The timers are
// IGMP's defaults, but for the time that hosts have to answer, during which a new bridge floods: 100 ms, and not 10 s.
Result<> BridgedNetwork::set_up_switch(NodeId node) const {
  const show::Node& self = show_.nodes[node];
  const bool is_root = self.ports.empty() || show_.links[self.ports.front()].upper.node == node;
  std::string links = fmt::format(
      "link add name switch type bridge mcast_igmp_version 3 mcast_query_response_interval 10 "
      "mcast_query_use_ifaddr 1 mcast_hash_max 65536 mcast_querier {:d}\n"
      "address add {}/32 dev switch\nlink set dev switch up\n",
      is_root, dotted(show::address_of(node, self.network)));
  std::string filters;
  std::vector<std::string> ptp_interfaces;
  for (PortId port = 0; port < self.ports.size(); ++port) {
    const std::string interface = port_name(self, port);
    links += fmt::format("link set dev {} master switch up\n", interface);
    if (port == 0 && !is_root) links += fmt::format("link set dev {} type bridge_slave mcast_router 2\n", interface);
    const bool leads_down = is_root || port > 0;
    filters += leads_down && show_.nodes.size() > installed::kFewNodes
                   ? drop_igmp_reports(interface)
                   : fmt::format("qdisc add dev {} clsact\n", interface);
    if (self.ptp == timing::SwitchKind::unaware) continue;

    // As in a real switch, PTP is taken out ahead of the bridge, and each port's goes to the clock by itself.
    const wire::Ipv4 address =
        show::address_of(static_cast<NodeId>(show_.nodes.size() + position_of({node, port})), self.network);
    const std::string trap = fmt::format("trap{}", port);
    links +=
        fmt::format("link add name {0} up type veth peer name {1}\naddress add {2}/32 dev {1}\nlink set dev {1} up\n",
                    trap, ptp_interfaces.emplace_back(ptp_interface(port)), dotted(address));
    filters += fmt::format("qdisc add dev {} ingress\n", trap);
    filters += redirect(interface, 1, to_udp_port(319), trap) + redirect(interface, 2, to_udp_port(320), trap);
    filters += redirect(trap, 1, to_udp_port(319), interface) + redirect(trap, 2, to_udp_port(320), interface);
  }
  return nodes_[node]
      .run_batch("ip", links)
      .and_then([&] { return nodes_[node].run_batch("tc", filters); })
      .and_then([&] { return finish_checksums(nodes_[node], ptp_interfaces); });
}

Result<> BridgedNetwork::apply() {
  std::string filters;
  std::string carriers_up;
  std::string carriers_down;
  for (std::size_t position = 0; position < actual_.size(); ++position) {
    const Jack wanted = wanted_[position];
    const Jack before = std::exchange(actual_[position], wanted);
    const auto set_filter = [&](int preference, std::string_view match, bool had, bool has) {
      if (has && !had) filters += redirect(jack_name(position), preference, match, jack_name(position ^ 1));
      if (had && !has)
        filters += fmt::format("filter delete dev {} ingress pref {}\n", jack_name(position), preference);
    };
    set_filter(1, to_udp_port(319), before.diverted != Diverted::all, wanted.diverted != Diverted::all);
    set_filter(2, kEverything, before.diverted == Diverted::none, wanted.diverted == Diverted::none);
    if (wanted.carrier == before.carrier) continue;
    (wanted.carrier ? carriers_up : carriers_down) +=
        fmt::format("link set dev {} {}\n", jack_name(position), wanted.carrier ? "up" : "down");
  }
  return cables_.run_batch("tc", filters).and_then([&] {
    return cables_.run_batch("ip", carriers_up + carriers_down);
  });
}

}  // namespace corvane::netns
