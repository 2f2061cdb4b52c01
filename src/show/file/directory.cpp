#include "show/file/directory.hpp"

#include <cctype>

namespace corvane::show::file {
namespace {

/// Names become file names, command-line words and columns of evidence.
bool is_plain(std::string_view name) {
  const auto plain = [](unsigned char letter) { return std::isalnum(letter) || letter == '-' || letter == '_'; };
  return !name.empty() && name.size() <= kLongestName && name.front() != '-' && std::ranges::all_of(name, plain);
}

}  // namespace

void Directory::add(const std::string& name, std::uint32_t id, const Place& place) {
  const auto [found, is_new] = by_name_.emplace(name, entries_.size());
  if (!is_new)
    place.reject("the name \"{}\" is taken, on line {}; rename one of them", name, entries_[found->second].line);
  entries_.push_back({name, id, place.line});
}

void Directory::append_matches(const std::string& pattern, std::vector<std::uint32_t>& ids) const {
  if (!is_pattern(pattern)) {
    if (const auto found = by_name_.find(pattern); found != by_name_.end()) ids.push_back(entries_[found->second].id);
    return;
  }
  const std::size_t before = ids.size();
  for (const Entry& entry : entries_) {
    const bool just_added = ids.size() > before && ids.back() == entry.id;
    if (!just_added && matches(pattern, entry.name)) ids.push_back(entry.id);
  }
}

std::vector<std::uint32_t> Directory::select(const Value& names) const {
  std::vector<std::uint32_t> ids;
  for (const std::string& name : names.names()) {
    const std::size_t before = ids.size();
    append_matches(name, ids);
    if (ids.size() > 2 * kMostNames) names.reject("this matches too many names; split the block");
    if (ids.size() > before) continue;
    names.reject("no {} {} \"{}\"; {}", sort_, is_pattern(name) ? "matches" : "is named", name,
                 suggestion(name, names_of(entries_)));
  }
  return ids;
}

std::vector<std::string> names_defined(Table& block) {
  const Value given = block.need("name");
  std::vector<std::string> names = given.names();
  if (const auto count = block.find("count")) {
    const std::int64_t each = count->integer(1, static_cast<std::int64_t>(kMostNames / names.size()));
    for (const std::string& stem : std::exchange(names, {})) {
      for (std::int64_t n = 1; n <= each; ++n) names.push_back(fmt::format("{}-{}", stem, n));
    }
  }
  for (const std::string& name : names) {
    if (is_plain(name)) continue;
    given.reject("\"{}\" cannot be a name; use up to {} letters, digits, - and _", name, kLongestName);
  }
  return names;
}

}  // namespace corvane::show::file
