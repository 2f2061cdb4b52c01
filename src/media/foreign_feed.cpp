#include "media/foreign_feed.hpp"

#include <algorithm>

#include "media/description.hpp"
#include "media/source_filter.hpp"
#include "wire/address_text.hpp"
#include "wire/stream_group.hpp"

namespace corvane::media {
namespace {

bool declares_renumbering(std::string_view extension) { return extension == "1 urn:x-corvane:shift"; }

Result<FeedSource> source_in(const wire::Sdp& sdp) {
  if (!std::holds_alternative<wire::SdpAudio>(sdp.media.format))
    return fail("only audio can be resampled; patch video directly, with `corvane route add --sdp`");
  const FeedSource source{foreign_stream(sdp), std::ranges::any_of(sdp.extensions, declares_renumbering)};
  Stream multicast = source.stream;
  for (const Leg leg : kLegs) {
    const wire::Endpoint to = source.stream.flows[leg].group;
    if (!source.stream.flows[leg].exists() || !source.is_unicast(leg)) continue;
    if (!wire::is_unicast_stream(to) || to.port >= kFirstPairingPort)
      return fail("port {} is not for media; send to one such as 5004", to.port);
    multicast.flows[leg] = {};
  }
  if (!multicast.flows.red.exists() && !multicast.flows.blue.exists()) return source;
  return check_foreign(multicast).map([&] { return source; });
}

}  // namespace

std::string FeedSource::destinations() const {
  std::string text;
  for (const Leg leg : kLegs) {
    const Flow& flow = stream.flows[leg];
    if (!flow.exists() || (leg == Leg::blue && flow.group == stream.flows.red.group)) continue;
    text += fmt::format("{}{}:{}", text.empty() ? "" : " and ", dotted(flow.group.address), flow.group.port);
  }
  return text;
}

std::string addresses_text(PerLeg<wire::Ipv4> addresses, std::string_view between) {
  std::string text;
  for (const Leg leg : kLegs) {
    if (addresses[leg] != wire::Ipv4{})
      text += fmt::format("{}{}", text.empty() ? "" : between, dotted(addresses[leg]));
  }
  return text;
}

FeedSource ForeignFeed::source() const { return feed_source(sdp).value(); }

Result<std::string> feed_sdp(std::string_view text) {
  return wire::parse_sdp(text, wire::Unicast::allowed).and_then([](const wire::Sdp& given) {
    wire::Sdp sdp{.name = given.name, .media = {given.media.format, given.media.payload_type}, .paths = given.paths};
    std::ranges::copy_if(given.extensions, std::back_inserter(sdp.extensions), declares_renumbering);
    std::string written = wire::write_sdp(sdp);
    return feed_source(written).and_then([](const FeedSource& it) { return check_ports(it.stream); }).map([&] {
      return std::move(written);
    });
  });
}

Result<FeedSource> feed_source(std::string_view sdp) {
  return wire::parse_sdp(sdp, wire::Unicast::allowed).and_then(source_in);
}

bool can_carry(const Stream& own, const ForeignFeed& feed) {
  const Result<FeedSource> source = feed_source(feed.sdp);
  const auto* audio = std::get_if<AudioFormat>(&own.format);
  return source && audio && audio->channels == source->channels();
}

PerLeg<wire::Ipv4> ForeignFeed::named_sender() const {
  const Stream described = source().stream;
  PerLeg<wire::Ipv4> named = senders;
  for (const Leg leg : kLegs) {
    if (named[leg] == wire::Ipv4{}) named[leg] = described.flows[leg].source;
  }
  return named;
}

}  // namespace corvane::media
