#include "nodes/controller.hpp"

#include <algorithm>

#include "nodes/notice.hpp"
#include "wire/sap.hpp"

namespace corvane::nodes {

Controller::Controller(ControllerConfig config, const platform::Platform& platform, platform::Network& network)
    : reporter_(platform.reporter),
      store_(platform.disk),
      clock_(platform.clock),
      network_(network),
      addresses_(config.peers),
      outlet_(addresses_, platform, network),
      controller_(std::move(config.routing), platform.entropy, outlet_,
                  [&clock = platform.clock] { return clock.now(); }) {
  controller_.set_build(platform.build);
  if (config.peers.empty()) outlet_.join_beacons();
  if (!config.discovers) return;
  for (const Leg leg : kLegs) {
    for (const wire::Endpoint group : {wire::kSapGroup, wire::kGlobalSapGroup}) network.join(leg, group, {});
  }
}

void Controller::on_datagram(Leg leg, const wire::Datagram& datagram, LocalTime arrived) {
  const bool announces = datagram.destination.port == wire::kSapPort;
  if (!announces && datagram.destination.port != control::kUdpPort) {
    return reporter_.discarded(port_of(leg), platform::Discard::unwanted);
  }
  if (announces && controller_.on_announcement(datagram)) return;
  if (!announces) {
    if (is_notice(datagram.payload)) return;
    const Uid sender = control::ControlTransport::sender_of(datagram.payload);
    outlet_.answering = {sender, leg, datagram.source.address};
    const bool accepted = controller_.on_datagram(leg, datagram.payload, arrived, datagram.source.address);
    outlet_.answering.reset();
    if (accepted)
      return addresses_.learn(sender, leg, datagram.source.address, clock_.now(), controller_.has_proved_source());
  }
  reporter_.discarded(port_of(leg), platform::Discard::malformed);
}

LocalTime Controller::run() {
  outlet_.poll_disk(controller_);
  network_.set_marks(controller_.marks());
  controller_.set_addresses({network_.address(Leg::red), network_.address(Leg::blue)});
  const LocalTime due = controller_.run();
  store_.set_deaf(controller_.is_deaf());
  return std::min(due, outlet_.poll_due());
}

}  // namespace corvane::nodes
