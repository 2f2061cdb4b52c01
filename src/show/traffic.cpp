#include "show/traffic.hpp"

#include <algorithm>
#include <cmath>
#include <set>
#include <utility>

#include "control/plant.hpp"
#include "media/packetiser.hpp"
#include "show/backups.hpp"
#include "show/feeds.hpp"
#include "wire/ethernet.hpp"
#include "wire/frame.hpp"

namespace corvane::show {

Load& Load::operator+=(const Load& more) {
  streams += more.streams;
  packets_per_second += more.packets_per_second;
  bits_per_second += more.bits_per_second;
  most_bits_per_second += more.most_bits_per_second;
  reserved += more.reserved;
  audio_bytes += more.audio_bytes;
  video_bytes += more.video_bytes;
  return *this;
}

Load load_of(const media::Stream& stream) {
  const media::Packetiser packetiser(stream);
  const std::size_t bytes = wire::line_size(wire::kUdpFrameOverhead + packetiser.largest_packet());
  const double rate = packetiser.cadence().packets_per_second();
  Load load{.streams = 1, .packets_per_second = rate, .bits_per_second = rate * static_cast<double>(bytes * 8)};

  const bool has_fixed_sources = stream.flows.red.source != wire::Ipv4{} && stream.flows.blue.source != wire::Ipv4{};
  constexpr std::size_t kPacketTags = media::kMostPacketTags * media::kPacketTagSize;
  const std::size_t added = media::kLongestExtension + (has_fixed_sources ? kPacketTags : media::kLongestSourceList);
  const std::size_t longest =
      std::min(packetiser.largest_packet() + (stream.dialect ? 0 : added), wire::kMaxDatagramPayload);
  load.most_bits_per_second = rate * static_cast<double>(wire::line_size(wire::kUdpFrameOverhead + longest) * 8);
  load.reserved =
      std::max(load.bits_per_second, load.most_bits_per_second * kMostLinkShare / control::kMostShareWithHeaders);

  const auto* video = std::get_if<media::VideoFormat>(&stream.format);
  const bool whole_frames = video && video->pacing == media::Pacing::burst;
  const std::int64_t burst =
      whole_frames ? packetiser.cadence().packets_per_frame() : std::llround(std::ceil(rate / 1000));
  (video ? load.video_bytes : load.audio_bytes) = burst * bytes;
  return load;
}

// Such a plant has keys, so each packet has a tag for its source and one for itself. From the first change of latency
// it tells of that too, which may take the line's spare share, as on a link.
control::StreamWeight weight_on_trunks(const media::Stream& stream) {
  constexpr double kTagBytes = 2 * media::kPacketTagSize;
  constexpr double kLatencyBytes = 24;
  const Load load = load_of(stream);
  const auto with = [&](double bytes) {
    return std::min(load.bits_per_second + 8 * bytes * load.packets_per_second, load.most_bits_per_second);
  };
  return {load.packets_per_second,
          std::max(with(kTagBytes), with(kTagBytes + kLatencyBytes) * kMostLinkShare / control::kMostShareWithHeaders)};
}

/// Nobody knows where a foreign stream comes in, so it is counted from the root down.
static void add_foreign(const Show& show, std::vector<LinkLoad>& loads) {
  std::set<std::pair<LinkId, StreamId>> counted;
  std::vector<Route> routes = backup_routes(show, true);
  for (const ForeignRoute& foreign : show.foreign_routes) routes.push_back(foreign.route);
  for (const Stream& stream : show.streams) {
    if (stream.feed && !stream.removed) routes.push_back({stream.sender, {foreign_source_of(stream).stream}});
  }
  for (const Route& route : routes) {
    const media::Stream& stream = route.media.stream;
    for (const Leg leg : kLegs) {
      for (auto link = uplink_of(show, route.receiver, leg); link;
           link = uplink_of(show, show.links[*link].upper.node, leg)) {
        if (counted.emplace(*link, stream.id).second) loads[*link][Direction::down] += load_of(stream);
      }
    }
  }
}

std::vector<LinkLoad> link_loads(const Show& show, std::span<const Route> routes) {
  std::vector<std::vector<NodeId>> receivers(show.streams.size());
  for (const Route& route : routes) receivers[route.media.stream.id].push_back(route.receiver);
  for (const Route& route : backup_routes(show)) receivers[route.media.stream.id].push_back(route.receiver);

  std::vector<LinkLoad> loads(show.links.size());
  std::vector<const Stream*> last_counted(2 * show.links.size());
  for (const Stream& stream : show.streams) {
    if (stream.removed) continue;
    const Load load = load_of(stream.media);
    const auto count = [&](Hop hop) {
      const Stream*& last = last_counted[2 * hop.link + static_cast<std::size_t>(hop.direction)];
      if (std::exchange(last, &stream) != &stream) loads[hop.link][hop.direction] += load;
    };
    for (const Leg leg : kLegs) {
      const LinkId own = *uplink_of(show, stream.sender, leg);
      count({own, Direction::up});
      for (const NodeId receiver : receivers[stream.media.id]) {
        for (const Hop hop : path_between(show, stream.sender, receiver, leg)) count(hop);
      }
    }
  }
  add_foreign(show, loads);
  return loads;
}

std::vector<Hop> overloaded(const Show& show, std::span<const LinkLoad> loads) {
  std::vector<Hop> hops;
  for (LinkId link = 0; link < loads.size(); ++link) {
    const double most = kMostLinkShare * static_cast<double>(show.links[link].bits_per_second);
    for (const Direction direction : {Direction::down, Direction::up}) {
      if (loads[link][direction].bits_per_second > most) hops.push_back({link, direction});
    }
  }
  return hops;
}

}  // namespace corvane::show
