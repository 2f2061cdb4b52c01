#include "show/file/document.hpp"

#include <algorithm>
#include <cstring>
#include <fstream>
#include <optional>
#include <sstream>

namespace corvane::show::file {
namespace {

/// The parser bounds the nesting of values, but recurses once for each part of a dotted key.
constexpr std::size_t kMostDotsInKey = 16;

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

std::optional<std::size_t> find_overlong_key(std::string_view text) {
  std::size_t dots = 0;
  for (std::size_t at = 0; at < text.size();) {
    const char letter = text[at];
    if (letter == '=' || letter == ',' || letter == '\n') dots = 0;
    if (letter == '.' && ++dots > kMostDotsInKey) return at;
    if (letter == '"' || letter == '\'') {
      at = end_of_string(text, at);
    } else {
      at = letter == '#' ? text.find('\n', at) : at + 1;
    }
  }
  return std::nullopt;
}

}  // namespace

Result<std::string> read_text(const std::filesystem::path& path) {
  std::error_code unreadable;
  if (std::filesystem::is_directory(path, unreadable)) return fail("{}: this is a folder; name a file", path.string());
  const std::ifstream stream(path);
  if (!stream) return fail("{}: {}; check the path", path.string(), std::strerror(errno));
  std::ostringstream text;
  text << stream.rdbuf();
  return text.str();
}

Result<toml::table> parse_toml(std::string_view text, const std::string& origin) {
  if (const std::optional<std::size_t> at = find_overlong_key(text)) {
    return fail("{}:{}: this has more than {} dots outside quotes; shorten the key, or put the text in quotes", origin,
                1 + std::ranges::count(text.substr(0, *at), '\n'), kMostDotsInKey);
  }
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    return fail("{}:{}: this is not TOML ({}); correct it near column {}, and mind that names and times need quotes",
                origin, error.source().begin.line, error.description(), error.source().begin.column);
  }
}

}  // namespace corvane::show::file
