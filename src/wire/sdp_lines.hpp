// A session description as numbered lines in sections, which is all of its grammar and none of its meaning.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.hpp"

namespace corvane::wire::sdp {

/// Other people's text, made safe for a terminal and a log: `longest` characters at most, and all of them printable
/// ASCII.
std::string plain(std::string_view text, std::size_t longest = 64);

/// A session's name, made safe likewise, but with its letters kept. Control characters, and bytes that are not UTF-8,
/// are written as %XX. A name of over 64 bytes is cut, and ends with a digest of the whole, so that two names stay
/// different.
std::string safe_name(std::string_view text);

std::string_view trimmed(std::string_view text);

struct Line {
  int number = 0;
  std::string_view text;
  std::string_view value;  ///< what follows the prefix by which it was found

  /// Throws an Error, which parse_sdp() catches.
  [[noreturn]] void reject(std::string_view why) const;
};

/// The session's own lines, or those from one m= to the next.
struct Section {
  std::vector<Line> lines;
  std::vector<Line> inherited;  ///< the session's lines, in a media section

  /// The section's own lines with this prefix, or the session's if it has none (RFC 8866, 5).
  std::vector<Line> all(std::string_view prefix) const;
  std::optional<Line> find(std::string_view prefix) const;

  /// Rejects the section's first line if there is none.
  Line need(std::string_view prefix) const;
};

/// The session, and then one or two media sections. Those that carry no sound or picture, such as FEC's, are left out.
std::vector<Section> sections_of(std::string_view text);

}  // namespace corvane::wire::sdp
