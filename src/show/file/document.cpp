#include "show/file/document.hpp"

#include <cstring>
#include <fstream>
#include <sstream>

namespace corvane::show::file {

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
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    return fail("{}:{}: this is not TOML ({}); correct it near column {}, and mind that names and times need quotes",
                origin, error.source().begin.line, error.description(), error.source().begin.column);
  }
}

}  // namespace corvane::show::file
