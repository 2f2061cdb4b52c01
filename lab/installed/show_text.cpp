#include "installed/show_text.hpp"

#include <fstream>
#include <regex>
#include <sstream>

#include "show/export.hpp"
#include "show/latency.hpp"
#include "show/load.hpp"

namespace corvane::installed {
namespace {

/// The lines of `text`, without those at its top that set the name or a latency. With `those`, only they.
std::string lines_of(std::istream&& text, bool those) {
  const std::regex setting(R"((name|latency|rehearsal_latency)\s*=)");
  std::string kept;
  bool is_at_top = true;
  for (std::string line; std::getline(text, line);) {
    is_at_top &= !line.starts_with('[');
    if (those == (is_at_top && std::regex_search(line, setting, std::regex_constants::match_continuous)))
      kept += line + '\n';
  }
  return kept;
}

}  // namespace

void describe_for_racks(show::Show& show) {
  show.any_address = true;
  show.rehearsal_latency.reset();
  for (show::Node& node : show.nodes) node.own_latency.value = show::own_latency_of(show, node);
  show.written_latency.reset();
  for (show::Stream& stream : show.streams) {
    if (!stream.wav.empty()) stream.wav = std::filesystem::absolute(stream.wav);
  }
}

std::string text_for_racks(const show::Show& show, const std::filesystem::path& source,
                           const std::filesystem::path& place) {
  const std::string exported = show::to_toml(show);
  const std::string edited = lines_of(std::istringstream(exported), true) + lines_of(std::ifstream(source), false);
  const Result<show::Show> read = show::parse_show(edited, place, {.any_address = true});
  return read && show::to_toml(*read) == exported ? edited : exported;
}

}  // namespace corvane::installed
