// The form of every value that routing puts on a disk: a format number, the encoded fields, and a checksum.
#pragma once

#include <xxhash.h>

#include <charconv>
#include <cstdint>
#include <optional>

#include "base/result.hpp"
#include "control/codec.hpp"

namespace corvane::control {

/// Adding a field does not raise this. Formats 1 and 2 were positional, and are refused.
inline constexpr std::uint8_t kStoredFormat = 4;
/// Of release 0.1.0. src/migration converts a disk or a store as it is opened, so nothing else meets this.
inline constexpr std::uint8_t kConvertibleFormat = 3;

inline std::uint64_t digest_of(Bytes bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

/// Puts the format number before encoded fields, and the checksum after them.
inline Blob wrap_stored(Bytes fields) {
  Blob bytes(1 + fields.size(), kStoredFormat);
  copy_bytes(fields, bytes.data() + 1);
  const std::uint64_t checksum = digest_of(bytes);
  bytes.resize(bytes.size() + sizeof checksum);
  store_be(&*(bytes.end() - sizeof checksum), checksum);
  return bytes;
}

template <class T>
Blob to_stored(const T& value) {
  return wrap_stored(encode(value));
}

/// Empty if it is damaged.
inline std::optional<std::uint8_t> format_of(Bytes bytes) {
  if (bytes.size() <= sizeof(std::uint64_t)) return std::nullopt;
  const Bytes body = bytes.first(bytes.size() - sizeof(std::uint64_t));
  if (load_be<std::uint64_t>(body.data() + body.size()) != digest_of(body)) return std::nullopt;
  return bytes.front();
}

/// A sound record that another build wrote is not damage, and must not be written over as if it were.
inline Result<> check_format(Bytes bytes) {
  if (bytes.empty() || bytes.front() == kStoredFormat || !format_of(bytes)) return {};
  return fail(
      "it is in stored format {}, and this corvane reads only formats {} and {}; it has been left as it is. "
      "Export the routes with the build that wrote it, then move it aside",
      bytes.front(), kConvertibleFormat, kStoredFormat);
}

/// Of a sound record of any format.
inline Bytes fields_of(Bytes bytes) { return bytes.subspan(1, bytes.size() - 1 - sizeof(std::uint64_t)); }

/// Empty if it is damaged, or of another format.
inline std::optional<Bytes> unwrap_stored(Bytes bytes) {
  if (format_of(bytes) != kStoredFormat) return std::nullopt;
  return fields_of(bytes);
}

template <class T>
std::optional<T> from_stored(Bytes bytes) {
  const std::optional<Bytes> fields = unwrap_stored(bytes);
  return fields ? decode<T>(*fields) : std::nullopt;
}

/// For a sound record of this format that has a field from a later build.
inline constexpr char kOnlyALaterBuild[] =
    "it has a record that only a later corvane understands, and has been left as it is; run that build";

/// Visits the records whose keys are `prefix` and twelve decimal digits, in order. Any other key is damaged.
void for_each_numbered(const Contents& disk, std::string_view prefix, auto visit) {
  for (auto each = disk.lower_bound(std::string(prefix)); each != disk.end() && each->first.starts_with(prefix);
       ++each) {
    std::uint64_t number = 0;
    std::from_chars(each->first.data() + prefix.size(), each->first.data() + each->first.size(), number);
    if (each->first == fmt::format("{}{:012}", prefix, number)) visit(number, Bytes(each->second));
  }
}

}  // namespace corvane::control
