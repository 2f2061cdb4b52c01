// The edits that bring a discovered box into a running show.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "base/result.hpp"
#include "show/show.hpp"

namespace corvane::show {

/// Gives the place of the device or grandmaster `node` to the box named `spare`. The node keeps its name and its uid,
/// and so its streams, routes, scenes and vote. The box that filled it is no longer accepted.
Result<Show> with_spare(const Show& running, std::string_view node, std::string_view spare);

/// Leaves the spares that the `losing` side of a fork has placed in those places whose box on the `kept` side is away.
void keep_running_spares(const Show& losing, const std::set<std::string>& boxes_in_reach, Show& kept);

/// The words are those of a block in a show file, and what is left out has the same default.
struct Adoption {
  std::string box;
  std::string name;  ///< in the show. If it is empty, the box's own
  bool is_grandmaster = false;
  std::string kind;
  std::string network_switch;  ///< a pair of switches, unless `red` and `blue` name one each
  std::string red;
  std::string blue;
  std::optional<int> outputs;
};

Result<Show> with_adopted(const Show& running, const Adoption& adoption);

}  // namespace corvane::show
