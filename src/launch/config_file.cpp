#include "launch/config_file.hpp"

#include <toml++/toml.h>

#include <fstream>
#include <sstream>

#include "os/descriptor.hpp"
#include "show/names.hpp"

namespace corvane::cli {
namespace {

std::string_view key_of(const CLI::Option* option) {
  return option->get_lnames().empty() ? std::string_view("name") : option->get_lnames().front();
}

Result<> set_option(CLI::App& options, std::string_view key, const toml::node& value) {
  const std::vector<CLI::Option*> known =
      options.get_options([](CLI::Option* option) { return option->get_configurable(); });
  const auto found = std::ranges::find(known, key, key_of);
  if (found == known.end()) {
    std::vector<std::string_view> keys;
    std::ranges::transform(known, std::back_inserter(keys), key_of);
    return fail("a {} has no setting \"{}\"; {}", options.get_name(), key, show::suggestion(key, keys));
  }
  if (!value.is_value()) return fail("{} takes one value", key);
  if ((*found)->count() > 0) return {};
  std::ostringstream text;
  value.visit([&](const auto& each) { text << each; });
  try {
    (*found)->add_result(value.value_exact<std::string>().value_or(text.str()))->run_callback();
  } catch (const CLI::Error& error) {
    return fail("{}", error.what());
  }
  return {};
}

}  // namespace

Result<> read_config_line(std::string_view line, CLI::App& options) {
  const toml::table table = toml::parse(line);
  return set_option(options, table.begin()->first.str(), table.begin()->second);
}

Result<> read_config_file(const std::filesystem::path& file, CLI::App& options) {
  std::ifstream text(file);
  if (!text) return refused("read " + file.string());
  try {
    for (const auto& [key, value] : toml::parse(text)) {
      const Result<> set = set_option(options, key.str(), value);
      if (!set) return fail("{}:{}: {}", file.string(), key.source().begin.line, set.error().message);
    }
  } catch (const toml::parse_error& error) {
    return fail("{}:{}: {}", file.string(), error.source().begin.line, error.description());
  }
  return {};
}

}  // namespace corvane::cli
