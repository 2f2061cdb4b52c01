// Digests by which the copies of a packet are compared. They never leave the process, so a forger cannot match one.
#pragma once

#include <cstdint>

#include "base/bytes.hpp"
#include "base/forecast.hpp"

namespace corvane::media {

struct PacketDigest {
  std::uint64_t whole = 0;    ///< of the headers and the content. Only those of equal lengths may be compared
  std::uint32_t content = 0;  ///< two lanes of one sender may give the same content different headers
};

/// `content` is part of `packet`, and fits a datagram. Padding is left out, and so are headers that do not fit too.
/// Safe in real time.
PacketDigest digest_of(Bytes packet, Bytes content);

void forecast_digest(Forecast& forecast, std::size_t longest_packet);

}  // namespace corvane::media
