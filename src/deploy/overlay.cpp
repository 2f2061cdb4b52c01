#include "deploy/overlay.hpp"

#include <fmt/format.h>

#include "control/keyring.hpp"
#include "deploy/tree.hpp"
#include "os/bridge_port.hpp"
#include "wire/address_text.hpp"

namespace corvane::deploy {
namespace {

// No port leads to a multicast router, so a bridge sends a stream only towards those who have joined it. The joins
// themselves are IGMPv3, which bridges flood, so every bridge hears them. journal/deploy.md has the reasons.
constexpr std::string_view kFunctions = R"sh(#!/bin/sh
# Makes this machine's share of red and blue, afresh. `network down` only removes it.
set -eu
PATH=$PATH:/usr/sbin:/sbin
switches=corvane_switches

down() {
  # A deleted namespace frees its interfaces only later.
  if [ -e /run/netns/$switches ]; then ip -n $switches link delete group 1 || true; fi
  for space in /run/netns/corvane[-_]*; do
    if [ -e "$space" ]; then ip netns delete "${space##*/}"; fi
  done
}

space() { # NAME
  ip netns add "$1"
  ip netns exec "$1" sysctl -eqw net.ipv6.conf.default.disable_ipv6=1 net.bridge.bridge-nf-call-iptables=0 \
    net.bridge.bridge-nf-call-arptables=0 net.ipv4.ip_no_pmtu_disc=1 \
    net.ipv4.conf.all.force_igmp_version=3 net.ipv4.conf.default.force_igmp_version=3
  ip -n "$1" link set lo up
}

switch() { # LEG ADDRESS
  ip -n $switches link add name "$1" group 1 type bridge mcast_igmp_version 3 mcast_router 0 mcast_hash_max 65536 \
    mcast_querier 1 mcast_query_use_ifaddr 1 mcast_query_response_interval 100 mcast_startup_query_interval 100 \
    mcast_query_interval 2000 mcast_querier_interval 4500 mcast_membership_interval 9000
  ip -n $switches address add "$2/32" dev "$1"
  ip -n $switches link set dev "$1" up
}

plug() { # LEG PORT
  ip -n $switches -batch - <<END
link set dev $2 group 1 master $1
link set dev $2 type bridge_slave mcast_router 0
link set dev $2 up
END
}

trunk() { # LEG ID HOST PORT
  far=$(getent ahostsv4 "$3" | sed -n '1s/ .*//p')
  ip link add name "trunk$2" netns $switches mtu 1500 type vxlan id "$2" remote "${far:-$3}" dstport "$4" nolearning
  plug "$1" "trunk$2"
}

cable() { # LEG NUMBER INTERFACE ADDRESS MAC [-n NAMESPACE]
  leg=$1 port=$1$2 interface=$3 address=$4 mac=$5
  shift 5
  ip "$@" -batch - <<END
link add name $interface address $mac type veth peer name $port netns $switches
address add $address/16 dev $interface
link set dev $interface up
END
  plug "$leg" "$port"
  tc -n $switches -batch - <<END
)sh";

constexpr std::string_view kStart = R"sh(END
}

down
if [ "${1:-up}" = down ]; then exit; fi
space $switches
)sh";

/// A voter is known by its hardware addresses, so they must be the same at each start.
std::string mac_of(const show::Machine& machine, const show::Node& node, Leg leg) {
  const control::Key digest = control::derive_key({}, fmt::format("{} {} {}", machine.name, node.name, name(leg)));
  return fmt::format("02:{:02x}", fmt::join(std::span(digest).first(5), ":"));
}

std::string trunks_of(const show::Machines& machines, show::MachineId machine, Leg leg) {
  std::string lines;
  for (std::size_t child = 0; child < machines.list.size(); ++child) {
    const auto parent = parent_of(machines, static_cast<show::MachineId>(child), leg);
    if (!parent || (child != machine && *parent != machine)) continue;
    lines += fmt::format("trunk {} {} {} {}\n", name(leg), (leg == Leg::red ? 1000 : 2000) + child,
                         machines.list[child == machine ? *parent : child].host, machines.list[*parent].port);
  }
  return lines;
}

}  // namespace

std::optional<std::string> namespace_of(const show::Node& node) {
  if (node.role == show::Role::controller) return std::nullopt;
  return "corvane-" + node.name;
}

std::string interface_of(const show::Node& node, Leg leg) {
  return fmt::format("{}{}", namespace_of(node) ? "" : "corvane-", name(leg));
}

std::string network_script(const show::Show& show, const show::Machines& machines, show::MachineId machine,
                           std::span<const NodeId> nodes) {
  std::string script = fmt::format("{}{}{}", kFunctions, os::drop_igmp_reports("$port"), kStart);
  for (const Leg leg : kLegs) {
    script += fmt::format("switch {} {}\n{}", name(leg), wire::dotted(address_of_switch(machine, leg)),
                          trunks_of(machines, machine, leg));
  }
  for (const NodeId id : nodes) {
    const show::Node& node = show.nodes[id];
    const std::optional<std::string> space = namespace_of(node);
    if (space) script += fmt::format("space {}\n", *space);
    for (const Leg leg : kLegs) {
      script += fmt::format("cable {} {} {} {} {}{}\n", name(leg), id, interface_of(node, leg),
                            wire::dotted(address_of_node(node, id, leg)), mac_of(machines.list[machine], node, leg),
                            space ? " -n " + *space : "");
    }
  }
  return script;
}

}  // namespace corvane::deploy
