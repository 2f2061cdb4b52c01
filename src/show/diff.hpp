// What one version of a show changes in the version before it, in the words of the show file.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "show/show.hpp"

namespace corvane::show {

enum class Change : std::uint8_t { remove, rename, change, add };

constexpr std::string_view name(Change change) {
  constexpr std::string_view kNames[] = {"remove", "rename", "change", "add"};
  return kNames[static_cast<int>(change)];
}

struct Difference {
  Change change = Change::add;
  std::string_view kind;  ///< "show", "link", "stream", "route", "label", or a node's role
  std::string name;       ///< in the later version, unless it is removed
  std::string detail;

  bool operator==(const Difference&) const = default;
};

Difference change_of_label(const std::string& name, std::size_t index, const std::string& old, const std::string& text);

/// `next` is what revise() made of `current`. Removals come first, then renames, changes and additions.
std::vector<Difference> differences(const Show& current, const Show& next);

}  // namespace corvane::show
