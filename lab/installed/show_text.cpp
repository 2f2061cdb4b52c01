#include "installed/show_text.hpp"

#include <fstream>
#include <regex>

#include "show/export.hpp"
#include "show/latency.hpp"
#include "show/load.hpp"

namespace corvane::installed {
namespace {

std::string with_latency(const std::filesystem::path& source, Duration latency) {
  const std::regex sets_latency(R"(^(rehearsal_)?latency\s*=)");
  std::string text = fmt::format("latency = \"{}ns\"\n", latency.count());
  std::ifstream file(source);
  bool is_at_top = true;
  for (std::string line; std::getline(file, line);) {
    is_at_top &= !line.starts_with('[');
    const bool is_replaced = is_at_top && std::regex_search(line, sets_latency, std::regex_constants::match_continuous);
    if (!is_replaced) text += line + '\n';
  }
  return text;
}

}  // namespace

void describe_for_racks(show::Show& show) {
  show.any_address = true;
  show.rehearsal_latency.reset();
  for (show::Node& node : show.nodes) node.own_latency.value = show::own_latency_of(show, node);
  for (show::Stream& stream : show.streams) {
    if (!stream.wav.empty()) stream.wav = std::filesystem::absolute(stream.wav);
  }
}

std::string text_for_racks(const show::Show& show, const std::filesystem::path& source,
                           const std::filesystem::path& place) {
  const std::string exported = show::to_toml(show);
  const std::string edited = with_latency(source, show.latency);
  const Result<show::Show> read = show::parse_show(edited, place, {.any_address = true});
  return read && show::to_toml(*read) == exported ? edited : exported;
}

}  // namespace corvane::installed
