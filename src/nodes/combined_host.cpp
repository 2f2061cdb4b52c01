#include "nodes/combined_host.hpp"

#include <algorithm>
#include <utility>

#include "control/transport.hpp"
#include "wire/sap.hpp"

namespace corvane::nodes {

CombinedHost::CombinedHost(platform::Network& network, platform::Clock& clock, const Maker& device,
                           const Maker& controller)
    : network_(network), clock_(clock) {
  device_.host = device(device_);
  controller_.host = controller(controller_);
}

// A message proves that a network works, so none passes on a leg that is down. With no cable at all the two must still
// hear each other, or the console could not say so.
void CombinedHost::Side::send(Leg leg, const wire::Datagram& datagram, platform::StampTag tag) {
  const bool is_control = datagram.destination.port == control::kUdpPort;
  const bool is_for_this_box = is_control && datagram.destination.address == address(leg);
  if (!is_for_this_box) box_.network_.send(leg, datagram, tag);
  if (!is_control) return;
  if (this == &box_.controller_) box_.controllers_uid_ = control::ControlTransport::sender_of(datagram.payload);
  const Leg last_resort = address(Leg::red) != wire::Ipv4{} ? Leg::red : Leg::blue;
  const bool passes = box_.carrier_[leg] || (leg == last_resort && !box_.carrier_[other(leg)]);
  if (passes && (is_for_this_box || datagram.destination.address.is_multicast()))
    for_the_other.push_back({leg, datagram.destination, Blob(datagram.payload.begin(), datagram.payload.end())});
}

void CombinedHost::on_datagram(Leg leg, const wire::Datagram& datagram, LocalTime arrived) {
  const auto [address, port] = datagram.destination;
  const bool is_for_both = address.is_multicast() && (port == control::kUdpPort || port == wire::kSapPort);
  const bool is_for_controller = port == control::kUdpPort && controllers_uid_ != 0 &&
                                 control::ControlTransport::recipient_of(datagram.payload) == controllers_uid_;
  if (is_for_both || is_for_controller) controller_.host->on_datagram(leg, datagram, arrived);
  if (is_for_both || !is_for_controller) device_.host->on_datagram(leg, datagram, arrived);
}

void CombinedHost::on_carrier(Leg leg, bool up) {
  carrier_[leg] = up;
  device_.host->on_carrier(leg, up);
  controller_.host->on_carrier(leg, up);
}

LocalTime CombinedHost::run_side(Side& side, Side& other) {
  for (const auto& [leg, destination, payload] : std::exchange(other.for_the_other, {}))
    side.host->on_datagram(leg, {{network_.address(leg), control::kUdpPort}, destination, 0, payload}, clock_.now());
  return side.host->run();
}

LocalTime CombinedHost::run() {
  const LocalTime device_due = run_side(device_, controller_);
  const LocalTime controller_due = run_side(controller_, device_);
  return controller_.for_the_other.empty() ? std::min(device_due, controller_due) : clock_.now();
}

}  // namespace corvane::nodes
