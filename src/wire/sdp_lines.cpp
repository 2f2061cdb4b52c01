#include "wire/sdp_lines.hpp"

#include <xxhash.h>

#include <algorithm>
#include <boost/locale/utf.hpp>

#include "base/text.hpp"
#include "wire/sdp.hpp"

namespace corvane::wire::sdp {
namespace {

namespace utf = boost::locale::utf;

/// False for control characters, and for those that break a line or turn its direction.
bool is_printable(utf::code_point letter) {
  const auto is_in = [letter](utf::code_point first, utf::code_point last) {
    return letter >= first && letter <= last;
  };
  return utf::is_valid_codepoint(letter) && letter >= ' ' && !is_in(0x7f, 0x9f) && !is_in(0x2028, 0x202e) &&
         !is_in(0x2066, 0x2069);
}

/// Port 0 switches a section off (RFC 3264, 5.1).
bool carries_nothing_to_play(const Section& section) {
  const auto words = split(section.lines.front().text, ' ');
  return (words[0] != "m=audio" && words[0] != "m=video") || (words.size() > 1 && words[1] == "0");
}

}  // namespace

std::string safe_name(std::string_view text) {
  constexpr std::size_t kLongest = 64, kDigestSize = 9;
  std::string name;
  std::size_t cut = 0;
  for (const auto *at = text.begin(), *from = at; at != text.end() && name.size() <= kLongest; from = at) {
    if (is_printable(utf::utf_traits<char>::decode(at, text.end()))) {
      name.append(from, at);
    } else {
      name += fmt::format("%{:02X}", static_cast<unsigned char>(*from));
      at = from + 1;
    }
    if (name.size() <= kLongest - kDigestSize) cut = name.size();
  }
  if (name.size() <= kLongest) return name;
  return fmt::format("{}~{:08x}", name.substr(0, cut), XXH32(text.data(), text.size(), 0));
}

std::string plain(std::string_view text, std::size_t longest) {
  std::string safe(trimmed(text.substr(0, longest)));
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
  for (const std::vector<Line>* level : {&lines, &inherited}) {
    for (const Line& line : *level) {
      if (line.text.starts_with(prefix))
        found.push_back({line.number, line.text, trimmed(line.text.substr(prefix.size()))});
    }
    if (!found.empty()) break;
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
  if (text.starts_with("\xff\xfe") || text.starts_with("\xfe\xff"))
    throw Error{"the SDP is in UTF-16: save it as UTF-8"};
  if (constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf"; text.starts_with(kByteOrderMark))
    text.remove_prefix(kByteOrderMark.size());
  std::vector<Section> sections(1);
  for (int number = 1; !text.empty(); ++number) {
    const std::string_view whole = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(whole.size() + 1, text.size()));
    const Line line{number, trimmed(whole)};
    if (line.text.empty()) continue;
    if (sections.front().lines.empty() && line.text != "v=0") line.reject("an SDP begins with v=0");
    if (line.text.size() < 2 || line.text[1] != '=') line.reject("each line is a letter, an equals sign and a value");
    if (line.text[0] == 'm') sections.emplace_back();
    sections.back().lines.push_back(line);
  }
  if (sections.size() == 1) throw Error{"the SDP describes no stream: it has no m= line"};
  // If that would leave none, they stay, so that the first is refused with its line.
  if (!std::all_of(sections.begin() + 1, sections.end(), carries_nothing_to_play))
    sections.erase(std::remove_if(sections.begin() + 1, sections.end(), carries_nothing_to_play), sections.end());
  if (sections.size() > 3)
    sections[3].lines.front().reject("describe one stream, in one m= section for each of its legs");
  for (std::size_t i = 1; i < sections.size(); ++i) sections[i].inherited = sections.front().lines;
  return sections;
}

}  // namespace corvane::wire::sdp
