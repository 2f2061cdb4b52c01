#include "wire/sdp_lines.hpp"

#include <algorithm>

#include "wire/sdp.hpp"

namespace corvane::wire::sdp {

std::string plain(std::string_view text) {
  std::string safe(trimmed(text.substr(0, 64)));
  const auto unprintable = [](unsigned char letter) { return letter < ' ' || letter > '~'; };
  std::ranges::replace_if(safe, unprintable, '?');
  return safe;
}

std::string_view trimmed(std::string_view text) {
  constexpr std::string_view kBlanks(" \t\r\0", 4);
  text.remove_prefix(std::min(text.find_first_not_of(kBlanks), text.size()));
  return text.substr(0, text.find_last_not_of(kBlanks) + 1);
}

void Line::reject(std::string_view why) const {
  throw Error{fmt::format("line {} of the SDP, \"{}\": {}", number, plain(text), why)};
}

std::vector<Line> Section::all(std::string_view prefix) const {
  std::vector<Line> found;
  for (const Line& line : lines) {
    if (line.text.starts_with(prefix))
      found.push_back({line.number, line.text, trimmed(line.text.substr(prefix.size()))});
  }
  return found;
}

std::optional<Line> Section::find(std::string_view prefix) const {
  const std::vector<Line> found = all(prefix);
  return found.empty() ? std::nullopt : std::optional(found.front());
}

Line Section::need(std::string_view prefix) const {
  const std::optional<Line> line = find(prefix);
  if (!line) lines.front().reject(fmt::format("a line that begins \"{}\" must follow", trimmed(prefix)));
  return *line;
}

std::vector<Section> sections_of(std::string_view text) {
  if (text.size() > kLongestSdp) throw Error{fmt::format("an SDP holds at most {} bytes", kLongestSdp)};
  std::vector<Section> sections(1);
  for (int number = 1; !text.empty(); ++number) {
    const std::string_view whole = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(whole.size() + 1, text.size()));
    const Line line{number, trimmed(whole)};
    if (line.text.empty()) continue;
    if (sections.front().lines.empty() && line.text != "v=0") line.reject("an SDP begins with v=0");
    if (line.text.size() < 2 || line.text[1] != '=') line.reject("each line is a letter, an equals sign and a value");
    if (line.text[0] == 'm') sections.emplace_back();
    if (sections.size() > 3) line.reject("describe one stream, in one m= section for each of its legs");
    sections.back().lines.push_back(line);
  }
  if (sections.size() == 1) throw Error{"the SDP describes no stream: it has no m= line"};
  for (std::size_t i = 1; i < sections.size(); ++i) {
    std::ranges::copy(sections.front().lines, std::back_inserter(sections[i].lines));
  }
  return sections;
}

}  // namespace corvane::wire::sdp
