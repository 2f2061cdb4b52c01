// How times, formats, roles and optional values are stored in the evidence's JSON files.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>

#include "base/time.hpp"
#include "show/show.hpp"

namespace corvane::media {

NLOHMANN_JSON_SERIALIZE_ENUM(Pacing, {{Pacing::even, "even"}, {Pacing::burst, "burst"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AudioFormat, channels, samples_per_packet)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(VideoFormat, width, height, rate_numerator, rate_denominator, pacing)

}  // namespace corvane::media

namespace corvane::show {

NLOHMANN_JSON_SERIALIZE_ENUM(Role, {{Role::device, "device"},
                                    {Role::network_switch, "switch"},
                                    {Role::grandmaster, "grandmaster"},
                                    {Role::controller, "controller"},
                                    {Role::wall_socket, "wall"}})

}  // namespace corvane::show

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

template <>
struct adl_serializer<corvane::media::Format> {
  static void to_json(json& out, const corvane::media::Format& format) {
    std::visit([&](const auto& kind) { out = kind; }, format);
  }
  static void from_json(const json& in, corvane::media::Format& format) {
    using namespace corvane::media;
    format = in.contains("width") ? Format{in.get<VideoFormat>()} : Format{in.get<AudioFormat>()};
  }
};

}  // namespace nlohmann
