// `corvane device`, `grandmaster` and `controller`: one node, as one process.
#pragma once

#include <optional>

#include "cli/controller_arguments.hpp"
#include "launch/node_command.hpp"

namespace corvane::cli {

using RunNative = std::function<decltype(native::run_node)>;

/// Where the laboratory takes part in running a node.
struct NodeHooks {
  RunNative run_native = native::run_node;  ///< empty for a role that never runs on real interfaces
  /// Runs the node on modelled cables. Returns nothing if it is to run on real interfaces.
  std::function<std::optional<Result<Exit>>(const std::string& name, ControllerArguments&)> run_modelled;
};

Action declare_node(CLI::App& options);
Action declare_node_with(CLI::App& options, const NodeHooks& hooks);

/// True if the environment has CORVANE_TEST_SIGNAL=1. Only the laboratory's program can grant that.
bool is_test_signal_asked_for();

}  // namespace corvane::cli
