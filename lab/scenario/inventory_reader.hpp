// Loads the show files that a scenario names, before its events are read, so that events can name what the files add.
#pragma once

#include <span>

#include "scenario/load.hpp"
#include "show/file/table.hpp"

namespace corvane::show::file {

/// The path that `value` gives, from the folder of the file that it is in.
std::filesystem::path read_path(const Value& value);

/// Fills in the scenario's inventory and hardware, if any of `events` names a show file or a spare.
void read_inventory(std::span<Table> events, const Show& first, const LoadOptions& options, Scenario& scenario);

}  // namespace corvane::show::file
