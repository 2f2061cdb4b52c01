#include "show/added_block.hpp"

#include <nlohmann/json.hpp>

#include "show/export.hpp"
#include "show/load.hpp"

namespace corvane::show {

std::string in_quotes(const std::string& text) {
  return nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

Result<Show> with_block(const Show& running, const std::string& block) {
  const LoadOptions options{.latency = running.latency, .sent_to = &running};
  Result<Show> edited = parse_show(to_toml(running) + block, "edited", options);
  if (edited) edited->written_latency = running.written_latency;
  return std::move(edited).map_error([](const Error& error) {
    const std::size_t place_ends = error.message.starts_with("edited:") ? error.message.find(": ") + 2 : 0;
    return Error{error.message.substr(place_ends)};
  });
}

}  // namespace corvane::show
