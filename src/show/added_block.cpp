#include "show/added_block.hpp"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "show/export.hpp"
#include "show/load.hpp"

namespace corvane::show {
namespace {

template <class Thing>
void keep_labels(const std::vector<Thing>& running, std::vector<Thing>& edited) {
  for (const Thing& old : running) {
    if (old.removed || !old.labels.in_file) continue;
    const auto same = std::ranges::find(edited, old.name, &Thing::name);
    if (same != edited.end()) same->labels = old.labels;
  }
}

void keep_what_an_export_lacks(const Show& running, Show& edited) {
  edited.written_latency = running.written_latency;
  edited.knows_named_delays = running.knows_named_delays;
  keep_labels(running.nodes, edited.nodes);
  keep_labels(running.streams, edited.streams);
}

}  // namespace

std::string in_quotes(const std::string& text) {
  return nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

Result<Show> with_block(const Show& running, const std::string& block) {
  const LoadOptions options{.latency = running.latency, .sent_to = &running};
  Result<Show> edited = parse_show(to_toml(running) + block, "edited", options);
  if (edited) keep_what_an_export_lacks(running, *edited);
  return std::move(edited).map_error([](const Error& error) {
    const std::size_t place_ends = error.message.starts_with("edited:") ? error.message.find(": ") + 2 : 0;
    return Error{error.message.substr(place_ends)};
  });
}

}  // namespace corvane::show
