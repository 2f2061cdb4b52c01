// One port's line and egress buffer.
#pragma once

#include <cstdint>
#include <vector>

#include "show/show.hpp"

namespace corvane::fabric {

struct PortSpec {
  std::uint64_t bits_per_second = 1'000'000'000;
  std::uint32_t buffer_bytes = 512 * 1024;
  bool timing_priority = true;  ///< without it, PTP waits in the lowest class
};

inline PortSpec spec_of(const show::Show& show, show::LinkEnd end) {
  const show::Node& node = show.nodes[end.node];
  const show::Link& link = show.links[node.ports[end.port]];
  return {link.bits_per_second, link.buffer_bytes, node.timing_priority};
}

inline std::vector<PortSpec> specs_of(const show::Show& show, NodeId node) {
  std::vector<PortSpec> specs;
  for (PortId port = 0; port < show.nodes[node].ports.size(); ++port) specs.push_back(spec_of(show, {node, port}));
  return specs;
}

}  // namespace corvane::fabric
