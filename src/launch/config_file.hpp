// A node's command-line options, given in a TOML file.
#pragma once

#include <filesystem>
#include <string>

#include "launch/command.hpp"

namespace corvane::cli {

/// Each key is an option's name without its dashes, or "name" for NAME. The command line outranks the file.
Result<> read_config_file(const std::filesystem::path& file, CLI::App& options);

/// The same for one line of such a file. The error names no place.
Result<> read_config_line(std::string_view line, CLI::App& options);

}  // namespace corvane::cli
