// One Ethernet port of a host: its address, the datagrams that it wants, and its part in IGMP and ARP.
#pragma once

#include <boost/container/flat_set.hpp>

#include "fabric/subscriber.hpp"
#include "platform/joins.hpp"
#include "platform/ports.hpp"
#include "platform/reporter.hpp"
#include "wire/frame.hpp"

namespace corvane::fabric {

/// It starts without carrier. See platform::Network for the meaning of joins.
class HostPort final : private IgmpPorts {
 public:
  /// `address` is zero if the port has none yet.
  HostPort(PortId port, wire::Ipv4 address, platform::Ports& out) : port_(port), address_(address), out_(out) {}
  HostPort(const HostPort&) = delete;
  HostPort& operator=(const HostPort&) = delete;

  wire::Ipv4 address() const { return address_; }
  void set_address(wire::Ipv4 address);

  const platform::Joins& joins() const { return joins_; }
  void join(wire::Endpoint group, wire::Ipv4 source);
  void leave(wire::Endpoint group, wire::Ipv4 source);
  void listen(std::uint16_t udp_port) { listening_.insert(udp_port); }

  void send(const wire::Datagram& datagram, platform::StampTag tag);

  /// Whether the frame is a datagram for the host.
  bool accepts(const wire::Frame& frame) const {
    if (frame.content != wire::Content::udp) return false;
    const auto [destination, udp_port] = frame.datagram.destination;
    if (!destination.is_multicast()) return destination == address_ && listening_.contains(udp_port);
    return joins_.cover(frame.datagram, address_);
  }

  /// For any other frame. Answers an IGMP query or an ARP request, or else says why the frame is discarded.
  std::optional<platform::Discard> answer(const wire::Frame& frame);

  void on_carrier(bool up) { subscriber_.on_carrier(up); }

  /// Sends the reports that are due, and returns when the next is.
  LocalTime run(LocalTime now) {
    if (now >= subscriber_.due()) subscriber_.run(now);
    return subscriber_.due();
  }

 private:
  void subscribe(wire::Endpoint group, wire::Ipv4 source, bool wanted);
  std::optional<platform::Discard> on_igmp(Bytes payload);
  std::optional<platform::Discard> on_arp(Bytes payload);
  void send_igmp(PortId port, wire::Ipv4 destination, Bytes message) override;

  PortId port_;
  wire::Ipv4 address_;
  platform::Ports& out_;
  Subscriber subscriber_{port_, *this};
  platform::Joins joins_;
  boost::container::flat_set<std::uint16_t> listening_;
};

}  // namespace corvane::fabric
