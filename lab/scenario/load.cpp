#include "scenario/load.hpp"
#include "scenario/event_reader.hpp"
#include "scenario/machines_reader.hpp"
#include "scenario/scenario_reader.hpp"
#include "show/file/parse.hpp"

namespace corvane::show {

Result<Scenario> parse_scenario(std::string_view text, const Show& show, const std::filesystem::path& file,
                                const LoadOptions& options) {
  return parse_with(text, file, [&](file::Table& top) { return file::read_scenario(top, show, options); });
}

Result<Scenario> load_scenario(const std::filesystem::path& file, const Show& show, const LoadOptions& options) {
  return read_text(file).and_then([&](const std::string& text) { return parse_scenario(text, show, file, options); });
}

Result<Event> parse_event(std::span<const std::string> words, const Show& show) {
  const Result<toml::table> keys = file::typed_event(words);
  if (!keys) return tl::unexpected(keys.error());
  return catching(*keys, words.front(), [&](file::Table& table) {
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

Result<std::vector<MachineFault>> load_faults_of_a_real_show(const std::filesystem::path& file,
                                                             std::span<const std::string> machines,
                                                             std::chrono::system_clock::time_point run_began) {
  return read_text(file).and_then([&](const std::string& text) {
    return parse_with(text, file, [&](file::Table& top) {
      for (file::Table& block : top.blocks("event")) block.need("machine");
      top.finish();
      return file::read_machine_faults(top, machines, run_began);
    });
  });
}

Result<std::vector<StoreFault>> load_store_faults(const std::filesystem::path& file,
                                                  std::optional<std::chrono::system_clock::time_point> run_began) {
  return read_text(file).and_then([&](const std::string& text) {
    return parse_with(text, file, [&](file::Table& top) { return file::read_store_faults(top, run_began); });
  });
}

}  // namespace corvane::show
