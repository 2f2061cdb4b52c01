// The command line's entry point.
#pragma once

#include <map>
#include <string_view>

#include "launch/command.hpp"

namespace corvane::cli {

/// The commands that the laboratory supplies or extends, by name.
using LaboratoryCommands = std::map<std::string_view, Action (*)(CLI::App& options)>;

/// Parses the arguments, runs the command that they name, and returns the process's exit code.
int run(int argc, char** argv, const LaboratoryCommands& laboratory = {});

}  // namespace corvane::cli
