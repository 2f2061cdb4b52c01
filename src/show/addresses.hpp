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

/// Numbers a stream's two groups, from the first address of each leg's /16.
using GroupNumber = std::uint32_t;
inline constexpr GroupNumber kGroups = 0xfffe;
inline constexpr PerLeg<wire::Ipv4> kUsualGroups{wire::Ipv4::of(239, 1, 0, 0), wire::Ipv4::of(239, 2, 0, 0)};

constexpr media::Flow flow_of(GroupNumber group, NodeId sender, Leg leg, PerLeg<wire::Ipv4> ranges = kUsualGroups) {
  return {address_of(sender, leg), {{ranges[leg].bits + 1 + group}, 5004}};
}

/// Within its /16. kGroups or more for the first and the last address, which no show uses.
constexpr GroupNumber number_of(wire::Ipv4 group) { return (group.bits & 0xffff) - 1; }

}  // namespace corvane::show
