// A UDP datagram as a node sees it, and the classes of traffic that share a cable.
#pragma once

#include <compare>
#include <cstdint>

#include "base/bytes.hpp"

namespace corvane::wire {

struct Ipv4 {
  std::uint32_t bits = 0;  ///< in host order

  static constexpr Ipv4 of(std::uint8_t a, std::uint8_t b, std::uint8_t c, std::uint8_t d) {
    return {std::uint32_t{a} << 24 | std::uint32_t{b} << 16 | std::uint32_t{c} << 8 | d};
  }
  constexpr bool is_multicast() const { return bits >> 28 == 0xe; }
  auto operator<=>(const Ipv4&) const = default;
};

struct Endpoint {
  Ipv4 address;
  std::uint16_t port = 0;

  auto operator<=>(const Endpoint&) const = default;
};

/// From the most urgent to the least. IGMP counts as control.
enum class Traffic : std::uint8_t { timing, control, audio, video, other };

constexpr bool is_media(Traffic traffic) { return traffic == Traffic::audio || traffic == Traffic::video; }

/// The DSCP of each class. By default they are AES67's for the clock and for audio, with ours between and below them.
struct Marks {
  std::uint8_t timing = 46;
  std::uint8_t control = 40;
  std::uint8_t audio = 34;
  std::uint8_t video = 26;

  bool operator==(const Marks&) const = default;
};

inline constexpr Marks kDefaultMarks;
inline constexpr std::uint8_t kHighestDscp = 63;

/// Of our own control messages.
inline constexpr std::uint16_t kControlPort = 5320;

constexpr std::uint8_t dscp_of(Traffic traffic) {
  constexpr std::uint8_t kMarks[] = {kDefaultMarks.timing, kDefaultMarks.control, kDefaultMarks.audio,
                                     kDefaultMarks.video, 0};
  return kMarks[static_cast<int>(traffic)];
}

inline constexpr std::size_t kMaxDatagramPayload = 1472;

struct Datagram {
  Endpoint source;  ///< when sending, the network fills in the address
  Endpoint destination;
  std::uint8_t dscp = 0;
  Bytes payload;
};

}  // namespace corvane::wire
