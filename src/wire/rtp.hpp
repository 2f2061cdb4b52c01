// The RTP header (RFC 3550, 5.1).
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>

#include "base/bytes.hpp"

namespace corvane::wire {

inline constexpr std::size_t kRtpHeaderSize = 12;

struct RtpHeader {
  bool marker = false;
  std::uint8_t payload_type = 0;
  std::uint16_t sequence = 0;
  std::uint32_t timestamp = 0;
  std::uint32_t ssrc = 0;

  bool operator==(const RtpHeader&) const = default;
};

struct RtpPacket {
  RtpHeader header;
  Bytes payload;
  Bytes extension;  ///< with its own four bytes of header, or empty
};

/// Steps over contributing sources, a header extension and padding, as ST 2110-10 requires of a receiver.
inline std::optional<RtpPacket> parse_rtp(Bytes packet) {
  constexpr std::uint8_t kPadded = 0x20, kExtended = 0x10, kSourceCount = 0x0f;
  if (packet.size() < kRtpHeaderSize || packet[0] >> 6 != 2) return std::nullopt;

  const std::size_t extension = kRtpHeaderSize + 4u * (packet[0] & kSourceCount);
  std::size_t begin = extension;
  if (packet[0] & kExtended) {
    if (packet.size() < begin + 4) return std::nullopt;
    begin += 4 + 4u * load_be<std::uint16_t>(&packet[begin + 2]);
  }
  std::size_t padding = 0;
  if (packet[0] & kPadded) {
    padding = packet.back();
    if (padding == 0) return std::nullopt;  // the count includes its own byte
  }
  if (packet.size() < begin + padding) return std::nullopt;

  return RtpPacket{{.marker = (packet[1] & 0x80) != 0,
                    .payload_type = static_cast<std::uint8_t>(packet[1] & 0x7f),
                    .sequence = load_be<std::uint16_t>(&packet[2]),
                    .timestamp = load_be<std::uint32_t>(&packet[4]),
                    .ssrc = load_be<std::uint32_t>(&packet[8])},
                   packet.subspan(begin, packet.size() - begin - padding),
                   packet.subspan(extension, begin - extension)};
}

/// Returns the rest of `packet`, where the payload goes. `packet` holds at least kRtpHeaderSize bytes.
inline MutableBytes write_rtp(const RtpHeader& header, MutableBytes packet) {
  packet[0] = 2 << 6;
  packet[1] = static_cast<std::uint8_t>(header.marker << 7 | header.payload_type);
  store_be(&packet[2], header.sequence);
  store_be(&packet[4], header.timestamp);
  store_be(&packet[8], header.ssrc);
  return packet.subspan(kRtpHeaderSize);
}

// A sender that has been renumbered says by how much in every packet, in a header extension (RFC 8285, 4.2) with one
// element: a signed count of milliseconds in seven bytes. Other people's receivers step over it.
inline constexpr std::size_t kRenumberingSize = 12;
inline constexpr std::uint32_t kRenumberingHeader = 0xbede'0002;
inline constexpr std::uint8_t kRenumberingElement = 0x16;  // id 1, of seven bytes

/// Extends the header that write_rtp() has put in `packet`, and returns where the payload now goes.
inline MutableBytes write_renumbering(std::chrono::milliseconds by, MutableBytes packet) {
  packet[0] |= 0x10;
  store_be(&packet[kRtpHeaderSize], kRenumberingHeader);
  store_be<std::int64_t>(&packet[kRtpHeaderSize + 4], by.count());
  packet[kRtpHeaderSize + 4] = kRenumberingElement;
  return packet.subspan(kRtpHeaderSize + kRenumberingSize);
}

/// Zero for a packet with no such extension.
inline std::chrono::milliseconds renumbering_of(const RtpPacket& packet) {
  const Bytes bytes = packet.extension;
  if (bytes.size() != kRenumberingSize || load_be<std::uint32_t>(bytes.data()) != kRenumberingHeader ||
      bytes[4] != kRenumberingElement) {
    return {};
  }
  return std::chrono::milliseconds{static_cast<std::int64_t>(load_be<std::uint64_t>(&bytes[4]) << 8) >> 8};
}

}  // namespace corvane::wire
