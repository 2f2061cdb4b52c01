// Signs our clocks' PTP with the show's key, after IEEE 1588-2019 16.14, in a TLV that other clocks skip.
#pragma once

#include <array>
#include <span>

#include "base/byte_cursor.hpp"

namespace corvane::timing {

using Key = std::array<std::uint8_t, 32>;

/// While keys are being changed, a clock signs with the old and the new, and accepts either.
inline constexpr std::size_t kMostKeys = 3;

/// In place of ptp::finish(). It covers all but the correctionField, which transparent clocks must change.
Bytes sign(ByteWriter& message, std::span<const Key> keys);

/// Whether one of its signatures was made with one of `keys`.
bool is_signed(Bytes message, std::span<const Key> keys);

}  // namespace corvane::timing
