#include "fabric/host_stack.hpp"

namespace corvane::nodes {

HostStack::HostStack(const PerLeg<wire::Ipv4>& addresses, const platform::Platform& platform, platform::Ports& ports)
    : clock_(platform.clock),
      reporter_(platform.reporter),
      ports_(ports),
      legs_{{port_of(Leg::red), addresses.red, ports}, {port_of(Leg::blue), addresses.blue, ports}} {}

void HostStack::on_frame(PortId port, Bytes bytes, LocalTime arrived) {
  const Leg leg = leg_of(port);
  const auto frame = ports_.open(bytes);
  if (!frame) return reporter_.discarded(port, platform::Discard::malformed);
  if (legs_[leg].accepts(*frame)) return host_->on_datagram(leg, frame->datagram, arrived);
  if (const auto discard = legs_[leg].answer(*frame)) return reporter_.discarded(port, *discard);
  stirred_ |= frame->content == wire::Content::igmp;
}

void HostStack::on_departure(PortId port, platform::StampTag tag, LocalTime departed) {
  host_->on_departure(leg_of(port), tag, departed);
}

void HostStack::on_carrier(PortId port, bool up) {
  stirred_ = true;
  legs_[leg_of(port)].on_carrier(up);
  host_->on_carrier(leg_of(port), up);
}

LocalTime HostStack::run() {
  LocalTime next = host_->run();
  stirred_ = false;
  const LocalTime now = clock_.now();
  for (const Leg leg : kLegs) next = std::min(next, legs_[leg].run(now));
  return next;
}

void HostStack::join(Leg leg, wire::Endpoint group, wire::Ipv4 source) {
  stirred_ = true;
  legs_[leg].join(group, source);
}

void HostStack::leave(Leg leg, wire::Endpoint group, wire::Ipv4 source) {
  stirred_ = true;
  legs_[leg].leave(group, source);
}

void HostStack::listen(std::uint16_t udp_port) {
  for (const Leg leg : kLegs) legs_[leg].listen(udp_port);
}

}  // namespace corvane::nodes
