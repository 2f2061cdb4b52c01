// The network as UDP datagrams on two legs: what devices, grandmasters and controllers are built on.
#pragma once

#include "base/ids.hpp"
#include "base/time.hpp"
#include "platform/joins.hpp"
#include "platform/ports.hpp"
#include "wire/datagram.hpp"

namespace corvane::platform {

/// As the source of a join: this host, whatever its address.
inline constexpr wire::Ipv4 kThisHost = platform::Joins::kThisHost;

/// The level of a kernel's sockets, so that the same hosts can run on real interfaces.
class Network {
 public:
  virtual ~Network() = default;

  /// Zero while the interface has none.
  virtual wire::Ipv4 address(Leg leg) const = 0;

  /// Never waits: a datagram that cannot leave is counted and dropped.
  virtual void send(Leg leg, const wire::Datagram& datagram, StampTag tag) = 0;

  /// Asks for a group's datagrams from one source, or from any when `source` is zero. Joins are counted.
  virtual void join(Leg leg, wire::Endpoint group, wire::Ipv4 source) = 0;
  virtual void leave(Leg leg, wire::Endpoint group, wire::Ipv4 source) = 0;

  /// Asks for the datagrams sent to this host's own addresses on a UDP port.
  virtual void listen(std::uint16_t udp_port) = 0;

  /// The MAC addresses of real interfaces. Zero where there is none.
  virtual PerLeg<std::uint64_t> cards() const { return {}; }

  /// Whether the machine with those cards has itself shown, on both legs, that no node is running at those addresses.
  /// That takes some seconds of asking in every turn. Only a real machine can outlive its node.
  virtual bool has_stopped(PerLeg<wire::Ipv4> /*addresses*/, PerLeg<std::uint64_t> /*cards*/) { return false; }

  /// What every part of the host marks its datagrams with. They are the show's, once the host has its settings.
  const wire::Marks& marks() const { return marks_; }
  void set_marks(const wire::Marks& marks) { marks_ = marks; }

 private:
  wire::Marks marks_;
};

/// A single-threaded state machine on a Network. It takes turns exactly as a Node does.
class Host {
 public:
  virtual ~Host() = default;

  virtual void on_datagram(Leg leg, const wire::Datagram& datagram, LocalTime arrived) = 0;
  virtual void on_departure(Leg leg, StampTag tag, LocalTime departed) = 0;
  virtual void on_carrier(Leg leg, bool up) = 0;
  virtual LocalTime run() = 0;
  virtual bool is_at_ease() const { return false; }
};

}  // namespace corvane::platform
