// The addresses of nodes and streams.
#pragma once

#include "base/ids.hpp"
#include "media/stream.hpp"
#include "wire/datagram.hpp"

namespace corvane::show {

/// What a modelled plant gives its nodes' interfaces: 10.1.0.1 and up on red, 10.2.0.1 and up on blue.
constexpr wire::Ipv4 address_of(NodeId node, Leg leg) {
  return {wire::Ipv4::of(10, leg == Leg::red ? 1 : 2, 0, 1).bits + node};
}

/// Numbers a stream's two groups, from 239.1.0.1 on red and from 239.2.0.1 on blue.
using GroupNumber = std::uint32_t;
inline constexpr GroupNumber kGroups = 0xfffe;

constexpr media::Flow flow_of(GroupNumber group, NodeId sender, Leg leg) {
  return {address_of(sender, leg), {{wire::Ipv4::of(239, leg == Leg::red ? 1 : 2, 0, 1).bits + group}, 5004}};
}

/// kGroups or more, if `group` is not one that a show uses on that leg.
constexpr GroupNumber number_of(wire::Ipv4 group, Leg leg) {
  return group.bits - flow_of(0, 0, leg).group.address.bits;
}

}  // namespace corvane::show
