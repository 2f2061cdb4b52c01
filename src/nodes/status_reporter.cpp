#include "nodes/status_reporter.hpp"

#include <algorithm>

#include "base/random.hpp"
#include "timing/limits.hpp"

namespace corvane::nodes {
namespace {

constexpr Duration kLookInterval = 100ms;

/// Long enough for its links to have made a round trip, so that its first status report blames none of them.
constexpr Duration kWarmUp = 400ms;

/// An order that names an older status report than this has been held up, and its operator has stopped waiting.
constexpr std::uint64_t kOldestOrder = 8;

/// No card's stamps are this noisy.
constexpr Duration kSoftwareNoise = 1us;

}  // namespace

StatusReporter::StatusReporter(const StatusReporterConfig& config, PortId ports, const platform::Platform& platform,
                               control::Outlet& outlet)
    : clock_(platform.clock),
      keys_(platform.keys),
      transport_(config.node, outlet, config.show),
      dark_since_(ports, clock_.now()) {
  Random random(~platform.entropy);
  transport_.set_life(report().life = random.next() | 1);
  report().ports.resize(ports);
  report().build = platform.build;
  if (keys_.ring().is_secret()) report().echo = 0;
  // A plant powers up all at once, and must not report all at once.
  first_delay_ = kWarmUp + from_seconds(random.uniform() * seconds(control::kStatusReportInterval));
  set_controllers(config.controllers);
}

void StatusReporter::set_controllers(std::vector<Uid> controllers) {
  if (controllers_.empty() && !controllers.empty()) look_at_ = send_at_ = clock_.now() + first_delay_;
  controllers_ = std::move(controllers);
}

void StatusReporter::on_carrier(PortId port, bool up) {
  report().ports[port].carrier = up;
  if (!up) dark_since_[port] = clock_.now();
}

bool StatusReporter::hear(const control::Order& order) {
  if (order.life != report().life || report().sequence - order.sequence > kOldestOrder) return false;
  if (order.button != control::Order::kChallenge) return true;
  if (std::exchange(report().echo, order.id) != order.id) hurry();
  return false;
}

void StatusReporter::obey(const control::Order& order, Timekeeper& timekeeper) {
  if (!hear(order)) return;
  const bool fresh = order.sequence > obeyed_after_;
  const bool valid = order.button < platform::kButtonWords.size() && order.port < report().ports.size();
  if (!fresh || !valid || order.id == report().last_order) return;
  // The controller sends it again, and its operator is told that it is pending.
  if (!timekeeper.can_obey(static_cast<platform::Button>(order.button))) return;
  report().last_order = order.id;
  obeyed_after_ = report().sequence;
  look_at_ = send_at_ = clock_.now();
  timekeeper.obey_once(order.id, {static_cast<platform::Button>(order.button), order.port});
}

bool StatusReporter::on_datagram(const wire::Datagram& datagram, Timekeeper* timekeeper) {
  const control::ControlTransport::Delivery delivery = transport_.receive(datagram.payload);
  const auto* order =
      delivery.authentic && delivery.message ? std::get_if<control::Order>(&*delivery.message) : nullptr;
  if (order && std::ranges::count(controllers_, delivery.from) > 0)
    timekeeper != nullptr ? obey(*order, *timekeeper) : void(hear(*order));
  const auto* settings =
      delivery.authentic && delivery.message ? std::get_if<control::SwitchSettings>(&*delivery.message) : nullptr;
  if (settings && std::ranges::count(controllers_, delivery.from) > 0) settings_ = *settings;
  return delivery.authentic;
}

std::optional<Uid> StatusReporter::on_beacon(Leg leg, const wire::Datagram& datagram) {
  if (control::ControlTransport::recipient_of(datagram.payload) != control::ControlTransport::kEveryone) return {};
  const control::ControlTransport::Delivery delivery = transport_.receive(datagram.payload);
  const auto* beacon = delivery.message ? std::get_if<control::Beacon>(&*delivery.message) : nullptr;
  if (beacon == nullptr || beacon->is_replayed(leg, datagram.source.address.bits)) return {};
  if (std::ranges::count(controllers_, delivery.from) > 0) return delivery.from;
  if (controllers_.size() >= kMostControllers) return {};
  std::vector<Uid> controllers = controllers_;
  controllers.push_back(delivery.from);
  set_controllers(std::move(controllers));
  return delivery.from;
}

bool StatusReporter::look(const Timekeeper& timekeeper) {
  const LocalTime now = clock_.now();
  look_at_ = std::min(now + kLookInterval, send_at_);
  const timing::ClockStatus before = std::exchange(report().clock, timekeeper.status());
  bool changed = before.state != report().clock.state || before.grandmaster != report().clock.grandmaster;
  report().reference = timekeeper.reference_status();
  report().software_stamps = true;
  for (PortId port = 0; port < dark_since_.size(); ++port) {
    report().software_stamps &= clock_.stamp_quality(port).noise >= kSoftwareNoise;
    control::PortReport& port_report = report().ports[port];
    // A lost carrier is told no sooner than a silent cut, so that all the witnesses of one fault speak together.
    if (!port_report.carrier && now - dark_since_[port] < timing::kLinkTimeout) continue;
    port_report.untrusted_growth = timekeeper.untrusted_growth(port);
    port_report.fault = timekeeper.fault(port);
    port_report.card_has_failed = clock_.stamp_quality(port).card_has_failed;
    const bool answered = timekeeper.is_answered(port);
    changed |= std::exchange(port_report.answered, answered) != answered;
  }
  return changed || now >= send_at_;
}

void StatusReporter::send(Duration interval) {
  ++report().sequence;
  control::KeyState& keys = report().keys;
  keys = {keys_.ring().oldest().number, keys_.ring().newest().number, keys.saved, keys_.retired_before()};
  if (keys_.is_saved()) keys.saved = keys.newest;
  for (const Uid controller : controllers_) transport_.send(controller, message_);
  send_at_ = clock_.now() + interval;
  look_at_ = clock_.now() + std::min(interval, kLookInterval);
}

}  // namespace corvane::nodes
