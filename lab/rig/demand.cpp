#include "rig/demand.hpp"

#include <algorithm>

#include "show/backups.hpp"
#include "show/census.hpp"
#include "show/latency.hpp"

namespace corvane::rig {
namespace {

/// The longest stalls that lose nothing. Frames that have waited longer are too late to play, but files can be slow.
constexpr Duration kNodeStall = 300ms;
constexpr Duration kScribeStall = 3s;

/// A path between machines that has stalled gives up all that it held at once.
constexpr Duration kLongestBacklog = 1200ms;

/// A switch holds what comes up to 10 ms early. A sender holds its own while a fault delays them, or while it is
/// stalled.
constexpr Duration kSwitchHolds = 20ms;
constexpr Duration kSenderHolds = 150ms;
constexpr std::size_t kSpareFrames = 128;

/// After a stall it takes a gulp from its uplink while the last still waits for a slow port.
constexpr std::size_t kSpareFramesForASwitch = 1024;

constexpr double kRecordBytes = 64;
constexpr std::size_t kHeapBytesForARoute = 32 << 10;

/// Faults and control traffic are not in the show's loads.
constexpr std::size_t kSpareBacklogBytes = 2 << 20;
constexpr std::size_t kSpareEvidenceBytes = 512 << 10;
constexpr std::size_t kSpareRingBytes = 128 << 10;
constexpr std::size_t kSpareRingBytesForAnOutput = 16 << 10;
constexpr std::size_t kSpareRingBytesForATrunk = 4 << 20;

struct Traffic {
  show::Load in;
  show::Load out;
  double packets_played = 0;
};

std::vector<Traffic> traffic_of(const show::Show& show) {
  std::vector<Traffic> traffic(show.nodes.size());
  const std::vector<show::LinkLoad> loads = show::link_loads(show, show.routes);
  for (LinkId link = 0; link < loads.size(); ++link) {
    for (const show::Direction direction : {show::Direction::down, show::Direction::up}) {
      traffic[show.links[link].from(direction).node].out += loads[link][direction];
      traffic[show.links[link].to(direction).node].in += loads[link][direction];
    }
  }
  for (const show::Route& route : routes_and_backups(show)) {
    traffic[route.receiver].packets_played += show::load_of(route.media.stream).packets_per_second;
  }
  return traffic;
}

/// What live patching can add at a node: the widest stream that it can play, on each output. A switch counts one.
show::Load most_added(const show::Node& node, const show::Load& widest_audio, const show::Load& widest_video) {
  const bool is_switch = node.role == show::Role::network_switch;
  const show::Load& widest = node.displays > 0 || (is_switch && widest_video.streams > 0) ? widest_video : widest_audio;
  const int streams = is_switch ? 1 : node.outputs;
  return {.packets_per_second = streams * widest.packets_per_second,
          .bits_per_second = streams * widest.bits_per_second};
}

Demand demand_of(show::Role role, const Traffic& traffic, const show::Load& added) {
  const double packets = traffic.in.packets_per_second + traffic.out.packets_per_second;
  const bool is_switch = role == show::Role::network_switch;
  // At worst every packet that leaves is harmed, and each harm is a record.
  const double records = traffic.packets_played + traffic.out.packets_per_second / (is_switch ? 4 : 1);
  const double frames = traffic.in.packets_per_second * seconds(kSwitchHolds) +
                        (is_switch ? 0 : traffic.out.packets_per_second * seconds(kSenderHolds));
  const double bits_in = traffic.in.bits_per_second + kLegs.size() * added.bits_per_second;
  const auto evidence_for = [](double records_per_second) {
    return static_cast<std::size_t>(records_per_second * kRecordBytes * seconds(kScribeStall));
  };
  return {
      .cores = show::busy_cores(role, packets),
      .packets_per_second = packets,
      .frames = (is_switch ? kSpareFramesForASwitch : kSpareFrames) + static_cast<std::size_t>(frames),
      .backlog_bytes = kSpareBacklogBytes + static_cast<std::size_t>(bits_in / 8 * seconds(kNodeStall)),
      .evidence_bytes = kSpareEvidenceBytes + evidence_for(records),
      .evidence_reserve = evidence_for(added.packets_per_second),
  };
}

}  // namespace

std::vector<Demand> demands_of(const show::Show& show) {
  const std::vector<Traffic> traffic = traffic_of(show);
  show::Load widest_audio;
  show::Load widest_video;
  for (const show::Stream& stream : show.streams) {
    show::Load& widest = std::holds_alternative<media::VideoFormat>(stream.media.format) ? widest_video : widest_audio;
    widest = std::ranges::max(widest, show::load_of(stream.media), {}, &show::Load::bits_per_second);
  }
  std::vector<Demand> demands;
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    const show::Load added = most_added(show.nodes[node], widest_audio, widest_video);
    demands.push_back(demand_of(show.nodes[node].role, traffic[node], added));
  }
  return demands;
}

std::size_t heap_bytes_of(const show::Show& show, NodeId node) {
  const bool has_all = show.nodes[node].role == show::Role::controller;
  const auto has = [&](const show::Route& route) { return has_all || route.receiver == node; };
  return kHeapBytesForARoute * static_cast<std::size_t>(std::ranges::count_if(show.routes, has));
}

RingSize ring_size(const show::Show& show, show::Hop hop, const show::Load& load) {
  const show::Link& link = show.links[hop.link];
  const show::Role below = show.nodes[link.lower.node].role;
  const bool trunk = below != show::Role::device && below != show::Role::grandmaster;  // or talks to everyone at once
  const std::size_t outputs = show.nodes[link.to(hop.direction).node].outputs;
  const std::size_t spare = trunk ? kSpareRingBytesForATrunk : kSpareRingBytes + outputs * kSpareRingBytesForAnOutput;
  const Duration backlog = std::min(show::latencies(show).longest + 20ms, kLongestBacklog);
  const auto bytes_at = [&](double bits_per_second) {
    return static_cast<std::size_t>(bits_per_second / 8 * seconds(backlog));
  };
  return {spare + bytes_at(load.bits_per_second), bytes_at(static_cast<double>(link.bits_per_second)), backlog};
}

}  // namespace corvane::rig
