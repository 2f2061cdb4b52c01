// Takes a request's JSON body apart, and throws BadRequest with the place of any mistake.
#pragma once

#include <fmt/format.h>

#include <cmath>
#include "api/router.hpp"
#include "control/request.hpp"
#include "show/names.hpp"

namespace corvane::api {

/// Not the ordered kind, which takes quadratic time over an object with very many keys.
using Value = nlohmann::json;

constexpr int kMostChannels = 65'535;

/// One JSON object, which knows where it is and which of its keys have been asked for.
class Object {
 public:
  Object(const Value& value, std::string place) : value_(value), place_(std::move(place)) {
    if (!value.is_object()) throw BadRequest{place_ + " must be a JSON object"};
  }

  [[noreturn]] void reject(std::string_view key, std::string_view what) const {
    throw BadRequest{fmt::format("`{:.64}` in {} {}", key, place_, what)};
  }

  template <class T>
  T need(const char* key, std::optional<T> value) const {
    if (!value) reject(key, "is missing");
    return *value;
  }

  std::optional<std::string> text(const char* key) {
    const Value* value = find(key, &Value::is_string, "must be a string");
    return value ? std::optional(value->get<std::string>()) : std::nullopt;
  }

  bool flag(const char* key) { return choice(key).value_or(false); }

  template <class Whole = int>
  std::optional<Whole> number(const char* key, int least, std::type_identity_t<Whole> most) {
    const Value* value = find(key, &Value::is_number_integer, "must be a whole number");
    if (!value) return std::nullopt;
    if (value->get<double>() < least || value->get<double>() > static_cast<double>(most)) {
      reject(key, fmt::format("must be from {} to {}", least, most));
    }
    return value->get<Whole>();
  }

  std::optional<bool> choice(const char* key) {
    const Value* value = find(key, &Value::is_boolean, "must be true or false");
    return value ? std::optional(value->get<bool>()) : std::nullopt;
  }

  /// A number that may have a fraction, counted in `parts` of one. So are `least` and `most`.
  std::optional<int> scaled(const char* key, int parts, int least, int most) {
    const Value* value = find(key, &Value::is_number, "must be a number");
    if (!value) return std::nullopt;
    const double count = std::round(value->get<double>() * parts);
    if (count < least || count > most) reject(key, fmt::format("must be from {} to {}", least / parts, most / parts));
    return static_cast<int>(count);
  }

  const Value* list(const char* key) { return find(key, &Value::is_array, "must be a list"); }

  std::vector<std::string> names(const char* key) {
    const Value* values = list(key);
    if (values && !std::ranges::all_of(*values, &Value::is_string)) reject(key, "must be a list of names");
    return values ? values->get<std::vector<std::string>>() : std::vector<std::string>{};
  }

  std::optional<control::Version> version(const char* key) {
    const Value* value = find(key, &Value::is_number_unsigned, "must be a version's number");
    return value ? std::optional(value->get<control::Version>()) : std::nullopt;
  }

  void finish() const {
    for (const auto& each : value_.items()) {
      if (std::ranges::count(asked_, each.key()) > 0) continue;
      const std::string key = each.key().substr(0, control::kLongestName);
      reject(key, "means nothing there; " + show::suggestion(key, asked_));
    }
  }

 private:
  const Value* find(const char* key, bool (Value::*is_right)() const noexcept, const char* otherwise) {
    asked_.push_back(key);
    const auto found = value_.find(key);
    if (found == value_.end() || found->is_null()) return nullptr;
    if (!((*found).*is_right)()) reject(key, otherwise);
    return &*found;
  }

  const Value& value_;
  std::string place_;
  std::vector<std::string_view> asked_;
};

/// An empty body is an empty object.
Value parse_body(std::string_view body);

/// Reads the keys that every change has, and leaves the others to `read_rest`.
control::Request read_request(const Call& call, std::string_view body,
                              const std::function<void(Object&, control::Request&)>& read_rest);

}  // namespace corvane::api
