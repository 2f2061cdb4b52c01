// Signs our clocks' PTP with the show's key, after IEEE 1588-2019 16.14, in a TLV that other clocks skip.
#pragma once

#include <array>
#include <span>

#include "base/byte_cursor.hpp"
#include "base/time.hpp"

namespace corvane::timing {

using Key = std::array<std::uint8_t, 32>;

/// While keys are being changed, a clock signs with the old and the new, and accepts either.
inline constexpr std::size_t kMostKeys = 3;

/// In place of ptp::finish(). It covers all but the correctionField, which transparent clocks must change.
Bytes sign(ByteWriter& message, std::span<const Key> keys);

/// Whether one of its signatures was made with one of `keys`.
bool is_signed(Bytes message, std::span<const Key> keys);

/// A Sync cannot be signed: linuxptp 3 refuses one with a TLV, and linuxptp 4 one with bytes beyond its length. So the
/// nanoseconds of its originTimestamp are a number that nobody without the key can foretell, and its signed Follow_Up
/// repeats that number. A two-step Sync's timestamp need only be within a second (IEEE 1588 9.5.9.4).
using SyncNonce = std::uint32_t;

constexpr SyncNonce nonce_of(ShowTime origin) { return static_cast<SyncNonce>(origin.ns % 1'000'000'000); }

/// For the Sync that follows `count` others in one life of a port.
SyncNonce make_sync_nonce(const Key& key, std::uint64_t life, std::uint64_t count);

/// The time nearest to `estimate` that carries `nonce`.
ShowTime with_nonce(ShowTime estimate, SyncNonce nonce);

}  // namespace corvane::timing
