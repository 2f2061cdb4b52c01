// IPv4 addresses as people and SDP write them.
#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <optional>
#include <string>

#include "base/text.hpp"
#include "wire/datagram.hpp"

namespace corvane::wire {

inline std::string dotted(Ipv4 address) {
  const std::uint32_t bits = address.bits;
  return fmt::format("{}.{}.{}.{}", bits >> 24, bits >> 16 & 0xff, bits >> 8 & 0xff, bits & 0xff);
}

inline std::optional<Ipv4> parse_ipv4(std::string_view text) {
  const auto parts = split(text, '.');
  if (parts.size() != 4 || std::ranges::count(text, '.') != 3) return std::nullopt;
  Ipv4 address;
  for (const std::string_view part : parts) {
    const auto byte = whole_number<std::uint8_t>(part);
    if (!byte) return std::nullopt;
    address.bits = address.bits << 8 | *byte;
  }
  return address;
}

}  // namespace corvane::wire
