// Judges the evidence that native nodes keep on a real show, as far as that can be done without true time.
#pragma once

#include <filesystem>
#include <vector>

#include "base/result.hpp"
#include "checker/report.hpp"

namespace corvane::checker::field {

/// The nodes' evidence folders that are in or under `folders`.
std::vector<std::filesystem::path> find_evidence(const std::vector<std::filesystem::path>& folders);

/// Of the show that ran last, if the folders have several.
Result<Report> check(const std::vector<std::filesystem::path>& evidence_folders);

}  // namespace corvane::checker::field
