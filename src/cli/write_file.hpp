// Writes a file that the crew has asked for.
#pragma once

#include <string>

#include "base/result.hpp"

namespace corvane::cli {

/// A file that is there already stays whole until the new one is on the disk, and keeps its permissions.
Result<> write_file(const std::string& path, const std::string& contents);

/// Nothing else may be printed then, or it would spoil the file.
bool is_standard_output(const std::string& path);

}  // namespace corvane::cli
