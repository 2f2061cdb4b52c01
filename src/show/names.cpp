#include "show/names.hpp"

#include <fmt/format.h>
#include <fnmatch.h>

#include <algorithm>
#include <numeric>

namespace corvane::show {
namespace {

constexpr std::size_t kMostListed = 24;

/// Levenshtein's: the fewest insertions, deletions and changes that turn one into the other.
std::size_t edit_distance(std::string_view from, std::string_view to) {
  std::vector<std::size_t> row(to.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char letter : from) {
    std::size_t diagonal = row[0]++;
    for (std::size_t i = 1; i < row.size(); ++i) {
      const std::size_t changed = diagonal + (letter == to[i - 1] ? 0 : 1);
      diagonal = row[i];
      row[i] = std::min({changed, row[i] + 1, row[i - 1] + 1});
    }
  }
  return row.back();
}

}  // namespace

bool is_pattern(std::string_view text) { return text.find_first_of("*?[") != std::string_view::npos; }

bool matches(const std::string& pattern, const std::string& name) {
  return fnmatch(pattern.c_str(), name.c_str(), 0) == 0;
}

bool matches_any(std::span<const std::string> patterns, const std::string& name) {
  return std::ranges::any_of(patterns, [&](const std::string& pattern) { return matches(pattern, name); });
}

std::string suggestion(std::string_view unknown, std::span<const std::string_view> known) {
  if (known.empty()) return "there are none";
  const auto distance = [&](std::string_view name) { return edit_distance(unknown.substr(0, 200), name); };
  const std::string_view nearest = std::ranges::min(known, {}, distance);
  const bool near = distance(nearest) <= std::max<std::size_t>(2, unknown.size() / 3);
  if (near || known.size() > kMostListed) return fmt::format("did you mean \"{}\"?", nearest);
  return fmt::format("use one of: {}", fmt::join(known, ", "));
}

}  // namespace corvane::show
