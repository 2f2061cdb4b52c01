// JSON answers, and the form of times and errors in them.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>

#include "base/time.hpp"
#include "http/message.hpp"

namespace corvane::api {

using Json = nlohmann::ordered_json;

/// Never fails, whatever bytes a client has put in a name.
std::string text_of(const Json& value);

/// The text of a list that is too long to be held as values.
class JsonList {
 public:
  void add(const Json& value) { text_.append(text_.size() > 1 ? "," : "").append(text_of(value)); }
  std::string finish() { return std::move(text_ += ']'); }

 private:
  std::string text_ = "[";
};

http::Response json_text_response(int status, std::string body);
http::Response json_response(int status, const Json& body);
http::Response error_response(int status, std::string_view why);

/// As in a show file: "2027-07-11T20:57:45.000000000Z". A number would lose its last digits in a browser.
std::string format_time(ShowTime time);
std::optional<ShowTime> parse_time(std::string_view text);

inline Json json_of(std::optional<ShowTime> time) { return time ? Json(format_time(*time)) : Json(); }

}  // namespace corvane::api
