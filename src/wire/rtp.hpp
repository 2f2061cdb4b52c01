// The RTP header (RFC 3550, 5.1).
#pragma once

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdint>
#include <optional>

#include "base/assert.hpp"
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

/// `packet` holds at least kRtpHeaderSize bytes.
inline RtpHeader rtp_header_of(Bytes packet) {
  return {.marker = (packet[1] & 0x80) != 0,
          .payload_type = static_cast<std::uint8_t>(packet[1] & 0x7f),
          .sequence = load_be<std::uint16_t>(&packet[2]),
          .timestamp = load_be<std::uint32_t>(&packet[4]),
          .ssrc = load_be<std::uint32_t>(&packet[8])};
}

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

  return RtpPacket{rtp_header_of(packet), packet.subspan(begin, packet.size() - begin - padding),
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

// ---- The header extension of RFC 8285, 4.2. Other people's receivers step over it.

inline constexpr std::uint16_t kOneByteElements = 0xbede;

struct RtpElement {
  std::uint8_t id = 0;    ///< 1 to 14
  std::uint8_t size = 0;  ///< 1 to 16
};

/// The elements of an extension that is being made.
class RtpElements {
 public:
  /// Returns where the element's value goes.
  MutableBytes add(RtpElement element) {
    CORVANE_ASSERT(size_ + 1u + element.size <= bytes_.size());
    bytes_[size_] = static_cast<std::uint8_t>(element.id << 4 | (element.size - 1));
    size_ = static_cast<std::uint8_t>(size_ + 1 + element.size);
    return MutableBytes(bytes_).subspan(size_ - element.size, element.size);
  }

  bool empty() const { return size_ == 0; }

  /// Of the whole extension, with its header and padding.
  std::size_t bytes() const { return empty() ? 0 : 4 + (size_ + 3u) / 4 * 4; }

  /// Extends the header that write_rtp() has put in `packet`, and returns where the payload now goes.
  MutableBytes write(MutableBytes packet) const {
    const auto words = static_cast<std::uint16_t>((size_ + 3) / 4);
    packet[0] |= 0x10;
    store_be(&packet[kRtpHeaderSize], kOneByteElements);
    store_be(&packet[kRtpHeaderSize + 2], words);
    std::copy_n(bytes_.begin(), 4 * words, &packet[kRtpHeaderSize + 4]);
    return packet.subspan(kRtpHeaderSize + 4 + 4u * words);
  }

 private:
  std::array<std::uint8_t, 36> bytes_{};  ///< with these, the largest packet of video still fits an Ethernet frame
  std::uint8_t size_ = 0;
};

/// The value of the element with that id and size. Empty if there is none.
inline Bytes find_element(Bytes extension, RtpElement wanted) {
  constexpr int kEndOfList = 15;
  if (extension.size() < 4 || load_be<std::uint16_t>(extension.data()) != kOneByteElements) return {};
  for (Bytes rest = extension.subspan(4); !rest.empty() && rest[0] >> 4 != kEndOfList;) {
    const std::size_t size = rest[0] == 0 ? 0 : (rest[0] & 0x0fu) + 1;  // a zero is padding
    if (size >= rest.size()) break;
    if (rest[0] >> 4 == wanted.id && size == wanted.size) return rest.subspan(1, size);
    rest = rest.subspan(1 + size);
  }
  return {};
}

/// A sender that has been renumbered says by how much in every packet, as a signed count of milliseconds.
inline constexpr RtpElement kRenumbering{.id = 1, .size = 7};
/// Just after a change of that, it also gives the change's age in milliseconds.
inline constexpr RtpElement kRenumberingAge{.id = 2, .size = 3};

/// In a packet that is short of room: six bytes of the renumbering, and one that media/sender_info describes.
inline constexpr RtpElement kCompact{.id = 6, .size = 7};

inline void add_renumbering_age(std::chrono::nanoseconds age, RtpElements& elements) {
  store_be<std::int64_t, 3>(elements.add(kRenumberingAge).data(), floor<std::chrono::milliseconds>(age).count());
}

inline void add_renumbering(std::chrono::milliseconds by, std::optional<std::chrono::nanoseconds> age,
                            RtpElements& elements) {
  store_be<std::int64_t, 7>(elements.add(kRenumbering).data(), by.count());
  if (age) add_renumbering_age(*age, elements);
}

/// Zero for a packet with no such element.
inline std::chrono::milliseconds renumbering_of(const RtpPacket& packet) {
  if (const Bytes bytes = find_element(packet.extension, kCompact); !bytes.empty())
    return std::chrono::milliseconds{static_cast<std::int64_t>(load_be<std::uint64_t, 6>(bytes.data()) << 16) >> 16};
  const Bytes bytes = find_element(packet.extension, kRenumbering);
  if (bytes.empty()) return {};
  return std::chrono::milliseconds{static_cast<std::int64_t>(load_be<std::uint64_t, 7>(bytes.data()) << 8) >> 8};
}

inline std::optional<std::chrono::milliseconds> renumbering_age_of(const RtpPacket& packet) {
  const Bytes bytes = find_element(packet.extension, kRenumberingAge);
  if (bytes.empty()) return std::nullopt;
  return std::chrono::milliseconds{load_be<std::uint32_t, 3>(bytes.data())};
}

}  // namespace corvane::wire
