// Plain data as bytes, for another process of this same program. It follows a struct's fields without being told them.
#pragma once

#include <boost/pfr/core.hpp>
#include <filesystem>
#include <optional>
#include <vector>

#include "base/result.hpp"
#include "rig/ring.hpp"

namespace corvane::rig {
namespace snapshot {

template <class T>
concept List = requires(T list) {
  list.resize(0);
};

template <class T>
concept Optional = requires(T maybe) {
  maybe.has_value();
};

/// Code cannot cross, so it is left empty.
template <class T>
concept Callback = requires(T callback) {
  callback.target_type();
};

template <class T>
void put(const T& value, std::vector<std::uint8_t>& to) {
  if constexpr (std::is_trivially_copyable_v<T>) {
    to.insert(to.end(), bytes_of(value).begin(), bytes_of(value).end());
  } else if constexpr (std::is_same_v<T, std::filesystem::path>) {
    put(value.native(), to);
  } else if constexpr (List<T>) {
    put(value.size(), to);
    for (const auto& each : value) put(each, to);
  } else if constexpr (Optional<T>) {
    put(value.has_value(), to);
    if (value) put(*value, to);
  } else if constexpr (!Callback<T>) {
    boost::pfr::for_each_field(value, [&](const auto& field) { put(field, to); });
  }
}

/// False if the bytes run out.
template <class T>
bool get(T& value, Bytes& from) {
  bool fits = true;
  if constexpr (std::is_same_v<T, bool>) {
    std::uint8_t byte = 0;
    fits = get(byte, from) && byte <= 1;
    value = byte == 1;
  } else if constexpr (std::is_trivially_copyable_v<T>) {
    fits = from.size() >= sizeof(T);
    if (fits) value = take_value<T>(from);
  } else if constexpr (std::is_same_v<T, std::filesystem::path>) {
    std::string text;
    fits = get(text, from);
    value = text;
  } else if constexpr (List<T>) {
    std::size_t size = 0;
    if (!get(size, from) || size > from.size()) return false;
    value.resize(size);
    for (auto& each : value) fits = fits && get(each, from);
  } else if constexpr (Optional<T>) {
    std::uint8_t has_value = 0;
    value.reset();
    fits = get(has_value, from) && (has_value == 0 || (has_value == 1 && get(value.emplace(), from)));
  } else if constexpr (!Callback<T>) {
    boost::pfr::for_each_field(value, [&](auto& field) { fits = fits && get(field, from); });
  }
  return fits;
}

}  // namespace snapshot

template <class T>
std::vector<std::uint8_t> snapshot_of(const T& value) {
  std::vector<std::uint8_t> bytes;
  snapshot::put(value, bytes);
  return bytes;
}

/// For what snapshot_of() made. Only lengths are checked, which shows most changes that another build has made to T.
template <class T>
Result<T> restore(Bytes bytes) {
  T value{};
  if (!snapshot::get(value, bytes) || !bytes.empty())
    return fail("this build and its launcher's have different shared memory, so they cannot run in one rig");
  return value;
}

}  // namespace corvane::rig
