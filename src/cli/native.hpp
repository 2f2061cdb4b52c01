// The options with which `corvane device`, `grandmaster` and `controller` run on real interfaces.
#pragma once

#include <functional>
#include <string>

#include "cli/command.hpp"
#include "worlds/office.hpp"

namespace corvane::cli {

/// Runs the node of that name until Ctrl-C.
using NativeAction = std::function<Result<Exit>(const std::string& name)>;

NativeAction declare_native(CLI::App& options, worlds::OpenOffice open_office);

}  // namespace corvane::cli
