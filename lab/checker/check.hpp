// The checker's entry point: evidence in, report out.
#pragma once

#include <filesystem>
#include <vector>

#include "base/result.hpp"
#include "checker/report.hpp"

namespace corvane::checker {

/// Judges one run from its folders, one for each machine. `outside_faults` may name a record of faults made from
/// outside the product. An error means that this is not a run's folder at all; damaged evidence is a finding.
Result<Report> check(const std::vector<std::filesystem::path>& runs, const std::filesystem::path& outside_faults = {});

}  // namespace corvane::checker
