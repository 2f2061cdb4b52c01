// The options with which `corvane device`, `grandmaster` and `controller` run on real interfaces.
#pragma once

#include <functional>
#include <string>

#include "cli/command.hpp"
#include "cli/office.hpp"
#include "worlds/office.hpp"

namespace corvane::cli {

/// Runs the node of that name until Ctrl-C. A controller keeps its evidence beside its office's state. `config` is the
/// file that its options came from, if any.
using NativeAction = std::function<Result<Exit>(const std::string& name, const OfficeArguments& office,
                                                const std::filesystem::path& config)>;

NativeAction declare_native(CLI::App& options, worlds::OpenOffice open_office);

}  // namespace corvane::cli
