// The Session Announcement Protocol (RFC 2974), by which AES67 gear tells of its streams.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "base/result.hpp"
#include "wire/datagram.hpp"

namespace corvane::wire {

inline constexpr std::uint16_t kSapPort = 9875;

/// For streams in 239.0.0.0/8, and what AES67 gear uses.
inline constexpr Endpoint kSapGroup{Ipv4::of(239, 255, 255, 255), kSapPort};

/// For global scope, and what ffmpeg uses unless it is told.
inline constexpr Endpoint kGlobalSapGroup{Ipv4::of(224, 2, 127, 254), kSapPort};

struct Sap {
  bool deletion = false;
  std::uint16_t hash = 0;  ///< with `origin`, it names this version of this announcement
  Ipv4 origin;             ///< zero if it is an IPv6 address
  std::string sdp;         ///< in a deletion, perhaps only its o= line

  bool operator==(const Sap&) const = default;
};

bool is_compressed_sap(Bytes packet);

/// Safe on any bytes. It does not look into the SDP.
Result<Sap> parse_sap(Bytes packet);

std::vector<std::uint8_t> write_sap(const Sap& sap);

}  // namespace corvane::wire
