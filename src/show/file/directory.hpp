// The names of one sort of thing, as other parts of a file refer to them.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <unordered_set>
#include <vector>

#include "base/ids.hpp"
#include "show/file/table.hpp"

namespace corvane::show::file {

inline constexpr std::size_t kLongestName = 60;

class Directory {
 public:
  /// `sort` is for errors: "stream", "red switch".
  explicit Directory(std::string_view sort) : sort_(sort) {}

  /// Of a list of named things that is already complete.
  template <class List>
  Directory(std::string_view sort, const List& list) : sort_(sort) {
    for (std::uint32_t id = 0; id < list.size(); ++id) add(list[id].name, id, {});
  }

  /// One thing may have a second name, if that is added next.
  void add(const std::string& name, std::uint32_t id, const Place& place);

  bool knows(const std::string& name) const { return by_name_.contains(name); }

  /// In the order written, and a pattern's matches in the order defined. Each name and pattern must match something.
  std::vector<std::uint32_t> select(const Value& names) const;

 private:
  struct Entry {
    std::string name;
    std::uint32_t id = 0;
    std::uint32_t line = 0;
  };

  void append_matches(const std::string& pattern, const Place& place, std::vector<std::uint32_t>& ids) const;

  std::string_view sort_;
  std::vector<Entry> entries_;
  std::map<std::string, std::size_t> by_name_;
};

/// The names that a block defines, from its `name` and `count`.
std::vector<std::string> names_defined(Table& block);

/// From its `was`, what each of the `count` things that a block defines used to be called. Empty names without one.
std::vector<std::string> former_names(Table& block, std::size_t count);

/// False if the block has no `id`. Its uid must be none of `taken`, to which it is added.
bool read_id(Table& block, std::unordered_set<Uid>& taken, Uid& uid, std::uint32_t& birth);

/// Shares `members` out over `over` in order and as evenly as can be, and gives the one that falls to `member`.
template <class T>
const T& dealt(const std::vector<T>& over, std::size_t member, std::size_t members) {
  return over[member * over.size() / members];
}

}  // namespace corvane::show::file
