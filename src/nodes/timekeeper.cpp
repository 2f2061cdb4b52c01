#include "nodes/timekeeper.hpp"

#include <algorithm>
#include <memory>

#include "base/random.hpp"
#include "timing/limits.hpp"
#include "timing/settings.hpp"

namespace corvane::nodes {
namespace {

constexpr Duration kLongestSilence = 800ms;

/// A little wider than the bound is, within its state, so that the report stays true while the bound jitters.
Duration with_headroom(const timing::ClockStatus& status) {
  if (status.bound == Duration::max()) return status.bound;
  const Duration wider = status.bound + status.bound / 4;
  if (status.state == timing::LockState::unlocked) return wider;
  const bool locked = status.state == timing::LockState::locked;
  return std::min(wider, timing::from_nanoseconds(locked ? timing::kLockedNs : timing::kHoldoverNs));
}

}  // namespace

Timekeeper::Timekeeper(const timing::Settings& settings, const platform::Platform& platform, TimingPorts& ports)
    : clock_(platform.clock),
      reporter_(platform.reporter),
      panel_(platform.panel),
      keys_(platform.keys),
      ports_(ports),
      entropy_(platform.entropy),
      serial_(platform.serial),
      carrier_(settings.ports.size()),
      reported_faults_(settings.role == timing::ClockRole::boundary ? 0 : settings.ports.size()),
      protocol_(settings, clock_.now(), clock_.calendar(), platform.entropy, *this),
      link_store_(platform.link_disk, clock_.now()),
      reference_due_(settings.has_reference ? clock_.now() : LocalTime::never()) {
  protocol_.set_serial(serial_);
  take_keys();
}

void Timekeeper::reconfigure(const timing::Settings& settings) {
  timing::can_change_live(protocol_.settings(), settings) ? protocol_.reconfigure(settings) : restart(settings);
}

void Timekeeper::restart(const timing::Settings& settings) {
  const Clocks former = clocks();
  timing::LinkMemory round_trips;
  protocol_.list_round_trips(round_trips);
  // As in PtpClock::reconfigure(), a renamed box keeps its vote.
  const timing::Settings& before = protocol_.settings();
  const bool could_vote = before.replacement == 0 || before.replacement == round_trips.completed_replacement;
  if (could_vote && before.identity == settings.identity &&
      timing::spare_number(before.replacement) == timing::spare_number(settings.replacement))
    round_trips.completed_replacement = settings.replacement;
  entropy_ = Random(entropy_).next();
  // The protocol's parts refer to one another, so it cannot be assigned.
  timing::Transmitter& transmitter = *this;
  std::destroy_at(&protocol_);
  std::construct_at(&protocol_, settings, clock_.now(), clock_.calendar(), entropy_, transmitter);
  protocol_.set_serial(serial_);
  protocol_.recall_round_trips(round_trips);
  take_keys();
  inherit(former);
  samples_ = former.samples;
  reference_due_ = settings.has_reference ? clock_.now() : LocalTime::never();
  for (PortId port = 0; port < carrier_.size(); ++port) {
    if (carrier_[port]) on_carrier(port, true);
  }
}

void Timekeeper::take_keys() {
  static_assert(control::Keyring::kMostInABox <= timing::kMostKeys);
  keys_taken_ = keys_.revision();
  std::vector<timing::Key> keys;
  for (const control::KeyGeneration& each : keys_.ring().generations) {
    if (keys_.ring().is_secret()) keys.push_back(each.plant);
  }
  protocol_.set_keys(std::move(keys));
}

void Timekeeper::on_datagram(PortId port, const wire::Datagram& datagram, LocalTime arrived) {
  if (link_store_.is_late(clock_.now())) return;
  if (!protocol_.on_message(port, datagram, arrived)) reporter_.discarded(port, platform::Discard::malformed);
}

void Timekeeper::on_departure(PortId port, platform::StampTag tag, LocalTime departed) {
  protocol_.on_departure(port, tag, departed);
}

void Timekeeper::on_carrier(PortId port, bool up) {
  carrier_[port] = up;
  protocol_.set_stamp_quality(port, clock_.stamp_quality(port));
  protocol_.on_carrier(port, up);
}

void Timekeeper::obey(platform::Press order) {
  reporter_.obeyed(order.button);
  switch (order.button) {
    case platform::Button::take_over:
      return protocol_.order_takeover(clock_.now());
    case platform::Button::found:
      return protocol_.order_founding(clock_.now());
    case platform::Button::declare_off:
      return protocol_.declare_missing_voters_off(clock_.now());
    case platform::Button::set_clock:
      if (timeline()) samples_.separate();
      return protocol_.order_set_clock();
    case platform::Button::accept_cable:
      return protocol_.accept_cable(order.port, clock_.now());
    case platform::Button::accept_reference:
      return protocol_.accept_reference();
  }
}

Timekeeper::Clocks Timekeeper::clocks() const {
  return {timeline() ? timeline() : inherited_.clock, samples_.count() ? samples_ : inherited_.samples};
}

void Timekeeper::inherit(const Clocks& clocks) {
  inherited_ = clocks;
  if (clocks.clock) protocol_.inherit(*clocks.clock);
}

LocalTime Timekeeper::run() {
  if (keys_taken_ != keys_.revision()) take_keys();
  const LocalTime now = clock_.now();
  if (protocol_.settings().role != timing::ClockRole::boundary) {
    for (PortId port = 0; port < carrier_.size(); ++port) protocol_.set_stamp_quality(port, clock_.stamp_quality(port));
  }
  const LocalTime disk_due = link_store_.run(protocol_, now);
  if (panel_ && !link_store_.is_opening(now))
    std::ranges::for_each(panel_->take(), [this](auto order) { obey(order); });
  if (now >= reference_due_) read_reference(now);
  const timing::PtpClock::Turn turn = protocol_.run(now);
  link_store_.save_declaration(protocol_, now);
  if (turn.judged || protocol_.has_heard_course() || now >= samples_.arrives_at()) steer(now, turn.steered);
  if (turn.judged) report(now);
  if (turn.judged) report_faults();
  return std::min({turn.next, protocol_.has_time() ? samples_.arrives_at() : LocalTime::never(), disk_due});
}

// The sample clock leaves the clock before that is stepped, and returns to it only after.
void Timekeeper::steer(LocalTime now, bool clock_changed) {
  if (protocol_.has_time() && !samples_.count()) samples_ = inherited_.samples;
  protocol_.steer_samples(samples_, now);
  if (!protocol_.has_time()) return;
  if (samples_.is_separate()) clock_.steer_samples(samples_.count(), samples_.renumbering());
  if (clock_changed) clock_.steer(*protocol_.timeline());
  if (!samples_.is_separate()) clock_.steer_samples(std::nullopt, {});
}

// A grandmaster has a turn in every interval, so the readings need no turns of their own.
void Timekeeper::read_reference(LocalTime now) {
  reference_due_ = now + timing::kInterval * 7 / 8;
  if (const auto reading = clock_.read_reference()) protocol_.on_reference(*reading);
}

void Timekeeper::report(LocalTime now) {
  timing::ClockStatus present = status();
  const bool covered = present.bound <= reported_.bound && present.bound >= reported_.bound / 2;
  present.bound = reported_.bound;
  if (reported_at_ && now - *reported_at_ < kLongestSilence && covered && present == reported_) return;
  reported_ = present;
  reported_.bound = with_headroom(status());
  reported_at_ = now;
  reporter_.clock_status(reported_);
}

void Timekeeper::report_faults() {
  for (PortId port = 0; port < reported_faults_.size(); ++port) {
    if (std::exchange(reported_faults_[port], fault(port)) != fault(port))
      reporter_.port_fault(port, fault(port), protocol_.settings().profile.domain);
  }
}

void Timekeeper::transmit(PortId port, const wire::Datagram& datagram, timing::Ticket ticket) {
  ports_.send_timing(port, datagram, ticket);
}

HostTimekeeper::HostTimekeeper(const timing::Settings& settings, const platform::Platform& platform,
                               platform::Network& network)
    : Timekeeper(settings, platform, *this), network_(network) {
  for (const std::uint16_t udp_port : {wire::ptp::kEventPort, wire::ptp::kGeneralPort}) {
    network_.listen(udp_port);
    for (const Leg leg : kLegs) network_.join(leg, {wire::ptp::kGroup, udp_port}, {});
  }
  if (settings.profile.election != timing::ElectionKind::stock) return;
  network_.listen(wire::ptp::kVoteGroup.port);
  for (const Leg leg : kLegs) network_.join(leg, wire::ptp::kVoteGroup, {});
}

void HostTimekeeper::send_timing(PortId port, const wire::Datagram& datagram, platform::StampTag tag) {
  network_.send(leg_of(port), {datagram.source, datagram.destination, network_.marks().timing, datagram.payload}, tag);
}

}  // namespace corvane::nodes
