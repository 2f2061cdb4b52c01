// The form of every value that routing puts on a disk: a format number, the encoded fields, and a checksum.
#pragma once

#include <xxhash.h>

#include <cstdint>
#include <optional>

#include "routing/codec.hpp"

namespace corvane::routing {

/// Raise it when a stored struct changes.
inline constexpr std::uint8_t kStoredFormat = 2;

inline std::uint64_t digest_of(Bytes bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

template <class T>
Blob to_stored(const T& value) {
  Blob bytes{kStoredFormat};
  Encoder(bytes).put(value);
  const std::uint64_t checksum = digest_of(bytes);
  bytes.resize(bytes.size() + sizeof checksum);
  store_be(&*(bytes.end() - sizeof checksum), checksum);
  return bytes;
}

/// Empty if it is damaged, or of another format.
template <class T>
std::optional<T> from_stored(Bytes bytes) {
  if (bytes.size() <= sizeof(std::uint64_t) || bytes.front() != kStoredFormat) return std::nullopt;
  const Bytes body = bytes.first(bytes.size() - sizeof(std::uint64_t));
  if (load_be<std::uint64_t>(body.data() + body.size()) != digest_of(body)) return std::nullopt;
  return decode<T>(body.subspan(1));
}

}  // namespace corvane::routing
