// Turns plain structs into Protocol Buffers and back. schema.cpp lists the types that these functions accept.
#pragma once

#include <optional>

#include "base/bytes.hpp"
#include "base/key_value.hpp"

namespace corvane::control {

/// Appends to `out`. If `out` has room, a device's status or bulletin is encoded without allocating.
template <class T>
void encode(const T& value, Blob& out);

template <class T>
Blob encode(const T& value) {
  Blob bytes;
  encode(value, bytes);
  return bytes;
}

/// Safe on any bytes. Refuses values that make no sense, but cannot detect a forgery: authenticate the bytes first.
template <class T>
std::optional<T> decode(Bytes bytes);

}  // namespace corvane::control
