#include "api/token_lines.hpp"

#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <sstream>

#include "base/text.hpp"
#include "control/request.hpp"

namespace corvane::api {
namespace {

constexpr std::size_t kShortestToken = 16;
constexpr std::string_view kZoneKey = "zone=";
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

/// Empty unless `limit` is "zone=" and a list of zones.
std::vector<std::string> zones_in(std::string_view limit) {
  if (!limit.starts_with(kZoneKey)) return {};
  std::vector<std::string> zones;
  for (const std::string_view zone : split(limit.substr(kZoneKey.size()), ','))
    zones.push_back(boost::trim_copy(std::string(zone)));
  std::erase(zones, "");
  return zones;
}

/// A zone's name may have a `#` in it, but one that begins a word or ends a name was meant as a comment.
bool has_zones_in_a_comment(std::string_view limit) {
  const std::size_t comment = std::min({limit.find(" #"), limit.find("\t#"), limit.find(",#"), limit.find("#,")});
  return comment != limit.npos && limit.find(',', comment + 1) != limit.npos;
}

TokenLine read_line(const std::string& text) {
  TokenLine line{text};
  std::istringstream words(text);
  for (std::string word; words >> word && !word.starts_with('#');) line.words.push_back(Access::digest_of(word));
  if (line.words.empty()) return line;

  std::string role;
  std::string holder;
  std::string token;
  std::string limit;
  std::getline(std::istringstream(text) >> role >> holder >> token >> std::ws, limit);
  const bool operates = role == name(Role::operator_);
  std::vector<std::string> zones = zones_in(limit);
  if ((!operates && role != name(Role::viewer)) || token.empty() || holder.size() > control::kLongestName) {
    line.mistake = "write `operator NAME TOKEN` or `viewer NAME TOKEN`";
  } else if (!limit.empty() && (!operates || zones.empty())) {
    line.mistake = "only an operator's token may be followed by more, which is `zone=ZONE,ZONE`";
  } else if (has_zones_in_a_comment(limit)) {
    line.mistake = "a `#` does not take zones away; delete them, and put any comment on a line of its own";
  } else if (token.size() < kShortestToken) {
    line.mistake = "that token could be guessed; make one with `openssl rand -hex 16`";
  } else {
    const Role given = !operates ? Role::viewer : zones.empty() ? Role::operator_ : Role::guest;
    line.holder = {Access::digest_of(token), {given, holder, std::move(zones)}};
  }
  line.may_demote = !line.holder && (!boost::istarts_with(role, "op") || line.words.size() > 3);
  return line;
}

}  // namespace

std::vector<TokenLine> token_lines(const std::string& text) {
  std::istringstream whole(text.starts_with(kByteOrderMark) ? text.substr(kByteOrderMark.size()) : text);
  std::vector<TokenLine> lines;
  for (std::string line; std::getline(whole, line);) lines.push_back(read_line(line));
  return lines;
}

}  // namespace corvane::api
