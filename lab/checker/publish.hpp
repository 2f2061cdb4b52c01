// A report in the forms that people and programs read.
#pragma once

#include <filesystem>
#include <string>

#include "base/result.hpp"
#include "checker/report.hpp"

namespace corvane::checker {

/// The verdict table, for a terminal.
std::string as_table(const Report& report);
std::string as_json(const Report& report);
std::string as_html(const Report& report, const std::filesystem::path& run);

/// Writes report.json and report.html into `run`.
Result<> publish(const Report& report, const std::filesystem::path& run);

}  // namespace corvane::checker
