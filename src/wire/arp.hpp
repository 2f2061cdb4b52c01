// ARP (RFC 826). Our hosts never need to ask, but guests do.
#pragma once

#include <optional>

#include "wire/ethernet.hpp"

namespace corvane::wire {

struct ArpRequest {
  Mac asker_mac;
  Ipv4 asker;
  Ipv4 target;
};

inline constexpr std::size_t kArpSize = 28;
inline constexpr std::uint64_t kArpForIpv4OverEthernet = 0x0001'0800'0604'0000;  ///< the operation goes in the low bits

constexpr bool is_arp(Bytes payload) {
  return payload.size() >= kArpSize && load_be<std::uint64_t>(&payload[0]) >> 2 == kArpForIpv4OverEthernet >> 2;
}

constexpr std::optional<ArpRequest> parse_arp_request(Bytes payload) {
  if (!is_arp(payload) || payload[7] != 1) return {};
  return ArpRequest{{load_be<std::uint64_t, 6>(&payload[8])},
                    {load_be<std::uint32_t>(&payload[14])},
                    {load_be<std::uint32_t>(&payload[24])}};
}

constexpr Bytes build_arp_reply_frame(FrameBuffer& buffer, const ArpRequest& request) {
  write_ethernet_header(buffer.data(), request.asker_mac, mac_of(request.target), kEtherTypeArp);
  std::uint8_t* reply = buffer.data() + kEthernetHeaderSize;
  store_be(reply, kArpForIpv4OverEthernet | 2);
  store_be<std::uint64_t, 6>(reply + 8, mac_of(request.target).bits);
  store_be(reply + 14, request.target.bits);
  store_be<std::uint64_t, 6>(reply + 18, request.asker_mac.bits);
  store_be(reply + 24, request.asker.bits);
  return {buffer.data(), kEthernetHeaderSize + kArpSize};
}

}  // namespace corvane::wire
