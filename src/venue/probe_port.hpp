// One interface as the network test uses it: whole frames in and out, so that it needs no IP address.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "base/ids.hpp"
#include "base/time.hpp"
#include "native/interface.hpp"
#include "wire/ethernet.hpp"

namespace corvane::venue {

inline constexpr std::uint16_t kProbePort = 5098;
inline constexpr std::uint16_t kLoadPort = 9;  ///< "discard"
inline constexpr std::uint16_t kEtherTypePtp = 0x88f7;
inline constexpr std::uint16_t kEtherTypeLldp = 0x88cc;

/// A machine on the same network.
struct Station {
  wire::Mac mac;
  wire::Ipv4 address;

  static constexpr Station everybody() { return {{0xffff'ffff'ffff}, {0xffff'ffff}}; }
  static constexpr Station group(wire::Ipv4 address) { return {wire::mac_of(address), address}; }
};

/// It hears only IGMP, PTP, LLDP and probes, so that neither a show nor a load test can overrun it.
class ProbePort {
 public:
  static Result<ProbePort> open(const std::string& interface);

  const native::Interface& interface() const { return interface_; }
  int number() const { return socket_.number(); }

  /// The kernel's own IGMP keeps the membership for as long as the descriptor is open.
  Result<Descriptor> join(wire::Ipv4 group) const;

  /// False if this machine's own queue dropped it.
  bool send(Station to, std::uint16_t udp_port, std::uint8_t dscp, Bytes payload) const;

  /// Valid until the next call. It does not wait.
  std::optional<Bytes> receive();

 private:
  ProbePort(native::Interface interface, Descriptor socket, wire::Mac mac)
      : interface_(std::move(interface)), socket_(std::move(socket)), mac_(mac) {}

  native::Interface interface_;
  Descriptor socket_;
  Descriptor ptp_membership_;
  wire::Mac mac_;
  wire::FrameBuffer buffer_{};
};

/// Gives `take` each frame that comes within `span`.
void receive_for(PerLeg<ProbePort>& ports, Duration span, const std::function<void(Leg, Bytes)>& take);

inline wire::Mac source_mac(Bytes frame) { return {load_be<std::uint64_t, 6>(&frame[6])}; }

}  // namespace corvane::venue
