#include "show/catch_up.hpp"

#include <algorithm>
#include <limits>
#include <map>
#include <set>
#include <utility>

#include "show/traffic.hpp"

namespace corvane::show {
namespace {

/// A backlog may fill this share of a link. The rest is for timing and control.
constexpr double kCatchUpShare = 0.98;

using Lane = std::pair<LinkId, Direction>;

std::uint32_t percent(double speed) { return static_cast<std::uint32_t>(100 * std::clamp(speed, 1.0, 1e6)); }

double room_of(const Link& link) { return kCatchUpShare * static_cast<double>(link.bits_per_second); }

/// At this speed all the show's streams together fit its slowest link, even if all their senders wake at once.
double safe_speed(const Show& show) {
  double all = 0;
  for (const Stream& stream : show.streams) all += stream.removed ? 0 : load_of(stream.media).bits_per_second;
  for (const auto& [label, route] : show.foreign_routes) all += load_of(route.media.stream).bits_per_second;
  double room = std::numeric_limits<double>::max();
  for (const Link& link : show.links) room = link.removed ? room : std::min(room, room_of(link));
  return room / std::max(all, 1.0);
}

/// By NodeId: the bits each second that the node puts on each lane, under the show's routes.
std::vector<std::map<Lane, double>> shares_of_senders(const Show& show) {
  std::vector<std::set<NodeId>> receivers(show.streams.size());
  for (const Route& route : show.routes) receivers[route.media.stream.id].insert(route.receiver);

  std::vector<std::map<Lane, double>> shares(show.nodes.size());
  for (const Stream& stream : show.streams) {
    if (stream.removed) continue;
    std::set<Lane> lanes;
    for (const Leg leg : kLegs) {
      lanes.emplace(*uplink_of(show, stream.sender, leg), Direction::up);
      for (const NodeId receiver : receivers[stream.media.id]) {
        for (const Hop hop : path_between(show, stream.sender, receiver, leg)) lanes.emplace(hop.link, hop.direction);
      }
    }
    const double rate = load_of(stream.media).bits_per_second;
    for (const Lane& lane : lanes) shares[stream.sender][lane] += rate;
  }
  return shares;
}

}  // namespace

std::vector<media::CatchUpLimits> catch_up_limits(const Show& show) {
  const std::vector<LinkLoad> loads = link_loads(show, show.routes);
  const std::uint32_t safe = percent(safe_speed(show));
  std::vector<media::CatchUpLimits> limits;
  for (const auto& shares : shares_of_senders(show)) {
    double most = std::numeric_limits<double>::max();
    for (const auto& [lane, share] : shares) {
      const double spare = room_of(show.links[lane.first]) - loads[lane.first][lane.second].bits_per_second;
      most = std::min(most, 1 + spare / share);
    }
    limits.push_back(shares.empty() ? media::CatchUpLimits{} : media::CatchUpLimits{safe, percent(most)});
  }
  return limits;
}

}  // namespace corvane::show
