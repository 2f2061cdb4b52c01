// The addresses that follow from a node's or a stream's place in the show.
#pragma once

#include "base/ids.hpp"
#include "media/stream.hpp"
#include "timing/status.hpp"
#include "wire/datagram.hpp"

namespace corvane::show {

/// 10.1.0.1 and up on red, 10.2.0.1 and up on blue.
constexpr wire::Ipv4 address_of(NodeId node, Leg leg) {
  return {wire::Ipv4::of(10, leg == Leg::red ? 1 : 2, 0, 1).bits + node};
}

/// 239.1.0.1 and up on red, 239.2.0.1 and up on blue.
constexpr media::Flow flow_of(StreamId stream, NodeId sender, Leg leg) {
  return {address_of(sender, leg), {{wire::Ipv4::of(239, leg == Leg::red ? 1 : 2, 0, 1).bits + stream}, 5004}};
}

constexpr timing::ClockIdentity identity_of(NodeId node) { return 0x02'00'00'ff'fe'00'00'01 + node; }

}  // namespace corvane::show
