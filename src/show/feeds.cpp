#include "show/feeds.hpp"

#include <algorithm>
#include <map>

#include "control/plant.hpp"
#include "media/description.hpp"
#include "wire/address_text.hpp"

namespace corvane::show {
namespace {

std::string senders_in_words(const media::Stream& stream) {
  std::string text;
  for (const Leg leg : kLegs) {
    const wire::Ipv4 source = stream.flows[leg].source;
    if (source == wire::Ipv4{} || (leg == Leg::blue && source == stream.flows.red.source)) continue;
    text += (text.empty() ? " from " : " and ") + dotted(source);
  }
  return text;
}

}  // namespace

Result<> check_destination(const Show& show, const media::FeedSource& source, NodeId device,
                           const KnownAddresses& known) {
  const PerLeg<wire::Ipv4> own = known(device);
  for (const Leg leg : kLegs) {
    const wire::Ipv4 to = source.stream.flows[leg].group.address;
    if (!source.stream.flows[leg].exists() || !source.is_unicast(leg) || to == own.red || to == own.blue) continue;
    const std::string& name = show.nodes[device].name;
    for (NodeId node = 0; node < show.nodes.size(); ++node) {
      if (show.nodes[node].removed || (known(node).red != to && known(node).blue != to)) continue;
      return fail("that feed is sent to {}, which is the address of {}; send it to {}, and use the SDP of that",
                  dotted(to), show.nodes[node].name, name);
    }
    if (own.red != wire::Ipv4{} && own.blue != wire::Ipv4{})
      return fail("that feed is sent to {}, and {} has {}; send it there, and use the SDP of that", dotted(to), name,
                  media::addresses_text(own, " and "));
  }
  return {};
}

Result<> check_feeds(const Show& show) {
  std::multimap<std::tuple<NodeId, Leg, std::uint16_t>, std::pair<wire::Ipv4, const Stream*>> unicast;
  std::map<wire::Ipv4, const Stream*> groups;
  for (const Stream& stream : show.streams) {
    if (!stream.feed || stream.removed) continue;
    const media::FeedSource source = stream.feed->source();
    const auto fixed = [&](NodeId node) { return show.nodes[node].addresses; };
    if (Result<> reaches = check_destination(show, source, stream.sender, fixed); !reaches) return reaches;
    for (const Leg leg : kLegs) {
      const media::Flow& flow = source.stream.flows[leg];
      const wire::Ipv4 named = stream.feed->senders[leg];
      if (named != wire::Ipv4{} && !flow.exists())
        return fail("the feed of \"{}\" has no {} leg; give it no sender there", stream.name, name(leg));
      if (named != wire::Ipv4{} && flow.source != wire::Ipv4{} && flow.source != named)
        return fail("the SDP of \"{}\" lets in only {} on {}; change its `a=source-filter` line", stream.name,
                    dotted(flow.source), name(leg));
      if (!flow.exists()) continue;
      if (!source.is_unicast(leg)) {
        groups[flow.group.address] = &stream;
        continue;
      }
      const std::tuple key{stream.sender, leg, flow.group.port};
      for (auto [each, end] = unicast.equal_range(key); each != end; ++each) {
        const auto& [sender, other] = each->second;
        if (sender != flow.source && sender != wire::Ipv4{} && flow.source != wire::Ipv4{}) continue;
        return fail("the feeds of \"{}\" and \"{}\" both come to port {} of {}; send one to another port", other->name,
                    stream.name, flow.group.port, show.nodes[stream.sender].name);
      }
      unicast.emplace(key, std::pair(flow.source, &stream));
    }
  }
  for (const Stream& own : show.streams) {
    for (const Leg leg : kLegs) {
      const auto rival = groups.find(own.media.flows[leg].group.address);
      if (own.removed || rival == groups.end()) continue;
      return fail(
          "the feed of \"{}\" is sent to the group of this show's own \"{}\"; send it to another, or if it is another "
          "show's give one of the shows other `groups`",
          rival->second->name, own.name);
    }
  }
  return {};
}

std::string source_text(const Stream& stream, const CardInputs& inputs) {
  if (!stream.feed) return format_card_inputs(inputs);
  // No build may change this text: it decides the SSRC.
  const media::FeedSource source = stream.feed->source();
  std::string text = "feed";
  for (const media::Flow& flow : {source.stream.flows.red, source.stream.flows.blue}) {
    const wire::Ipv4 group = flow.group.address.is_multicast() ? flow.group.address : wire::Ipv4{};
    text += fmt::format(" {} {} {}", flow.source.bits, group.bits, flow.group.port);
  }
  return text;
}

std::string feed_in_words(const media::ForeignFeed& feed) {
  const media::FeedSource source = feed.source();
  return fmt::format("L{} of type {} on {}{}", source.stream.dialect->bits, source.stream.dialect->payload_type,
                     source.destinations(), senders_in_words(source.stream));
}

control::Source foreign_source_of(const Stream& stream) {
  return control::foreign_source(stream.name, stream.feed->source().stream);
}

bool has_own_time(const Show& show) {
  const auto has_reference = [](const Node& node) { return node.reference && !node.removed; };
  return show.timing.election == timing::ElectionKind::show && std::ranges::none_of(show.nodes, has_reference);
}

}  // namespace corvane::show
