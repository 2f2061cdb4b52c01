// The Internet checksum (RFC 1071), fast enough for every hop to verify every frame.
#pragma once

#include <cstdint>

#include "base/bytes.hpp"

namespace corvane::wire {

/// What belongs in the checksum field of `bytes` while that field is zero; and zero once the field is right.
/// `seed` is a sum of further words to be covered, such as UDP's pseudo-header.
std::uint16_t internet_checksum(Bytes bytes, std::uint64_t seed = 0);

}  // namespace corvane::wire
