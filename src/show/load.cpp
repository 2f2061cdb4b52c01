#include "show/load.hpp"

#include "base/text.hpp"
#include "show/file/document.hpp"
#include "show/file/draft.hpp"
#include "show/file/parse.hpp"
#include "show/identity.hpp"

namespace corvane::show {
Result<Show> parse_show(std::string_view text, const std::filesystem::path& file, const LoadOptions& options) {
  return parse_with(text, file, [&](file::Table& top) { return file::read_show(top, options); });
}

Result<Show> load_show(const std::filesystem::path& file, const LoadOptions& options) {
  return read_text(file).and_then([&](const std::string& text) { return parse_show(text, file, options); });
}

Show identity_in(const std::filesystem::path& file) {
  Show show{.name = file.stem()};
  const std::string text = read_text(file).value_or("");
  for (const std::string_view line : split(text, '\n')) {
    if (const std::size_t first = line.find_first_not_of(" \t"); first != line.npos && line[first] == '[') break;
    const Result<toml::table> alone = parse_toml(std::string(line) + "\n", "");
    if (!alone) continue;
    show.name = (*alone)["name"].value_or(show.name);
    show.was = (*alone)["was"].value_or(show.was);
    show.uid = (*alone)["id"].value_or(show.uid);
  }
  assign_identities(show);
  return show;
}

}  // namespace corvane::show
