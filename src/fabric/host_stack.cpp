#include "fabric/host_stack.hpp"

#include "wire/arp.hpp"

namespace corvane::nodes {

using platform::Discard;

HostStack::HostStack(const PerLeg<wire::Ipv4>& addresses, const platform::Platform& platform, platform::Ports& ports)
    : clock_(platform.clock),
      reporter_(platform.reporter),
      ports_(ports),
      interfaces_{{addresses.red, {port_of(Leg::red), *this}}, {addresses.blue, {port_of(Leg::blue), *this}}} {}

void HostStack::on_frame(PortId port, Bytes bytes, LocalTime arrived) {
  const Leg leg = leg_of(port);
  const auto frame = ports_.open(bytes);
  if (!frame) return reporter_.discarded(port, Discard::malformed);
  if (frame->content == wire::Content::udp && accepts(interfaces_[leg], frame->datagram)) {
    return host_->on_datagram(leg, frame->datagram, arrived);
  }
  if (frame->content == wire::Content::igmp) return on_igmp(leg, frame->datagram.payload);
  if (frame->content == wire::Content::arp) return on_arp(leg, frame->datagram.payload);
  reporter_.discarded(port, Discard::unwanted);
}

bool HostStack::accepts(const Interface& interface, const wire::Datagram& datagram) const {
  const auto [destination, udp_port] = datagram.destination;
  if (!destination.is_multicast()) return destination == interface.address && listening_.contains(udp_port);
  return interface.joins.cover(datagram, interface.address);
}

void HostStack::on_igmp(Leg leg, Bytes payload) {
  using Kind = wire::IgmpMessage::Kind;
  const auto message = wire::IgmpMessage::parse(payload);
  if (!message) return reporter_.discarded(port_of(leg), Discard::malformed);
  if (message->kind() == Kind::report || message->kind() == Kind::other) {
    return reporter_.discarded(port_of(leg), Discard::unwanted);
  }
  stirred_ = true;
  interfaces_[leg].subscriber.on_query(*message);
}

void HostStack::on_arp(Leg leg, Bytes payload) {
  const auto request = wire::parse_arp_request(payload);
  if (!request || request->target != interfaces_[leg].address) {
    return reporter_.discarded(port_of(leg), Discard::unwanted);
  }
  wire::FrameBuffer buffer;
  ports_.send(port_of(leg), wire::build_arp_reply_frame(buffer, *request), platform::kNoStamp);
}

void HostStack::on_departure(PortId port, platform::StampTag tag, LocalTime departed) {
  host_->on_departure(leg_of(port), tag, departed);
}

void HostStack::on_carrier(PortId port, bool up) {
  stirred_ = true;
  interfaces_[leg_of(port)].subscriber.on_carrier(up);
  host_->on_carrier(leg_of(port), up);
}

LocalTime HostStack::run() {
  LocalTime next = host_->run();
  stirred_ = false;
  const LocalTime now = clock_.now();
  for (const Leg leg : kLegs) {
    fabric::Subscriber& subscriber = interfaces_[leg].subscriber;
    if (now >= subscriber.due()) subscriber.run(now);
    next = std::min(next, subscriber.due());
  }
  return next;
}

void HostStack::send(Leg leg, const wire::Datagram& datagram, platform::StampTag tag) {
  wire::Datagram addressed = datagram;
  addressed.source.address = interfaces_[leg].address;
  wire::FrameBuffer buffer;
  ports_.send(port_of(leg), wire::build_udp_frame(buffer, addressed), tag);
}

void HostStack::join(Leg leg, wire::Endpoint group, wire::Ipv4 source) {
  stirred_ = true;
  interfaces_[leg].joins.add(group, source);
  // Switches flood 224.0.0.x, so they need no report of it (RFC 4541 §2.1.2).
  if (group.address.bits >> 8 != 0xe0'0000) interfaces_[leg].subscriber.set(membership(leg, group, source), true);
}

void HostStack::leave(Leg leg, wire::Endpoint group, wire::Ipv4 source) {
  stirred_ = true;
  if (interfaces_[leg].joins.remove(group, source))
    interfaces_[leg].subscriber.set(membership(leg, group, source), false);
}

void HostStack::send_igmp(PortId port, wire::Ipv4 destination, Bytes message) {
  wire::FrameBuffer buffer;
  const wire::Ipv4 source = interfaces_[leg_of(port)].address;
  ports_.send(port, wire::build_igmp_frame(buffer, source, destination, message), platform::kNoStamp);
}

}  // namespace corvane::nodes
