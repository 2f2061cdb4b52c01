// The folder that a run writes to: one run at a time, and never mixed with an older run's files.
#pragma once

#include <cstdio>
#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/result.hpp"

namespace corvane::cli {

/// Keeps other runs out of the folder for as long as it lives.
using FolderClaim = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

/// Makes the folder, and clears away what an older run left in it. Refuses to clear away anything else.
/// `kept` are the paths of --disks and --store, which outlive the run even if they lie in the folder.
Result<FolderClaim> claim_run_folder(const std::filesystem::path& folder, const std::vector<std::string>& kept);

}  // namespace corvane::cli
