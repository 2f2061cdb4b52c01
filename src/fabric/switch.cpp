#include "fabric/switch.hpp"

#include <algorithm>
#include <utility>

#include "base/assert.hpp"
#include "fabric/snooping.hpp"
#include "wire/classify.hpp"
#include "wire/ptp_management.hpp"

namespace corvane::nodes {
namespace {

using platform::Discard;

/// The preamble, the check sequence and the gap.
constexpr std::size_t kWireOverhead = 24;

/// Control traffic goes ahead of audio, and has long since been sent again by this age.
constexpr Duration kControlLifetime = 500ms;

/// With a TLV, even a Delay_Req can carry a claim. A management request ends at a boundary clock.
bool only_asks(Bytes payload, bool at_boundary_clock) {
  const auto message = wire::ptp::parse(payload);
  if (message && at_boundary_clock && wire::ptp::requested_id(*message)) return true;
  return message && message->type == wire::ptp::Type::delay_req && message->tlvs.empty();
}

}  // namespace

Switch::Switch(const SwitchConfig& config, const platform::Platform& platform, platform::Ports& ports)
    : is_managed_(config.ptp == timing::SwitchKind::boundary || !config.forwarding.lines.empty()),
      address_(config.address),
      forwarding_(config.forwarding),
      clock_(platform.clock),
      reporter_(platform.reporter),
      keys_(platform.keys),
      ports_(ports),
      kinds_(config.ports),
      serving_only_with_keys_(config.serving_only_with_keys),
      guards_(config.guards),
      carrier_(config.ports.size()),
      stations_(config.ports.size()),
      multicast_(config.ports, platform.entropy, *this),
      gauges_(config.ports.size()),
      gauged_at_(clock_.now()),
      network_(config.network),
      controllers_(config.controllers),
      status_reporter_(config.herald, ports.count(), platform, *this),
      timing_(config.timing),
      neighbours_(config.neighbours),
      store_(platform.disk, config.show, !config.forwarding.lines.empty()) {
  CORVANE_ASSERT(config.ports.size() == ports.count());
  guards_.resize(ports.count());
  TimingPorts& own = *this;
  timing::Transmitter& passed_on = *this;
  if (config.ptp == timing::SwitchKind::boundary) boundary_.emplace(config.timing, platform, own);
  if (config.ptp == timing::SwitchKind::transparent) transparent_.emplace(config.ports.size(), passed_on);
  if (config.forwarding.lines.empty()) return;
  control::SwitchHardware& hardware =
      status_reporter_.report().hardware.emplace(control::SwitchHardware{config.ptp, {}, config.bandwidth, config.mtu});
  std::ranges::transform(config.forwarding.lines, std::back_inserter(hardware.lines), &control::SwitchLine::name);
}

// Media is what a receiver has asked for: a group's members by their joins, and a feed's device by the show.
bool Switch::is_media(const wire::Frame& frame) const {
  const wire::Endpoint to = frame.datagram.destination;
  if (frame.content == wire::Content::igmp || Timekeeper::wants(frame.datagram)) return false;
  return fabric::is_only_for_members(to.address) || std::ranges::count(forwarding_.get().unicast_feeds, to) > 0;
}

[[gnu::flatten]] PortId* Switch::choose_ports(PortId ingress, Bytes bytes, PortId* ports) {
  const std::size_t size = bytes.size() + kWireOverhead;
  Gauge* const gauges = gauges_.data();
  gauges[ingress].bytes_in += size;
  const auto choose = [&](PortId port) {
    gauges[port].bytes_out += size;
    *ports++ = port;
  };
  const wire::Datagram datagram = wire::datagram_in(bytes);
  if (guards_[ingress].is_forged(wire::open_plain_udp(bytes)) ||
      !multicast_.forward(ingress, {datagram.destination.address, datagram.source.address}, choose)) {
    reporter_.discarded(ingress, Discard::unwanted);
  }
  return ports;
}

void Switch::on_frame(PortId port, Bytes bytes, LocalTime arrived) {
  has_news_ = true;
  gauges_[port].bytes_in += bytes.size() + kWireOverhead;
  const auto frame = ports_.open(bytes);
  if (!frame) return reporter_.discarded(port, Discard::malformed);
  if (frame->content == wire::Content::foreign || guards_[port].is_forged(*frame) ||
      (!is_media(*frame) && !guards_[port].has_room(arrived))) {
    return reporter_.discarded(port, Discard::unwanted);
  }
  if (frame->content == wire::Content::igmp) return on_igmp(port, *frame);
  if (Timekeeper::wants(frame->datagram)) return on_timing(port, *frame, bytes, arrived);
  // After a stall, a dead backlog would hold up the live streams on every port that it crossed.
  const Duration waited = clock_.now() - arrived;
  if (waited > std::min(audio_lifetime(), kControlLifetime)) [[unlikely]] {
    const wire::Traffic traffic = wire::traffic_of(frame->datagram.dscp, frame->datagram.destination.port, marks());
    if ((traffic == wire::Traffic::audio && waited > audio_lifetime()) ||
        (traffic == wire::Traffic::control && waited > kControlLifetime)) {
      return reporter_.discarded(port, Discard::unwanted);
    }
  }
  if (fabric::is_snooped(frame->datagram.destination.address)) return forward_multicast(port, *frame, bytes);
  if (frame->datagram.destination.address == address_) return on_own_datagram(port, *frame);
  forward_by_station(port, *frame, bytes);
  if (is_managed_ && frame->datagram.destination == wire::Endpoint{control::kBeaconGroup, control::kUdpPort})
    on_beacon(frame->datagram);
}

// A controller may run on a device's box, or be newer than this switch's file.
void Switch::on_beacon(const wire::Datagram& datagram) {
  if (const std::optional<Uid> controller = status_reporter_.on_beacon(network_, datagram))
    heard_controllers_.learn(*controller, network_, datagram.source.address, clock_.now());
}

void Switch::on_own_datagram(PortId port, const wire::Frame& frame) {
  stations_.learn(frame.source, port);
  if (!RouteOutlet::wants(frame.datagram) ||
      !status_reporter_.on_datagram(frame.datagram, boundary_ ? &*boundary_ : nullptr)) {
    reporter_.discarded(port, Discard::unwanted);
  }
  if (auto settings = status_reporter_.take_settings()) store_.offer(std::move(*settings));
}

LocalTime Switch::keep_settings() {
  const LocalTime due = store_.run(clock_.now());
  if (const control::SwitchSettings* settings = store_.take_news()) follow(*settings);
  if (std::exchange(status_reporter_.report().saved_settings, store_.saved()) != store_.saved())
    status_reporter_.hurry();
  return std::min(due, forwarding_.run(clock_.now()));
}

void Switch::follow(const control::SwitchSettings& settings) {
  control::Forwarding of_old_format = forwarding_.get();
  if (settings.latency > 0ns) of_old_format.latency = of_old_format.latency.with(settings.latency);
  forwarding_.follow(settings.forwarding.value_or(of_old_format), clock_.now());
  timing_.stamp_noise = settings.timing.stamp_noise;
  timing_.profile = settings.timing.profile;
  serving_only_with_keys_.clear();
  for (PortId port = 0; port < neighbours_.size(); ++port) {
    if (std::ranges::count(settings.refused_with_keys, neighbours_[port]) > 0) serving_only_with_keys_.push_back(port);
    const auto found = std::ranges::find(settings.neighbours, neighbours_[port]);
    if (found != settings.neighbours.end())
      timing_.ports[port] = settings.timing.ports[static_cast<std::size_t>(found - settings.neighbours.begin())];
  }
  if (!boundary_) return;
  boundary_->reconfigure(timing_);
  const auto is_known = [this](Uid neighbour) {
    return neighbour == 0 || std::ranges::count(neighbours_, neighbour) > 0;
  };
  const bool knows_all = std::ranges::all_of(settings.neighbours, is_known);
  shows_neighbours_ = knows_all && settings.neighbours != neighbours_ ? settings.neighbours : std::vector<Uid>();
}

// This switch was cabled from a file. The controllers read its report by the port numbers of their stored show.
void Switch::send_status() {
  if (shows_neighbours_.empty()) return status_reporter_.send();
  auto& reports = status_reporter_.report().ports;
  auto own = std::exchange(reports, {});
  reports.resize(shows_neighbours_.size());
  for (std::size_t port = 0; port < own.size(); ++port) {
    const auto found = std::ranges::find(shows_neighbours_, neighbours_[port]);
    if (found != shows_neighbours_.end())
      reports[static_cast<std::size_t>(found - shows_neighbours_.begin())] = own[port];
  }
  status_reporter_.send();
  reports = std::move(own);
}

bool Switch::serves_only(PortId port) const {
  return std::ranges::count(forwarding_.get().refused_clocks, neighbours_[port]) > 0 ||
         (keys_.ring().is_secret() && std::ranges::count(serving_only_with_keys_, port) > 0);
}

// This is the only place where the switch treats PTP unlike other traffic.
void Switch::on_timing(PortId port, const wire::Frame& frame, Bytes bytes, LocalTime arrived) {
  if (serves_only(port) && !only_asks(frame.datagram.payload, boundary_.has_value())) {
    return reporter_.discarded(port, Discard::unwanted);
  }
  if (!boundary_ && !transparent_) return forward_by_station(port, frame, bytes);
  stations_.learn(frame.source, port);
  if (boundary_) return boundary_->on_datagram(port, frame.datagram, arrived);
  if (!transparent_->on_message(port, frame.datagram, arrived)) reporter_.discarded(port, Discard::malformed);
}

void Switch::on_igmp(PortId port, const wire::Frame& frame) {
  const auto message = wire::IgmpMessage::parse(frame.datagram.payload);
  if (!message) return reporter_.discarded(port, Discard::malformed);
  stations_.learn(frame.source, port);
  if (!multicast_.on_igmp(port, *message, clock_.now())) reporter_.discarded(port, Discard::unwanted);
}

void Switch::forward_multicast(PortId ingress, const wire::Frame& frame, Bytes bytes) {
  const wire::Membership packet{frame.datagram.destination.address, frame.datagram.source.address};
  const auto copy_to = [&](PortId port) { pass_on(port, bytes); };
  if (!multicast_.forward(ingress, packet, copy_to)) reporter_.discarded(ingress, Discard::unwanted);
}

// Flooding what it has not learned is what lets unicast cross a switch from the moment that it restarts.
void Switch::forward_by_station(PortId ingress, const wire::Frame& frame, Bytes bytes) {
  stations_.learn(frame.source, ingress);
  if (const auto known = stations_.port_of(frame.destination)) {
    if (*known == ingress) return reporter_.discarded(ingress, Discard::unwanted);
    return pass_on(*known, bytes);
  }
  // One of our own hosts has one address, so once that is learned, its port has nothing more to find. Otherwise every
  // device's reports to a controller that has not spoken yet would reach every other device.
  const bool to_one = !frame.destination.is_group();
  for (PortId port = 0; port < carrier_.size(); ++port) {
    if (port != ingress && carrier_[port] && !(to_one && is_taken(port))) pass_on(port, bytes);
  }
}

void Switch::pass_on(PortId port, Bytes frame) {
  gauges_[port].bytes_out += frame.size() + kWireOverhead;
  ports_.send(port, frame, platform::kNoStamp);
}

void Switch::on_departure(PortId port, platform::StampTag tag, LocalTime departed) {
  has_news_ = true;
  if (boundary_) boundary_->on_departure(port, tag, departed);
  if (transparent_) transparent_->on_departure(port, tag, departed);
}

void Switch::on_carrier(PortId port, bool up) {
  has_news_ = true;
  carrier_[port] = up;
  multicast_.on_carrier(port, up, clock_.now());
  if (boundary_) boundary_->on_carrier(port, up);
  if (transparent_) transparent_->on_carrier(port, up);
  status_reporter_.on_carrier(port, up);
}

LocalTime Switch::run() {
  has_news_ = false;
  const LocalTime disk_due = is_managed_ ? keep_settings() : LocalTime::never();
  const LocalTime timing_due = boundary_ ? boundary_->run() : LocalTime::never();
  if (boundary_ ? status_reporter_.has_news(*boundary_) : is_managed_ && clock_.now() >= status_reporter_.due()) {
    gauge_ports();
    send_status();
  }
  return std::min(
      {disk_due, timing_due, multicast_.run(clock_.now()), is_managed_ ? status_reporter_.due() : LocalTime::never()});
}

void Switch::gauge_ports() {
  if (clock_.now() - gauged_at_ < control::kStatusReportInterval) return;
  const double elapsed = seconds(clock_.now() - std::exchange(gauged_at_, clock_.now()));
  const auto rate = [&](std::uint64_t bytes) {
    return static_cast<std::uint64_t>(8 * static_cast<double>(bytes) / elapsed);
  };
  for (PortId port = 0; port < gauges_.size(); ++port) {
    const Gauge gauge = std::exchange(gauges_[port], {});
    status_reporter_.report().ports[port].bits_in = rate(gauge.bytes_in);
    status_reporter_.report().ports[port].bits_out = rate(gauge.bytes_out);
  }
}

void Switch::send(Leg leg, Uid to, Bytes datagram) {
  if (leg != network_) return;
  const std::optional<wire::Ipv4> heard = heard_controllers_.find(to, leg);
  const wire::Endpoint controller{heard ? *heard : controllers_.at(to)[leg], control::kUdpPort};
  wire::FrameBuffer buffer;
  const Bytes frame =
      wire::build_udp_frame(buffer, {{address_, control::kUdpPort}, controller, marks().control, datagram});
  const std::optional<PortId> known = stations_.port_of(wire::mac_of(controller.address));
  if (known) return pass_on(*known, frame);
  for (PortId port = 0; port < carrier_.size(); ++port) {
    if (carrier_[port] && !is_taken(port)) pass_on(port, frame);
  }
}

void Switch::send_timing(PortId port, const wire::Datagram& datagram, platform::StampTag tag) {
  wire::Datagram addressed = datagram;
  addressed.source.address = address_;
  addressed.dscp = marks().timing;
  transmit(port, addressed, tag);
}

void Switch::transmit(PortId port, const wire::Datagram& datagram, timing::Ticket ticket) {
  wire::FrameBuffer buffer;
  ports_.send(port, wire::build_udp_frame(buffer, datagram), ticket);
}

void Switch::send_igmp(PortId port, wire::Ipv4 destination, Bytes message) {
  wire::FrameBuffer buffer;
  ports_.send(port, wire::build_igmp_frame(buffer, address_, destination, message), platform::kNoStamp);
}

}  // namespace corvane::nodes
