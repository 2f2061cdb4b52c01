#include "rig/fleet/agreed_events.hpp"

#include <xxhash.h>

#include <nlohmann/json.hpp>

#include "base/text.hpp"

namespace corvane::fleet {
namespace {

using Json = nlohmann::json;

constexpr std::size_t kPageBytes = 4000;

std::uint64_t hash_of(const std::string& line) { return XXH3_64bits(line.data(), line.size()); }

}  // namespace

std::string AgreedEvents::line_of(TrueTime event, Ruling ruling) {
  return Json{event.ns, ruling.first, ruling.second}.dump() + '\n';
}

std::string AgreedEvents::line_of(const Call& call) {
  return Json{call.first.ns, call.second}.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
}

std::string AgreedEvents::propose(TrueTime event, show::MachineId author, NodeId grandmaster) {
  const Ruling ruling{author, grandmaster};
  const auto [known, fresh] = rulings_.try_emplace(event, ruling);
  if (!fresh) digest_ ^= hash_of(line_of(event, known->second));
  known->second = std::min(known->second, ruling);
  digest_ ^= hash_of(line_of(event, known->second));
  return line_of(event, known->second);
}

std::string AgreedEvents::call(const Call& call) {
  if (calls_.insert(call).second) digest_ ^= hash_of(line_of(call));
  return line_of(call);
}

void AgreedEvents::merge(const std::string& lines) {
  for (const std::string_view text : split(lines, '\n')) {
    try {
      const Json line = Json::parse(text);
      if (std::ranges::any_of(line, &Json::is_number_float)) continue;
      const TrueTime at{line.at(0).get<std::int64_t>()};
      line.at(1).is_array() ? call({at, line[1].get<std::vector<std::string>>()}) : propose(at, line[1], line.at(2));
    } catch (const Json::exception&) {
      // It bore the seal, so only another version of this program can have written it.
    }
  }
}

std::optional<NodeId> AgreedEvents::grandmaster_at(TrueTime event) const {
  const auto ruling = rulings_.find(event);
  return ruling == rulings_.end() ? std::nullopt : std::optional(ruling->second.second);
}

std::vector<std::string> AgreedEvents::pages() const {
  std::vector<std::string> pages;
  const auto add = [&](const std::string& line) {
    if (pages.empty() || pages.back().size() + line.size() > kPageBytes) pages.emplace_back();
    pages.back() += line;
  };
  for (const auto& [event, ruling] : rulings_) add(line_of(event, ruling));
  for (const Call& each : calls_) add(line_of(each));
  return pages;
}

}  // namespace corvane::fleet
