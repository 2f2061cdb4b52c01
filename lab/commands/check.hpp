// `corvane check`: judges a run's evidence.
#pragma once

#include <filesystem>
#include <vector>

#include "launch/command.hpp"

namespace corvane::cli {

Action declare_check(CLI::App& options);

/// Checks, leaves the reports in the first folder, and prints the verdict table. Every rehearsal ends with this.
Result<Exit> judge(const std::vector<std::filesystem::path>& runs, const std::filesystem::path& outside_faults = {},
                   const std::filesystem::path& deployment = {});

}  // namespace corvane::cli
