// Plain data as bytes, for another process of this same program. It follows a struct's fields without being told them.
#pragma once

#include <boost/pfr/core.hpp>
#include <filesystem>
#include <optional>
#include <vector>

#include "worlds/rig/ring.hpp"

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

template <class T>
void get(T& value, Bytes& from) {
  if constexpr (std::is_trivially_copyable_v<T>) {
    value = take_value<T>(from);
  } else if constexpr (std::is_same_v<T, std::filesystem::path>) {
    std::string text;
    get(text, from);
    value = text;
  } else if constexpr (List<T>) {
    value.resize(take_value<std::size_t>(from));
    for (auto& each : value) get(each, from);
  } else if constexpr (Optional<T>) {
    value.reset();
    if (take_value<bool>(from)) get(value.emplace(), from);
  } else if constexpr (!Callback<T>) {
    boost::pfr::for_each_field(value, [&](auto& field) { get(field, from); });
  }
}

}  // namespace snapshot

template <class T>
std::vector<std::uint8_t> snapshot_of(const T& value) {
  std::vector<std::uint8_t> bytes;
  snapshot::put(value, bytes);
  return bytes;
}

/// Only for what snapshot_of() made in the same build: nothing is checked.
template <class T>
T restore(Bytes bytes) {
  T value{};
  snapshot::get(value, bytes);
  return value;
}

}  // namespace corvane::rig
