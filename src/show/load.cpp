#include "show/load.hpp"

#include "base/text.hpp"
#include "show/file/document.hpp"
#include "show/file/draft.hpp"
#include "show/file/event_reader.hpp"
#include "show/file/machines_reader.hpp"
#include "show/file/scenario_reader.hpp"
#include "show/identity.hpp"

namespace corvane::show {
namespace {

using file::parse_toml;
using file::read_text;

/// The readers throw at the first mistake, which keeps them to a line for each key. Here that becomes a Result.
template <class Reader>
auto catching(const toml::table& document, const std::string& origin, Reader reader)
    -> Result<std::invoke_result_t<Reader, file::Table&>> {
  try {
    file::Table top(document, origin);
    return reader(top);
  } catch (const file::Mistake& mistake) {
    return tl::unexpected(mistake.error);
  }
}

template <class Reader>
auto parse_with(std::string_view text, const std::string& origin, Reader reader) {
  return parse_toml(text, origin).and_then([&](const toml::table& top) { return catching(top, origin, reader); });
}

/// A command line needs no quotes: whatever is not a TOML number, flag or list is text.
void insert_typed(toml::table& table, std::string_view key, const std::string& value) {
  if (const auto typed = parse_toml("value = " + value, "")) {
    table.insert_or_assign(key, (*typed)["value"]);
  } else {
    table.insert_or_assign(key, value);
  }
}

}  // namespace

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

Result<Scenario> parse_scenario(std::string_view text, const Show& show, const std::filesystem::path& file,
                                const LoadOptions& options) {
  return parse_with(text, file, [&](file::Table& top) { return file::read_scenario(top, show, options); });
}

Result<Scenario> load_scenario(const std::filesystem::path& file, const Show& show, const LoadOptions& options) {
  return read_text(file).and_then([&](const std::string& text) { return parse_scenario(text, show, file, options); });
}

Result<Event> parse_event(std::span<const std::string> words, const Show& show) {
  if (words.empty()) return fail("say what to do, such as: cut link=stage-red.up for=5s");
  toml::table keys{{"do", words.front()}};
  for (const std::string& word : words.subspan(1)) {
    const std::size_t equals = word.find('=');
    if (equals == std::string::npos) return fail("\"{0}\" is not key=value; write node={0} or link={0}", word);
    insert_typed(keys, word.substr(0, equals), word.substr(equals + 1));
  }
  return catching(keys, words.front(), [&](file::Table& table) {
    Event event = file::read_event(table, show, 0);
    table.finish();
    if (const auto spare = table.find("spare"); spare && !show.any_address) {
      spare->reject("this plant's addresses are fixed, so no spare can find it; start it with --also FILE");
    }
    return event;
  });
}

Result<std::vector<Event>> load_faults(const std::filesystem::path& file, const Show& show,
                                       std::optional<std::chrono::system_clock::time_point> run_began) {
  return read_text(file).and_then([&](const std::string& text) {
    return parse_with(text, file, [&](file::Table& top) { return file::read_outside_faults(top, show, run_began); });
  });
}

Result<std::vector<MachineFault>> load_machine_faults(const std::filesystem::path& file,
                                                      std::span<const std::string> machines,
                                                      std::optional<std::chrono::system_clock::time_point> run_began) {
  return read_text(file).and_then([&](const std::string& text) {
    return parse_with(text, file,
                      [&](file::Table& top) { return file::read_machine_faults(top, machines, run_began); });
  });
}

Result<std::vector<StoreFault>> load_store_faults(const std::filesystem::path& file,
                                                  std::optional<std::chrono::system_clock::time_point> run_began) {
  return read_text(file).and_then([&](const std::string& text) {
    return parse_with(text, file, [&](file::Table& top) { return file::read_store_faults(top, run_began); });
  });
}

Result<Machines> parse_machines(std::string_view text, const std::filesystem::path& file) {
  return parse_with(text, file, file::read_machines);
}

Result<Machines> load_machines(const std::filesystem::path& file) {
  return read_text(file).and_then([&](const std::string& text) { return parse_machines(text, file); });
}

}  // namespace corvane::show
