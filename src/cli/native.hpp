// The options with which `corvane device`, `grandmaster` and `controller` run on real interfaces.
#pragma once

#include <functional>
#include <string>

#include "cli/command.hpp"

namespace corvane::cli {

/// Runs the node of that name until Ctrl-C.
using NativeAction = std::function<Result<Exit>(const std::string& name)>;

NativeAction declare_native(CLI::App& options);

}  // namespace corvane::cli
