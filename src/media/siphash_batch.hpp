// SipHash-2-4 of several messages at once, one in each lane of the widest vectors that the processor has.
#pragma once

#include <cstdint>
#include <span>

#include "base/bytes.hpp"

namespace corvane::media {

/// Of libsodium, as a big-endian number. `key` has 16 bytes.
std::uint64_t siphash(const std::uint8_t* key, Bytes message);

/// The same for each of `messages`, which may differ in length. Safe in real time.
void siphash_batch(const std::uint8_t* key, std::span<const Bytes> messages, std::uint64_t* digests);

}  // namespace corvane::media
