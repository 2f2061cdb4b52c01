#include "show/file/directory.hpp"

#include <cctype>

#include "show/file/limits.hpp"
#include "show/identity.hpp"

namespace corvane::show::file {
namespace {

/// Names become file names, command-line words and columns of evidence.
bool is_plain(std::string_view name) {
  const auto plain = [](unsigned char letter) { return std::isalnum(letter) || letter == '-' || letter == '_'; };
  return !name.empty() && name.size() <= kLongestName && name.front() != '-' && std::ranges::all_of(name, plain);
}

std::vector<std::string> names_in(const Value& given, Table& block) {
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

}  // namespace

void Directory::add(const std::string& name, std::uint32_t id, const Place& place) {
  const auto [found, is_new] = by_name_.emplace(name, entries_.size());
  if (!is_new)
    place.reject("the name \"{}\" is taken, on line {}; rename one of them", name, entries_[found->second].line);
  entries_.push_back({name, id, place.line});
}

void Directory::append_matches(const std::string& pattern, const Place& place, std::vector<std::uint32_t>& ids) const {
  if (!is_pattern(pattern)) {
    if (const auto found = by_name_.find(pattern); found != by_name_.end()) ids.push_back(entries_[found->second].id);
    return;
  }
  // Only the names that begin as the pattern does are tried, so a site's patterns cost nothing at other sites.
  const std::string start = pattern.substr(0, pattern.find_first_of("*?[\\"));
  std::vector<std::size_t> matched;
  for (auto each = by_name_.lower_bound(start); each != by_name_.end() && each->first.starts_with(start); ++each) {
    WorkLimit::count(
        WorkLimit::kStepsPerName / 4 + (pattern.size() - start.size()) * (each->first.size() - start.size()) / 2,
        place);
    if (matches(pattern, each->first)) matched.push_back(each->second);
  }
  std::ranges::sort(matched);
  const std::size_t before = ids.size();
  for (const std::size_t entry : matched) {
    if (ids.size() == before || ids.back() != entries_[entry].id) ids.push_back(entries_[entry].id);
  }
}

std::vector<std::uint32_t> Directory::select(const Value& names) const {
  std::vector<std::uint32_t> ids;
  for (const std::string& name : names.names()) {
    const std::size_t before = ids.size();
    append_matches(name, names, ids);
    WorkLimit::count((ids.size() - before) * WorkLimit::kStepsPerName, names);
    if (ids.size() > 2 * kMostNames) names.reject("this matches too many names; split the block");
    if (ids.size() > before) continue;
    names.reject("no {} {} \"{}\"; {}", sort_, is_pattern(name) ? "matches" : "is named", name,
                 suggestion(name, names_of(entries_)));
  }
  return ids;
}

std::vector<std::string> names_defined(Table& block) { return names_in(block.need("name"), block); }

std::vector<std::string> former_names(Table& block, std::size_t count) {
  const auto given = block.find("was");
  if (!given) return std::vector<std::string>(count);
  std::vector<std::string> names = names_in(*given, block);
  if (names.size() != count) {
    given->reject("`was` gives {} names, and `name` gives {}; give the renamed ones a block of their own", names.size(),
                  count);
  }
  return names;
}

bool read_id(Table& block, std::unordered_set<Uid>& taken, Uid& uid, std::uint32_t& birth) {
  const auto given = block.find("id");
  if (!given) return false;
  const std::int64_t id = given->integer(kLeastUid, INT64_MAX);
  uid = static_cast<Uid>(id);
  birth = static_cast<std::uint32_t>(id >> 32);
  if (uid < kLeastUid || uid > kGreatestUid)
    given->reject("nothing can have this id; leave `id` out, and it gets a new one");
  if (!taken.insert(uid).second) given->reject("something else has this id; leave `id` out, and it gets a new one");
  return true;
}

}  // namespace corvane::show::file
