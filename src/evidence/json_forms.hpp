// How times and optional values are stored in the evidence's JSON files.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>

#include "base/time.hpp"

namespace nlohmann {

template <>
struct adl_serializer<corvane::Duration> {
  static void to_json(json& out, corvane::Duration span) { out = span.count(); }
  static void from_json(const json& in, corvane::Duration& span) { span = corvane::Duration{in.get<std::int64_t>()}; }
};

template <class Base>
struct adl_serializer<corvane::Instant<Base>> {
  static void to_json(json& out, corvane::Instant<Base> time) { out = time.ns; }
  static void from_json(const json& in, corvane::Instant<Base>& time) { in.get_to(time.ns); }
};

template <class T>
struct adl_serializer<std::optional<T>> {
  static void to_json(json& out, const std::optional<T>& value) { out = value ? json(*value) : json(); }
  static void from_json(const json& in, std::optional<T>& value) {
    if (!in.is_null()) value = in.get<T>();
  }
};

}  // namespace nlohmann
