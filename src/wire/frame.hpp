// Ethernet frames that carry IPv4: building them, and checking and opening those that arrive.
#pragma once

#include <optional>

#include "wire/datagram.hpp"
#include "wire/ethernet.hpp"

namespace corvane::wire {

/// Ethernet, IPv4 without options, and UDP.
inline constexpr std::size_t kUdpFrameOverhead = 42;

enum class Content : std::uint8_t {
  udp,
  igmp,
  arp,
  other_ip,  ///< another protocol, or a fragment
  foreign,   ///< neither IPv4 nor ARP
};

struct Frame {
  Mac destination;
  Mac source;
  Content content = Content::foreign;
  Datagram datagram;  ///< addresses only for IP, ports only for UDP; the payload is whatever follows the headers
};

/// Nothing when the frame is malformed. The checksums stand in for the frame check sequence: together with a look at
/// the Ethernet header, they catch any one flipped bit in a frame built here.
std::optional<Frame> parse_frame(Bytes frame);

/// Whether it passes all of parse_frame()'s checks, and is a datagram with no options or padding, as nearly all are.
bool is_plain_udp(Bytes frame);

/// All of the datagram's frame that comes before its payload. The Ethernet addresses follow from the IP addresses.
void write_udp_headers(std::span<std::uint8_t, kUdpFrameOverhead> headers, const Datagram& datagram);

/// The builders return the part of `buffer` that they filled.
Bytes build_udp_frame(MutableBytes buffer, const Datagram& datagram);

/// With a time to live of 1 and the router alert option (RFC 3376 §4).
Bytes build_igmp_frame(MutableBytes buffer, Ipv4 source, Ipv4 destination, Bytes message);

}  // namespace corvane::wire
