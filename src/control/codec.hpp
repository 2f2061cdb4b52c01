// Turns plain structs into Protocol Buffers and back. schema.cpp lists the types that these functions accept.
#pragma once

#include <optional>

#include "base/bytes.hpp"
#include "base/key_value.hpp"

namespace corvane::control {

/// A class that protoc made.
template <class T>
concept Generated = requires(const T& message) {
  message.ByteSizeLong();
};

/// Appends to `out`. If `out` has room, a device's Status or StatusReport is encoded without allocating.
template <class T>
void encode(const T& value, Blob& out);

/// Safe on any bytes. Refuses values that make no sense, but cannot detect a forgery: authenticate the bytes first.
template <class T>
std::optional<T> decode(Bytes bytes);

template <Generated T>
void encode(const T& message, Blob& out) {
  const std::size_t start = out.size();
  out.resize(start + message.ByteSizeLong());
  message.SerializeWithCachedSizesToArray(out.data() + start);
}

template <class T>
Blob encode(const T& value) {
  Blob bytes;
  encode(value, bytes);
  return bytes;
}

/// It checks only the encoding.
template <Generated T>
std::optional<T> decode(Bytes bytes) {
  T message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return std::nullopt;
  return message;
}

/// For a plain struct that is a field of a generated message. from_mapped() refuses what decode() would.
template <Generated Proto, class T>
Proto to_mapped(const T& value);
template <class T, Generated Proto>
std::optional<T> from_mapped(const Proto& proto);

}  // namespace corvane::control
