#include "fabric/host_port.hpp"

#include "wire/arp.hpp"

namespace corvane::fabric {

using platform::Discard;

void HostPort::set_address(wire::Ipv4 address) {
  joins_.for_each([this](wire::Endpoint group, wire::Ipv4 source) {
    if (source == platform::Joins::kThisHost) subscribe(group, source, false);
  });
  address_ = address;
  joins_.for_each([this](wire::Endpoint group, wire::Ipv4 source) { subscribe(group, source, true); });
}

void HostPort::join(wire::Endpoint group, wire::Ipv4 source) {
  joins_.add(group, source);
  subscribe(group, source, true);
}

void HostPort::leave(wire::Endpoint group, wire::Ipv4 source) {
  if (joins_.remove(group, source)) subscribe(group, source, false);
}

void HostPort::subscribe(wire::Endpoint group, wire::Ipv4 source, bool wanted) {
  // Switches flood 224.0.0.x, so they need no report of it (RFC 4541 §2.1.2).
  if (group.address.bits >> 8 == 0xe0'0000) return;
  if (source != platform::Joins::kThisHost) return subscriber_.set({group.address, source}, wanted);
  if (address_ != wire::Ipv4{}) subscriber_.set({group.address, address_}, wanted);
}

void HostPort::send(const wire::Datagram& datagram, platform::StampTag tag) {
  wire::Datagram addressed = datagram;
  addressed.source.address = address_;
  wire::FrameBuffer buffer;
  out_.send(port_, wire::build_udp_frame(buffer, addressed), tag);
}

std::optional<Discard> HostPort::answer(const wire::Frame& frame) {
  if (frame.content == wire::Content::igmp) return on_igmp(frame.datagram.payload);
  if (frame.content == wire::Content::arp) return on_arp(frame.datagram.payload);
  return Discard::unwanted;
}

std::optional<Discard> HostPort::on_igmp(Bytes payload) {
  using Kind = wire::IgmpMessage::Kind;
  const auto message = wire::IgmpMessage::parse(payload);
  if (!message) return Discard::malformed;
  if (message->kind() == Kind::report || message->kind() == Kind::other) return Discard::unwanted;
  subscriber_.on_query(*message);
  return std::nullopt;
}

std::optional<Discard> HostPort::on_arp(Bytes payload) {
  const auto request = wire::parse_arp_request(payload);
  if (!request || request->target != address_) return Discard::unwanted;
  wire::FrameBuffer buffer;
  out_.send(port_, wire::build_arp_reply_frame(buffer, *request), platform::kNoStamp);
  return std::nullopt;
}

void HostPort::send_igmp(PortId port, wire::Ipv4 destination, Bytes message) {
  wire::FrameBuffer buffer;
  out_.send(port, wire::build_igmp_frame(buffer, address_, destination, message), platform::kNoStamp);
}

}  // namespace corvane::fabric
