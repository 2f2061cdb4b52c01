// The options with which `corvane device`, `grandmaster` and `controller` run on real interfaces.
#pragma once

#include <functional>
#include <string>

#include "assembly/controller_services.hpp"
#include "cli/command.hpp"
#include "cli/controller_arguments.hpp"
#include "native/native_node.hpp"

namespace corvane::cli {

/// Runs the node of that name until Ctrl-C. A controller keeps its evidence beside its office's state. `config` is the
/// file that its options came from, if any.
using NativeAction = std::function<Result<Exit>(const std::string& name, ControllerArguments& office,
                                                const std::filesystem::path& config)>;

using RunNative = std::function<decltype(native::run_node)>;

NativeAction declare_native(CLI::App& options, assembly::OpenServices open_services, RunNative run, bool owns_process);

}  // namespace corvane::cli
