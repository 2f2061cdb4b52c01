// Ethernet addresses and sizes, and the address that each IP address implies.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "wire/datagram.hpp"

namespace corvane::wire {

struct Mac {
  std::uint64_t bits = 0;  ///< the low 48

  constexpr bool is_group() const { return (bits >> 40 & 1) != 0; }
  auto operator<=>(const Mac&) const = default;
};

/// RFC 1112's mapping for a group. One of our own hosts is 02:c0 and then its address, so none has to ask for another.
constexpr Mac mac_of(Ipv4 address) {
  const std::uint64_t bits = address.bits;
  return {address.is_multicast() ? 0x0100'5e00'0000 | (bits & 0x7f'ffff) : 0x02c0'0000'0000 | bits};
}

inline constexpr std::size_t kEthernetHeaderSize = 14;
inline constexpr std::uint16_t kEtherTypeIpv4 = 0x0800;
inline constexpr std::uint16_t kEtherTypeArp = 0x0806;

/// Frames are held as a capture shows them: no preamble, padding or frame check sequence.
inline constexpr std::size_t kMaxFrameSize = 1514;
using FrameBuffer = std::array<std::uint8_t, kMaxFrameSize>;

/// What a frame takes up in a buffer: padded, and with its check sequence.
constexpr std::size_t stored_size(std::size_t frame_size) { return std::max<std::size_t>(frame_size, 60) + 4; }

/// What a frame takes up on the line: with the preamble and the gap that follows it, too.
constexpr std::size_t line_size(std::size_t frame_size) { return stored_size(frame_size) + 8 + 12; }

constexpr void write_ethernet_header(std::uint8_t* to, Mac destination, Mac source, std::uint16_t ether_type) {
  store_be<std::uint64_t, 6>(to, destination.bits);
  store_be<std::uint64_t, 6>(to + 6, source.bits);
  store_be(to + 12, ether_type);
}

}  // namespace corvane::wire
