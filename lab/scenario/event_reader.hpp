// Reads events: what is done, and to what.
#pragma once

#include "scenario/scenario.hpp"
#include "show/file/fault_reader.hpp"

namespace corvane::show::file {

/// Reads `do`, `for`, `note`, the target and the verb's own keys. Leaves the time, and finishing, to the caller.
/// `draw` sets its seeded pick apart from other events' picks.
Event read_event(Table& table, const Show& show, std::uint64_t draw);

/// The target of an event that has one.
Target* target_of(Action& action);

}  // namespace corvane::show::file
