#include "assembly/forwarding.hpp"

#include <algorithm>

#include "control/keyring.hpp"
#include "show/box_names.hpp"
#include "show/latency.hpp"
#include "show/traffic.hpp"

namespace corvane::assembly {

control::Forwarding common_forwarding(const show::Show& show) {
  control::Forwarding forwarding{show::latencies(show), show.marks()};
  for (const show::Stream& stream : show.streams) {
    if (!stream.feed || stream.removed) continue;
    const media::FeedSource source = stream.feed->source();
    for (const Leg leg : kLegs) {
      const media::Flow& flow = source.stream.flows[leg];
      if (flow.exists() && source.is_unicast(leg)) forwarding.unicast_feeds.push_back(flow.group);
    }
  }
  return forwarding;
}

control::Forwarding forwarding_of(const show::Show& show, NodeId node, control::Forwarding common) {
  common.timing_priority = show.nodes[node].timing_priority;
  for (const LinkId link : show.nodes[node].ports) {
    const show::Node& below = show.nodes[show.links[link].lower.node];
    // Under the show's own election a guest's clock cannot lead, so one that offers time is posing as ours.
    const bool unelectable =
        below.role == show::Role::wall_socket && show.timing.election == timing::ElectionKind::show;
    if (below.refuse_clock || unelectable) common.refused_clocks.push_back(below.uid);
  }
  return common;
}

std::vector<control::Cable> cables_of(const show::Show& show) {
  const std::vector<std::vector<std::string>> names = show::port_names_of(show);
  std::vector<PerLeg<std::vector<control::StreamRate>>> sent(show.nodes.size());
  for (const show::Stream& stream : show.streams) {
    if (stream.removed) continue;
    const auto rate = static_cast<std::uint64_t>(show::load_of(stream.media).most_bits_per_second);
    for (const Leg leg : kLegs) sent[stream.sender][leg].push_back({stream.media.flows[leg].group.address, rate});
  }
  std::vector<control::Cable> cables;
  for (const show::Link& link : show.links) {
    if (link.removed || names[link.lower.node].empty()) continue;
    const show::Node& lower = show.nodes[link.lower.node];
    const bool is_of_host = lower.role != show::Role::network_switch && lower.role != show::Role::wall_socket;
    control::Cable& cable =
        cables.emplace_back(control::Cable{link.network, link.upper.node, lower.uid, lower.name, is_of_host});
    std::ranges::transform(names[link.lower.node], std::back_inserter(cable.names), control::holder_of);
    cable.line = {cable.names.front(), link.bits_per_second, link.buffer_bytes, sent[link.lower.node][link.network]};
  }
  return cables;
}

}  // namespace corvane::assembly
