// Names: matching them against patterns, and guessing which one a mistyped name meant.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace corvane::show {

/// Whether `text` has any of the shell's wildcards: *, ? or [1-4].
bool is_pattern(std::string_view text);

bool matches(const std::string& pattern, const std::string& name);
bool matches_any(std::span<const std::string> patterns, const std::string& name);

/// The fix for an unknown name: `did you mean "…"?` when one is near, or else some of those that are known.
std::string suggestion(std::string_view unknown, std::span<const std::string_view> known);

template <class Named>
std::vector<std::string_view> names_of(const std::vector<Named>& list) {
  std::vector<std::string_view> names;
  for (const Named& each : list) names.emplace_back(each.name);
  return names;
}

}  // namespace corvane::show
