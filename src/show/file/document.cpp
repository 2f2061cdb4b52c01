#include "show/file/document.hpp"

#include <algorithm>
#include <array>
#include <cstring>
#include <fstream>
#include <set>

#include "show/file/limits.hpp"

namespace corvane::show::file {
namespace {

/// The parser bounds the nesting of values, but recurses once for each part of a dotted key.
constexpr std::size_t kMostDotsInKey = 16;

/// For each header and each dot in a key, the parser searches a list that both can lengthen.
constexpr std::size_t kMostStepsOfSearch = 500'000'000;

/// The position after the string that begins at `at`.
std::size_t end_of_string(std::string_view text, std::size_t at) {
  const char quote = text[at];
  const std::string triple(3, quote);
  const std::string_view mark = std::string_view(triple).substr(0, text.substr(at, 3) == triple ? 3 : 1);
  for (at += mark.size(); at < text.size() && text.substr(at, mark.size()) != mark;)
    at += quote == '"' && text[at] == '\\' ? 2 : 1;
  // Quotes just before the closing three belong to the string.
  return mark.size() == 1 ? at + 1 : text.find_first_not_of(quote, at);
}

tl::unexpected<Error> too_long(const std::string& origin) {
  return fail("{}: a file holds {} MiB at most; use counts and patterns, or split it", origin, kMostFileBytes >> 20);
}

/// Refuses what the parser would take too much stack, memory or time for.
Result<> check_effort(std::string_view text, const std::string& origin) {
  if (text.size() > kMostFileBytes) return too_long(origin);
  const auto line_of = [&](std::size_t at) { return 1 + std::ranges::count(text.substr(0, at), '\n'); };
  std::set<std::string_view> headers;
  std::size_t dots = 0, all_dots = 0, steps = 0, depth = 0, opened_at = 0, values = 0;
  bool is_value = false;
  for (std::size_t at = 0; at < text.size();) {
    const char letter = text[at];
    if ((letter == '=' || letter == '[' || letter == ',') && ++values > kMostValues)
      return fail("{}:{}: a file holds {} values at most; use counts and patterns", origin, line_of(at), kMostValues);
    if (letter == '[' && depth++ == 0) opened_at = at;
    const bool ends_header = letter == ']' && depth > 0 && --depth == 0 && !is_value;
    if (ends_header) headers.insert(text.substr(opened_at, at - opened_at));
    if (ends_header || letter == '=') steps += (dots + ends_header) * ((all_dots += dots) + headers.size());
    if (steps > kMostStepsOfSearch)
      return fail("{}:{}: this has too many different tables and dotted keys; use fewer", origin, line_of(at));
    if (letter == '=' || (letter == '\n' && depth == 0)) is_value = letter == '=';
    if (letter == '=' || letter == ',' || letter == '\n') dots = 0;
    if (letter == '.' && ++dots > kMostDotsInKey) {
      return fail("{}:{}: this has more than {} dots outside quotes; shorten the key, or put the text in quotes",
                  origin, line_of(at), kMostDotsInKey);
    }
    if (letter == '"' || letter == '\'') {
      constexpr std::size_t kLongestEscape = 6;
      const std::size_t start = std::exchange(at, end_of_string(text, at));
      if (at <= text.size() && at - start > kLongestEscape * kMostTextBytes)
        return fail("{}:{}: a text holds {} bytes at most; shorten this one, or close its quotes", origin,
                    line_of(start), kMostTextBytes);
    } else {
      at = letter == '#' ? text.find('\n', at) : at + 1;
    }
  }
  return {};
}

}  // namespace

Result<std::string> read_text(const std::filesystem::path& path) {
  std::error_code unreadable;
  if (std::filesystem::is_directory(path, unreadable)) return fail("{}: this is a folder; name a file", path.string());
  std::ifstream stream(path);
  if (!stream) return fail("{}: {}; check the path", path.string(), std::strerror(errno));
  std::string text;
  for (std::array<char, 64 << 10> block{}; stream;) {
    text.append(block.data(), static_cast<std::size_t>(stream.read(block.data(), block.size()).gcount()));
    if (text.size() > kMostFileBytes) return too_long(path.string());
  }
  return text;
}

Result<toml::table> parse_toml(std::string_view text, const std::string& origin) {
  if (const Result<> checked = check_effort(text, origin); !checked) return tl::unexpected(checked.error());
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    const auto [line, column] = error.source().begin;
    if (error.description().find("utf-8") != std::string_view::npos)
      return fail("{}:{}: this is not UTF-8, near column {}; save the file in that encoding", origin, line, column);
    return fail(
        "{}:{}: this is not TOML ({}); correct it near column {}, and mind that names and times need quotes, which "
        "must be straight",
        origin, line, error.description(), column);
  }
}

}  // namespace corvane::show::file
