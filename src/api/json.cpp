#include "api/json.hpp"

#include <fmt/chrono.h>

#include <ctime>

#include "base/text.hpp"

namespace corvane::api {

std::string text_of(const Json& value) { return value.dump(-1, ' ', false, Json::error_handler_t::replace); }

http::Response json_response(int status, const Json& body) { return json_text_response(status, text_of(body)); }

http::Response json_text_response(int status, std::string body) {
  return {status, {{"content-type", "application/json"}, {"cache-control", "no-store"}}, std::move(body += '\n')};
}

http::Response error_response(int status, std::string_view why) { return json_response(status, {{"error", why}}); }

std::string format_time(ShowTime time) {
  const std::int64_t ns = std::max<std::int64_t>(time.ns, 0);
  return fmt::format("{:%FT%T}.{:09}Z", fmt::gmtime(ns / 1'000'000'000), ns % 1'000'000'000);
}

std::optional<ShowTime> parse_time(std::string_view text) {
  const std::string whole(text);
  std::tm date{};
  const char* end = strptime(whole.c_str(), "%FT%T", &date);
  // Beyond 2067 a count of samples overflows.
  if (!end || date.tm_year < 70 || date.tm_year > 166) return std::nullopt;
  std::string rest = whole.substr(static_cast<std::size_t>(end - whole.c_str()));
  if (!rest.ends_with('Z') || rest.size() > 11 || (rest.size() > 1 && rest[0] != '.')) return std::nullopt;
  rest.pop_back();
  rest.resize(10, '0');
  const auto ns = whole_number<std::uint32_t>(std::string_view(rest).substr(1));
  return ns ? std::optional(ShowTime{timegm(&date) * 1'000'000'000 + *ns}) : std::nullopt;
}

}  // namespace corvane::api
