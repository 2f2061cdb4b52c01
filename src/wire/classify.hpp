// A glance at a frame, with no checksum verified: enough for a queue or a cable to tell what it carries.
#pragma once

#include <optional>

#include "wire/frame.hpp"

namespace corvane::wire {

/// Each class takes in the marks from its own up to the next class's.
constexpr Traffic traffic_of(std::uint8_t dscp) {
  if (dscp >= dscp_of(Traffic::timing)) return Traffic::timing;
  if (dscp >= dscp_of(Traffic::control)) return Traffic::control;
  if (dscp >= dscp_of(Traffic::audio)) return Traffic::audio;
  return dscp >= dscp_of(Traffic::video) ? Traffic::video : Traffic::other;
}

constexpr Traffic classify(Bytes frame) {
  if (frame.size() < kEthernetHeaderSize + 2) return Traffic::other;
  const auto ether_type = load_be<std::uint16_t>(&frame[12]);
  if (ether_type == kEtherTypeIpv4) return traffic_of(frame[15] >> 2);
  return ether_type == kEtherTypeArp ? Traffic::control : Traffic::other;
}

/// Of a frame that is known to be laid out as build_udp_frame() does it.
constexpr Datagram datagram_in(Bytes frame) {
  return {{{load_be<std::uint32_t>(&frame[26])}, load_be<std::uint16_t>(&frame[34])},
          {{load_be<std::uint32_t>(&frame[30])}, load_be<std::uint16_t>(&frame[36])},
          static_cast<std::uint8_t>(frame[15] >> 2),
          frame.subspan(kUdpFrameOverhead)};
}

/// The datagram in a frame, if that is how it is laid out.
constexpr std::optional<Datagram> peek_udp(Bytes frame) {
  if (frame.size() < kUdpFrameOverhead || load_be<std::uint16_t>(&frame[12]) != kEtherTypeIpv4) return {};
  if (frame[14] != 0x45 || frame[23] != 17) return {};
  return datagram_in(frame);
}

/// What parse_frame() gives for a frame that is_plain_udp().
constexpr Frame open_plain_udp(Bytes frame) {
  return {
      {load_be<std::uint64_t, 6>(&frame[0])}, {load_be<std::uint64_t, 6>(&frame[6])}, Content::udp, datagram_in(frame)};
}

}  // namespace corvane::wire
