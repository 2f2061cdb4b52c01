#include "assembly/timing_settings.hpp"

#include <xxhash.h>

#include <algorithm>
#include <numeric>

#include "base/random.hpp"
#include "show/identity.hpp"
#include "show/voters.hpp"
#include "timing/settings.hpp"

namespace corvane::assembly {
namespace {

// Of the luckiest kernel stamps: their spread, and how much slower one end's core can stay than the other's.
constexpr Duration kKernelNoise = 10ns;
constexpr Duration kKernelAsymmetry = 10ns;

/// Heat is slow to stand out of their noise, so the servo is kept loose enough to follow it without being surprised.
constexpr double kKernelWanderPpb = 12;

/// What the way through the kernel may add to a round trip, between the stamps: from 170 to 570 ns on the hosts that we
/// measured. Half of what a host leaves unused could hide a delay one way.
constexpr Duration kKernelRoundTrip = 700ns;

timing::ClockRole clock_role(const show::Node& node) {
  if (node.is_grandmaster()) return timing::ClockRole::candidate;
  return node.role == show::Role::network_switch ? timing::ClockRole::boundary : timing::ClockRole::device;
}

NodeId far_end(const show::Link& link, NodeId node) {
  return link.upper.node == node ? link.lower.node : link.upper.node;
}

Duration inward_calibration(const show::Link& link, NodeId node) {
  return link.lower.node == node ? link.calibration : -link.calibration;
}

/// By what the clocks are told, which is not the cable's true asymmetry.
Duration declared_round_trip(const show::Link& link) {
  return from_seconds(2 * link.length_m * show::kSecondsPerMetre) + std::chrono::abs(link.calibration);
}

/// A removed host goes on keeping time, so its last cables count. Any other removed cable could close a ring.
bool carries_time(const show::Show& show, LinkId id) {
  const show::Link& link = show.links[id];
  const show::Node& lower = show.nodes[link.lower.node];
  return !link.removed ||
         (lower.removed && lower.role != show::Role::network_switch && lower.ports[port_of(link.network)] == id);
}

/// How far over its declared round trip a cable between two clocks may be.
Duration allowance_for(const show::Show& show) {
  return show.has_kernel_stamps && !show.surveyed ? kKernelRoundTrip : 0ns;
}

/// Follows every path from `node`, which was reached by `came_by`, for as long as the switches forward PTP.
/// `path` adds up the cables so far.
void explore(const show::Show& show, NodeId node, LinkId came_by, int depth, timing::Cabling path,
             timing::PortSettings& port) {
  port.unaware_between |= show.links[came_by].tunnelled;
  path.round_trip += declared_round_trip(show.links[came_by]) + show.timing.uncalibrated;
  if (depth > 1) path.further_calibration -= inward_calibration(show.links[came_by], node);
  if (!show.nodes[node].forwards_ptp()) {
    path.to = show::identity_of(show.nodes[node]);
    if (depth == 1) path.allowance = allowance_for(show);
    port.cabling.push_back(path);
    return;
  }
  port.switches_between = std::max(port.switches_between, depth);
  port.unaware_between |= show.nodes[node].ptp == timing::SwitchKind::unaware;
  // Any clock may be in an undescribed network. Only the grandmasters are listed, before one entry for all the rest.
  const bool undescribed = show.nodes[node].undescribed;
  for (const LinkId link : show.nodes[node].ports) {
    const NodeId next = far_end(show.links[link], node);
    if (link != came_by && carries_time(show, link) && (!undescribed || show.nodes[next].is_grandmaster()))
      explore(show, next, link, depth + 1, path, port);
  }
  if (undescribed) port.cabling.push_back(path);
}

timing::PortSettings port_settings(const show::Show& show, NodeId node, LinkId link) {
  timing::PortSettings port;
  explore(show, far_end(show.links[link], node), link, 1, {}, port);
  port.calibration = inward_calibration(show.links[link], node);
  const NodeId lower = show.links[link].lower.node;
  if (port.switches_between == 0 && show.nodes[lower].role == show::Role::network_switch) {
    port.tie = lower == node ? timing::Tie::follow : timing::Tie::serve;
  }
  if (show.nodes[node].votes() && lower == node) {
    port.far_clock = show::identity_of(show.nodes[show.links[link].upper.node]);
    port.far_port = static_cast<std::uint16_t>(show.links[link].upper.port + 1);
  }
  return port;
}

bool is_device(const show::Node& node) { return node.role == show::Role::device && !node.removed; }

template <class Value>
std::uint16_t rank_among(const std::vector<Value>& sorted, Value value) {
  return static_cast<std::uint16_t>(std::ranges::lower_bound(sorted, value) - sorted.begin());
}

/// The frame rate of the show's first picture, in lowest terms, or 25 a second if it has none.
std::pair<std::uint32_t, std::uint32_t> system_frame_rate(const show::Show& show) {
  for (const show::Stream& stream : show.streams) {
    const auto* video = std::get_if<media::VideoFormat>(&stream.media.format);
    if (!video || stream.removed) continue;
    const auto common = std::gcd(video->rate_numerator, video->rate_denominator);
    return {video->rate_numerator / common, video->rate_denominator / common};
  }
  return {25, 1};
}

}  // namespace

TimingSource::TimingSource(const show::Show& show)
    : show_(show), common_{.stamp_noise = show.stamp_noise, .profile = show.timing} {
  // Stamps of another kind give other round trips too.
  common_.profile.venue =
      XXH3_64bits_withSeed(show.venue.data(), show.venue.size(), static_cast<int>(show.timing.filter));
  for (NodeId id = 0; id < show.nodes.size(); ++id) {
    const show::Node& node = show.nodes[id];
    if (is_device(node)) {
      devices_.push_back(show::identity_of(node));
      ++common_.pledgers.count;
      common_.pledgers.list += Random(devices_.back()).next();
    }
    if (node.is_grandmaster()) {
      grandmasters_.push_back(id);
      has_seatless_spare_ |= !node.votes() && !node.box.empty();
    }
    if (!node.votes()) continue;
    common_.replaced_seats |= timing::seat_mark(node.seat, node.replacement);
    common_.added_voters += node.is_added_voter;
    if (node.is_added_voter) continue;
    ++common_.voters;
    common_.voter_list += Random(show::identity_of(node)).fork(node.seat).next();
  }
  std::ranges::sort(devices_);
  common_.has_devices = !devices_.empty();
  common_.shows_copies = common_.voters > timing::kMostHeldSeats && show::deciding_seats(show) == common_.voters;
  // A ballot shares its datagram with a declaration, which has a bit for each voter.
  has_pledgers_ = 2 * common_.voters + common_.pledgers.count <= 2 * timing::kMostVotersToDeclare;
  if (!has_pledgers_) common_.pledgers = {};
}

timing::Settings TimingSource::of(NodeId node) const {
  const show::Node& self = show_.nodes[node];
  timing::Settings settings = common_;
  settings.identity = show::identity_of(self);
  settings.role = clock_role(self);
  settings.priority1 = self.priority1;
  settings.priority2 = self.priority2;
  settings.has_reference = self.reference;
  if (show_.timing.standard == timing::Standard::st2059_2 && self.is_grandmaster())
    std::tie(settings.profile.frame_rate_numerator, settings.profile.frame_rate_denominator) = system_frame_rate(show_);
  for (const LinkId link : self.ports) settings.ports.push_back(port_settings(show_, node, link));
  if (self.votes()) settings.voter = self.seat;
  settings.replacement = self.replacement;
  // By position, which an edit keeps. No count is given while a grandmaster could be doubled by a box with no seat.
  if (self.is_grandmaster()) settings.grandmaster = rank_among(grandmasters_, node);
  if ((self.votes() || self.is_grandmaster()) && !has_seatless_spare_)
    settings.grandmasters = static_cast<decltype(settings.grandmasters)>(grandmasters_.size());
  // In the order of their identities, which every version of the show that has the same devices agrees on.
  if (has_pledgers_ && is_device(self)) settings.pledgers.own = rank_among(devices_, settings.identity);
  return settings;
}

timing::Settings timing_settings(const show::Show& show, NodeId node) { return TimingSource(show).of(node); }

std::vector<Uid> neighbours_of(const show::Show& show, NodeId node) {
  std::vector<Uid> neighbours;
  for (const LinkId id : show.nodes[node].ports)
    neighbours.push_back(show.links[id].removed ? 0 : show.nodes[far_end(show.links[id], node)].uid);
  return neighbours;
}

show::Show with_kernel_stamps(show::Show show) {
  show.has_kernel_stamps = true;
  show.stamp_noise = kKernelNoise;
  show.timing.wander_ppb = std::max(show.timing.wander_ppb, kKernelWanderPpb);
  show.timing.uncalibrated += kKernelAsymmetry;
  if (show.timing.filter == timing::FilterKind::levels) show.timing.filter = timing::FilterKind::lucky;
  return show;
}

}  // namespace corvane::assembly
