// A rig names each node's files after the node, so they must follow a node that has been renamed since the last run.
#pragma once

#include <filesystem>

#include "base/result.hpp"
#include "show/show.hpp"

namespace corvane::cli {

/// In each folder of `--disks`: a line for each node that has run there, with its uid and its name.
inline constexpr char kDiskIndex[] = ".nodes";

/// Renames the files in `disks` to the names that their nodes have in `show`, and notes whose they are for next time.
Result<> follow_renames(const std::filesystem::path& disks, const show::Show& show, bool with_stores);

}  // namespace corvane::cli
