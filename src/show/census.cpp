#include "show/census.hpp"

#include <algorithm>
#include <cmath>

#include "show/traffic.hpp"

namespace corvane::show {
namespace {

// Fitted to the rig's processes in journal/rig-full-size.md.
constexpr double kCoresForEachHost = 0.009;
constexpr double kCoresForEachSwitch = 0.025;
constexpr double kSecondsForEachCrossing = 1.4e-6;
constexpr double kHeadroom = 1.25;

std::size_t switches_above(const Show& show, NodeId node, Leg network) {
  std::size_t count = 0;
  for (; const auto link = uplink_of(show, node, network); ++count) node = show.links[*link].upper.node;
  return count;
}

}  // namespace

double Census::busy_cores() const {
  return kCoresForEachHost * static_cast<double>(processes() - switches) +
         kCoresForEachSwitch * static_cast<double>(switches) + kSecondsForEachCrossing * crossings_per_second;
}

double busy_cores(Role role, double packets_per_second) {
  const double awake = role == Role::network_switch ? kCoresForEachSwitch : kCoresForEachHost;
  return awake + kSecondsForEachCrossing / 2 * packets_per_second;
}

unsigned Census::cores_needed() const { return static_cast<unsigned>(std::ceil(busy_cores() * kHeadroom)); }

Census census_of(const Show& show) {
  const auto count = [&](Role role) {
    return static_cast<std::size_t>(std::ranges::count(show.nodes, role, &Node::role));
  };
  Census census{.devices = count(Role::device),
                .switches = count(Role::network_switch),
                .grandmasters = count(Role::grandmaster),
                .controllers = count(Role::controller),
                .routes = show.routes.size()};
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    for (const Leg leg : kLegs) census.tiers = std::max(census.tiers, switches_above(show, node, leg));
  }
  for (const Stream& stream : show.streams) {
    const bool is_audio = std::holds_alternative<media::AudioFormat>(stream.media.format);
    ++(is_audio ? census.audio_streams : census.video_streams);
    (is_audio ? census.audio_packets_per_second : census.video_packets_per_second) +=
        load_of(stream.media).packets_per_second;
  }
  const std::vector<LinkLoad> loads = link_loads(show, show.routes);
  for (LinkId link = 0; link < loads.size(); ++link) {
    census.crossings_per_second += loads[link].down.packets_per_second + loads[link].up.packets_per_second;
    if (show.nodes[show.links[link].lower.node].role == Role::device) {
      census.deliveries_per_second += loads[link].down.packets_per_second;
    }
  }
  return census;
}

}  // namespace corvane::show
