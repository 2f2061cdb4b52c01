// The parts of report.html, each as markup that needs no other file.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "checker/report.hpp"

namespace corvane::checker::page {

/// Safe between tags, though not within one.
std::string escaped(std::string_view text);

/// Since the run began, as a stopwatch shows it: "1:05", "26:00:00".
std::string stopwatch(Duration since_start);

/// A sentence on whether anything went unplayed. A promise can hold though the crowd heard a fault.
std::string toll(const Report& report);

/// The receivers that had gaps, the worst first. Empty when there were none.
std::string dropouts(const Report& report);

/// The faults, then clock error, skew, margin and gaps, on one axis of time.
std::string timeline(const Report& report);

/// The first two devices in `listen` summed, as the crowd would hear them. Empty when there are not two.
std::string player(const Report& report, const std::filesystem::path& listen);

}  // namespace corvane::checker::page
