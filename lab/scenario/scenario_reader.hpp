// Reads lists of timed events: a scenario, or a record of faults made from outside.
#pragma once

#include <chrono>
#include <optional>
#include <vector>

#include "scenario/load.hpp"
#include "scenario/machines.hpp"
#include "scenario/scenario.hpp"
#include "show/file/table.hpp"

namespace corvane::show::file {

Scenario read_scenario(Table& top, const Show& first, const LoadOptions& options);

std::vector<Event> read_outside_faults(Table& top, const Show& show,
                                       std::optional<std::chrono::system_clock::time_point> run_began);

std::vector<MachineFault> read_machine_faults(Table& top, std::span<const std::string> machines,
                                              std::optional<std::chrono::system_clock::time_point> run_began);

std::vector<StoreFault> read_store_faults(Table& top, std::optional<std::chrono::system_clock::time_point> run_began);

}  // namespace corvane::show::file
