#include "wire/frame.hpp"

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/assert.hpp"
#include "wire/arp.hpp"
#include "wire/checksum.hpp"
#include "wire/classify.hpp"

namespace corvane::wire {
namespace {

constexpr std::size_t kIpHeaderSize = 20;
constexpr std::size_t kUdpHeaderSize = 8;
constexpr std::uint8_t kProtocolIgmp = 2;
constexpr std::uint8_t kProtocolUdp = 17;
constexpr std::uint16_t kDontFragment = 0x4000;
constexpr std::uint16_t kFragmentBits = 0x3fff;
constexpr std::uint8_t kRouterAlert[] = {0x94, 4, 0, 0};

struct IpHeader {
  Ipv4 source;
  Ipv4 destination;
  std::uint8_t dscp = 0;
  std::uint8_t protocol = 0;
  std::uint8_t time_to_live = 0;
  Bytes options;
};

/// Writes the Ethernet and IP headers, for `payload_size` bytes after them, and returns their end.
[[gnu::always_inline]] inline std::uint8_t* begin_ip_frame(std::uint8_t* frame, const IpHeader& header,
                                                           std::size_t payload_size) {
  const std::size_t header_size = kIpHeaderSize + header.options.size();
  CORVANE_ASSERT(kEthernetHeaderSize + header_size + payload_size <= kMaxFrameSize);
  write_ethernet_header(frame, mac_of(header.destination), mac_of(header.source), kEtherTypeIpv4);

  std::uint8_t* ip = frame + kEthernetHeaderSize;
  const auto first = static_cast<std::uint32_t>((0x40 | header_size / 4) << 24 | (header.dscp << 2 & 0xffU) << 16 |
                                                (header_size + payload_size));
  const auto third = static_cast<std::uint16_t>(header.time_to_live << 8 | header.protocol);
  // To read the words back would wait for their stores.
  const std::uint64_t sum = std::uint64_t{first} + kDontFragment + third + header.source.bits + header.destination.bits;
  store_be(ip, first);
  store_be<std::uint32_t>(ip + 4, kDontFragment);
  store_be(ip + 8, third);
  store_be(ip + 10, header.options.empty() ? checksum_of_sum(sum) : internet_checksum(header.options, sum));
  store_be(ip + 12, header.source.bits);
  store_be(ip + 16, header.destination.bits);
  return copy_bytes(header.options, ip + kIpHeaderSize);
}

std::uint64_t pseudo_header_sum(const Datagram& datagram, std::size_t segment_size) {
  return std::uint64_t{datagram.source.address.bits} + datagram.destination.address.bits + kProtocolUdp + segment_size;
}

std::uint16_t udp_checksum(const Datagram& datagram, Bytes segment) {
  return internet_checksum(segment, pseudo_header_sum(datagram, segment.size()));
}

/// No checksum covers the Ethernet header. A guest's may hold anything, but one bit away from ours is damage.
bool one_bit_apart(std::uint64_t found, std::uint64_t expected) { return std::has_single_bit(found ^ expected); }

/// Of one without options. Its words add up to all ones, which is to say a multiple of 0xffff (RFC 1071).
bool is_sound_ip_header(const std::uint8_t* header) {
  std::array<std::uint32_t, kIpHeaderSize / 4> words;
  std::memcpy(words.data(), header, kIpHeaderSize);
  return (std::uint64_t{words[0]} + words[1] + words[2] + words[3] + words[4]) % 0xffff == 0;
}

bool open_udp(Datagram& datagram) {
  const Bytes segment = datagram.payload;
  if (segment.size() < kUdpHeaderSize || load_be<std::uint16_t>(&segment[4]) != segment.size()) return false;
  const bool has_checksum = load_be<std::uint16_t>(&segment[6]) != 0;
  if (has_checksum && udp_checksum(datagram, segment) != 0) return false;
  datagram.source.port = load_be<std::uint16_t>(&segment[0]);
  datagram.destination.port = load_be<std::uint16_t>(&segment[2]);
  datagram.payload = segment.subspan(kUdpHeaderSize);
  return true;
}

bool open_ip(Frame& frame) {
  Datagram& datagram = frame.datagram;
  const Bytes packet = datagram.payload;
  if (packet.size() < kIpHeaderSize || packet[0] >> 4 != 4) return false;
  const std::size_t header_size = (packet[0] & 0xf) * std::size_t{4};
  const std::size_t size = load_be<std::uint16_t>(&packet[2]);
  if (header_size < kIpHeaderSize || size < header_size || size > packet.size()) return false;
  if (internet_checksum(packet.first(header_size)) != 0) return false;

  datagram.dscp = packet[1] >> 2;
  datagram.source.address = {load_be<std::uint32_t>(&packet[12])};
  datagram.destination.address = {load_be<std::uint32_t>(&packet[16])};
  datagram.payload = packet.subspan(header_size, size - header_size);
  if (one_bit_apart(frame.source.bits, mac_of(datagram.source.address).bits)) return false;
  if (one_bit_apart(frame.destination.bits, mac_of(datagram.destination.address).bits)) return false;

  const bool whole = (load_be<std::uint16_t>(&packet[6]) & kFragmentBits) == 0;
  if (whole && packet[9] == kProtocolUdp) {
    frame.content = Content::udp;
    return open_udp(datagram);
  }
  if (whole && packet[9] == kProtocolIgmp) {
    frame.content = Content::igmp;
    return internet_checksum(datagram.payload) == 0;
  }
  frame.content = Content::other_ip;
  return true;
}

bool open_ethernet(Bytes bytes, Frame& frame) {
  if (bytes.size() < kEthernetHeaderSize || bytes.size() > kMaxFrameSize) return false;
  frame.destination = {load_be<std::uint64_t, 6>(&bytes[0])};
  frame.source = {load_be<std::uint64_t, 6>(&bytes[6])};
  frame.datagram.payload = bytes.subspan(kEthernetHeaderSize);
  if (frame.source.is_group()) return false;

  const auto ether_type = load_be<std::uint16_t>(&bytes[12]);
  if (ether_type == kEtherTypeIpv4) return open_ip(frame);
  if (ether_type != kEtherTypeArp) return !one_bit_apart(ether_type, kEtherTypeIpv4);
  frame.content = Content::arp;
  return is_arp(frame.datagram.payload);
}

}  // namespace

std::optional<Frame> parse_frame(Bytes frame) {
  std::optional<Frame> parsed(std::in_place);
  if (!open_ethernet(frame, *parsed)) parsed.reset();
  return parsed;
}

// Every frame meets this, so it has one path and nothing to fill in. A test holds it to what parse_frame() says.
bool is_plain_udp(Bytes bytes) {
  if (bytes.size() > kMaxFrameSize) return false;
  const std::optional<Datagram> datagram = peek_udp(bytes);
  if (!datagram) return false;
  const std::uint8_t* ip = &bytes[kEthernetHeaderSize];
  const Bytes segment = bytes.subspan(kEthernetHeaderSize + kIpHeaderSize);
  const Mac source{load_be<std::uint64_t, 6>(&bytes[6])};
  return !source.is_group() && !one_bit_apart(source.bits, mac_of(datagram->source.address).bits) &&
         !one_bit_apart(load_be<std::uint64_t, 6>(&bytes[0]), mac_of(datagram->destination.address).bits) &&
         load_be<std::uint16_t>(ip + 2) == kIpHeaderSize + segment.size() &&
         (load_be<std::uint16_t>(ip + 6) & kFragmentBits) == 0 && is_sound_ip_header(ip) &&
         load_be<std::uint16_t>(&segment[4]) == segment.size() &&
         (load_be<std::uint16_t>(&segment[6]) == 0 || udp_checksum(*datagram, segment) == 0);
}

void write_udp_headers(std::span<std::uint8_t, kUdpFrameOverhead> headers, const Datagram& datagram) {
  const bool is_link_local = datagram.destination.address.bits >> 8 == Ipv4::of(224, 0, 0, 0).bits >> 8;  // RFC 5771, 4
  const IpHeader header{datagram.source.address, datagram.destination.address, datagram.dscp, kProtocolUdp,
                        static_cast<std::uint8_t>(is_link_local ? 1 : 32)};
  const auto size = static_cast<std::uint16_t>(kUdpHeaderSize + datagram.payload.size());
  std::uint8_t* udp = begin_ip_frame(headers.data(), header, kUdpHeaderSize + datagram.payload.size());
  store_be(udp, datagram.source.port);
  store_be(udp + 2, datagram.destination.port);
  store_be(udp + 4, size);
  const std::uint16_t checksum = internet_checksum(
      datagram.payload, pseudo_header_sum(datagram, size) + datagram.source.port + datagram.destination.port + size);
  store_be<std::uint16_t>(udp + 6, checksum == 0 ? 0xffff : checksum);  // zero would mean "none" (RFC 768)
}

Bytes build_udp_frame(MutableBytes buffer, const Datagram& datagram) {
  CORVANE_ASSERT(kUdpFrameOverhead + datagram.payload.size() <= buffer.size());
  write_udp_headers(buffer.first<kUdpFrameOverhead>(), datagram);
  return {buffer.data(), copy_bytes(datagram.payload, buffer.data() + kUdpFrameOverhead)};
}

Bytes build_igmp_frame(MutableBytes buffer, Ipv4 source, Ipv4 destination, Bytes message) {
  const IpHeader header{source, destination, dscp_of(Traffic::control), kProtocolIgmp, 1, kRouterAlert};
  CORVANE_ASSERT(kEthernetHeaderSize + kIpHeaderSize + sizeof kRouterAlert + message.size() <= buffer.size());
  return {buffer.data(), copy_bytes(message, begin_ip_frame(buffer.data(), header, message.size()))};
}

}  // namespace corvane::wire
