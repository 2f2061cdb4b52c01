#include "show/budget.hpp"

#include <algorithm>

#include "control/plant.hpp"
#include "media/packet_time.hpp"
#include "show/latency.hpp"
#include "show/traffic.hpp"

namespace corvane::show {
namespace {

constexpr double kMostSecondsPerMetre = 5e-9;
constexpr Duration kShortestPacket = 125us;

Budget transit(const Show& show, const std::vector<Hop>& path, const std::vector<LinkLoad>& loads) {
  Budget budget{.hops = path.size()};
  for (const Hop hop : path) {
    const Link& link = show.links[hop.link];
    const auto bytes = static_cast<double>(loads[hop.link][hop.direction].audio_bytes);
    budget.cable += cable_time(link);
    budget.queueing += control::queueing_time(bytes, static_cast<double>(link.bits_per_second));
  }
  return budget;
}

}  // namespace

Duration cable_time(const Link& link) {
  return from_seconds(link.length_m * kMostSecondsPerMetre) + std::chrono::abs(link.asymmetry);
}

Duration packet_time(const Show& show) {
  Duration longest{};
  for (const Stream& stream : show.streams) longest = std::max(longest, media::audio_packet_time(stream.media.format));
  return longest == 0ns ? 1ms : longest;
}

std::vector<Duration> packet_times(const Show& show) {
  std::vector<Duration> times(show.nodes.size(), kShortestPacket);
  for (const Route& route : show.all_routes()) {
    Duration& longest = times[route.receiver];
    longest = std::max(longest, media::audio_packet_time(route.media.stream.format));
    if (route.media.backup) longest = std::max(longest, media::audio_packet_time(route.media.backup->stream.format));
  }
  return times;
}

std::vector<Budget> latency_budgets(const Show& show, const std::vector<Route>& routes) {
  const std::vector<LinkLoad> loads = link_loads(show, routes);
  std::vector<Budget> worst(show.nodes.size());
  for (std::size_t index = 0; index < routes.size(); ++index) {
    const NodeId receiver = routes[index].receiver;
    const media::Route& route = routes[index].media;
    if (!std::holds_alternative<media::AudioFormat>(route.stream.format)) continue;
    for (const Leg leg : kLegs) {
      Budget budget = transit(show, path_between(show, show.streams[route.stream.id].sender, receiver, leg), loads);
      budget.packet = media::audio_packet_time(route.stream.format);
      budget.skew = skew_window_of(show, receiver);
      budget.route = index;
      budget.network = leg;
      if (budget.needed() > worst[receiver].needed()) worst[receiver] = budget;
    }
  }
  return worst;
}

std::vector<LatencyGroup> latency_groups(const Show& show, const std::vector<Budget>& budgets) {
  std::vector<LatencyGroup> groups{{show.latency, {.packet = packet_time(show), .skew = show.skew_window}}};
  std::map<std::pair<Duration, Duration>, std::size_t> places{{{show.latency, show.skew_window}, 0}};
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    if (show.nodes[node].outputs == 0 || show.nodes[node].removed) continue;
    const Duration latency = latency_of(show, node);
    const Duration skew = skew_window_of(show, node);
    const auto [place, is_new] = places.try_emplace({latency, skew}, groups.size());
    if (is_new) groups.push_back({latency, {.packet = kShortestPacket, .skew = skew}});
    LatencyGroup& group = groups[place->second];
    group.receivers.push_back(node);
    const Budget& budget = budgets[node];
    if (budget.route && (!group.budget.route || budget.needed() > group.budget.needed())) group.budget = budget;
  }
  return groups;
}

}  // namespace corvane::show
