// Reads the outside faults that name machines.
#pragma once

#include <span>

#include "scenario/machines.hpp"
#include "show/file/table.hpp"

namespace corvane::show::file {

/// All but its time. `names` are the run's machines.
MachineFault read_machine_fault(Table& block, std::span<const std::string> names);

}  // namespace corvane::show::file
