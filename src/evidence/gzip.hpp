// Text as a row of small gzip members. Any gzip reads them as one, and a power cut can tear only the last.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace corvane::evidence {

/// The most text that one member holds.
inline constexpr std::size_t kMemberBytes = 16 * 1024;

/// No member is longer than this, however badly its text packs.
inline constexpr std::size_t kLongestMember = kMemberBytes + 256;

std::string pack(std::string_view text);

/// Adds the text of the first of `members` to `text`. Returns that member's length, unless it is torn or damaged.
std::optional<std::size_t> unpack_first(std::string_view members, std::string& text);

}  // namespace corvane::evidence
