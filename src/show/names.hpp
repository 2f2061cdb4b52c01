// Names: matching them against patterns, and guessing which one a mistyped name meant.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/pattern.hpp"

namespace corvane::show {

using corvane::is_pattern;
using corvane::matches;
bool matches_any(std::span<const std::string> patterns, const std::string& name);

/// Writes out braces as the shell does: "{left,right}-{08..10}" is six names.
/// Nothing when the braces are malformed or make more than `most`.
std::optional<std::vector<std::string>> expand_braces(std::string_view text, std::size_t most);

/// Whether one could be a slip of the fingers for the other.
bool is_near(std::string_view one, std::string_view other);

/// The fix for an unknown name: `did you mean "…"?` when one is near, or else some of those that are known.
std::string suggestion(std::string_view unknown, std::span<const std::string_view> known);

template <class List>
std::vector<std::string_view> names_of(const List& list) {
  std::vector<std::string_view> names;
  for (const auto& each : list) names.emplace_back(each.name);
  return names;
}

}  // namespace corvane::show
