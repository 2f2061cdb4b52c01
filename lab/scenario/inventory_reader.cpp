#include "scenario/inventory_reader.hpp"

#include "scenario/event_reader.hpp"

namespace corvane::show::file {

std::filesystem::path read_path(const Value& value) {
  std::error_code shown_by_loading;
  return weakly_canonical(std::filesystem::absolute(value.file).parent_path() / value.text(), shown_by_loading);
}

void read_inventory(std::span<Table> events, const Show& first, const LoadOptions& options, Scenario& scenario) {
  struct Use {
    Duration at;
    Value file;
    bool applied = false;
  };
  std::vector<Use> uses;
  bool has_spare = false;
  // Each is a copy, so that a key still counts as unknown where the event's verb does not take it.
  for (Table event : events) {
    const Duration at = event.need("at").duration(0s, kLongestRun);
    if (const auto file = event.find("file")) uses.push_back({at, *file, true});
    if (const auto file = event.find("show")) uses.push_back({at, *file, false});
    has_spare |= event.find("spare").has_value();
  }
  if (uses.empty() && !has_spare) return;

  // Applied files go first, since only they say what is renamed.
  std::ranges::stable_sort(uses, {}, [](const Use& use) { return std::pair(!use.applied, use.at); });
  InventoryBuilder builder(first);
  for (const Use& use : uses) {
    const std::filesystem::path path = read_path(use.file);
    Result<Show> show = load_show(path, options);
    if (!show) use.file.reject("{}", show.error().message);
    const auto applies = std::ranges::count_if(uses, [&](const Use& it) { return it.applied && it.at <= use.at; });
    const Result<> added =
        use.applied ? builder.add_applied(path, std::move(*show)) : builder.add_booted(path, std::move(*show), applies);
    if (!added) use.file.reject("{}: {}", use.file.text(), added.error().message);
  }
  scenario.inventory = builder.inventory();
  scenario.hardware = builder.hardware();
}

}  // namespace corvane::show::file
