// Reads what is done to links and nodes, in the words that scenarios, `corvane fault` and `corvane what-if` share.
#pragma once

#include <span>

#include "base/result.hpp"
#include "show/file/table.hpp"
#include "show/typed_faults.hpp"

namespace corvane::show::file {

inline constexpr Duration kLongestRun = 24h * 366;

/// Each `do` that read_fault() takes.
std::vector<std::string_view> fault_verbs();

/// Reads `do` and that verb's own keys.
Fault read_fault(Table& table, const Show& show);

/// How a node comes back.
PowerOn read_return(Table& table);
DiskState read_disk(Table& table);

/// Each name and pattern must match something in `show`. `draw` sets a seeded pick apart from other events' picks.
Target read_target(Table& table, const Show& show, std::uint64_t draw);

/// Rejects a target that can choose nothing.
void check_target(Table& table, const Show& show, const Target& target, bool on_links);

/// An event as it is typed, a verb and then key=value, as the table that a scenario would have.
Result<toml::table> typed_event(std::span<const std::string> words);

}  // namespace corvane::show::file
