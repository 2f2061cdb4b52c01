#include "show/names.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <numeric>

namespace corvane::show {
namespace {

constexpr std::size_t kMostListed = 24;

/// Far longer than any lawful name. It bounds the work that is done on a text before the name is checked.
constexpr std::size_t kLongestText = 255;

/// Levenshtein's: the fewest insertions, deletions and changes that turn one into the other.
std::size_t edit_distance(std::string_view from, std::string_view to) {
  from = from.substr(0, kLongestText);
  to = to.substr(0, kLongestText);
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

std::optional<std::uint32_t> whole_number(std::string_view text) {
  std::uint32_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc{} && end == text.end() ? std::optional(number) : std::nullopt;
}

/// What one pair of braces stands for. Empty when it is malformed or too many.
std::vector<std::string> alternatives(std::string_view inside, std::size_t most) {
  std::vector<std::string> all;
  const std::size_t dots = inside.find("..");
  if (dots == std::string_view::npos) {
    for (std::size_t start = 0; !inside.empty() && start <= inside.size(); start += all.back().size() + 1) {
      all.emplace_back(inside.substr(start, inside.find(',', start) - start));
    }
    return all;
  }
  const auto first = whole_number(inside.substr(0, dots));
  const auto last = whole_number(inside.substr(dots + 2));
  if (!first || !last || *last < *first || *last - *first >= most || dots > kLongestText) return {};
  for (std::uint64_t n = *first; n <= *last; ++n) all.push_back(fmt::format("{:0{}}", n, dots));
  return all;
}

std::size_t longest(const std::vector<std::string>& texts) {
  return std::ranges::max_element(texts, {}, &std::string::size)->size();
}

}  // namespace

bool matches_any(std::span<const std::string> patterns, const std::string& name) {
  return std::ranges::any_of(patterns, [&](const std::string& pattern) { return matches(pattern, name); });
}

std::optional<std::vector<std::string>> expand_braces(std::string_view text, std::size_t most) {
  std::vector<std::string> names{""};
  for (std::size_t open = 0; (open = text.find('{')) != std::string_view::npos;) {
    const std::size_t close = text.find('}', open);
    if (close == std::string_view::npos) return std::nullopt;
    const auto endings = alternatives(text.substr(open + 1, close - open - 1), most);
    if (endings.empty() || names.size() * endings.size() > most) return std::nullopt;
    if (longest(names) + open + longest(endings) > kLongestText) return std::nullopt;
    std::vector<std::string> longer;
    for (const std::string& name : names) {
      for (const std::string& ending : endings)
        longer.push_back(fmt::format("{}{}{}", name, text.substr(0, open), ending));
    }
    names = std::move(longer);
    text.remove_prefix(close + 1);
  }
  if (names.size() > 1 && text.size() > kLongestText) return std::nullopt;
  for (std::string& name : names) name += text;
  return names;
}

bool is_near(std::string_view one, std::string_view other) {
  return edit_distance(one, other) <= std::max<std::size_t>(one.size() < 5 ? 1 : 2, one.size() / 3);
}

std::string suggestion(std::string_view unknown, std::span<const std::string_view> known) {
  if (known.empty()) return "there are none";
  const auto distance = [&](std::string_view name) { return edit_distance(unknown, name); };
  const std::string_view nearest = std::ranges::min(known, {}, distance);
  if (is_near(unknown, nearest) || known.size() > kMostListed) return fmt::format("did you mean \"{}\"?", nearest);
  return fmt::format("use one of: {}", fmt::join(known, ", "));
}

}  // namespace corvane::show
