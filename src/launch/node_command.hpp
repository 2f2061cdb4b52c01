// The command line of one node on real interfaces: its options, its show and its keys. `corvane device`, `grandmaster`,
// `controller` and `run` are made of it, and so is the library's corvane_open().
#pragma once

#include <unistd.h>

#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "assembly/controller_services.hpp"
#include "launch/command.hpp"
#include "native/native_node.hpp"

namespace corvane::cli {

/// The store and the API of a controller, as the command line describes them.
class ControllerSetup {
 public:
  virtual ~ControllerSetup() = default;

  /// The store and the log go in this folder, unless they were given.
  virtual void keep_files_in(const std::filesystem::path& folder) = 0;
  /// The controller's evidence goes beside this. Empty if it has no store.
  virtual std::filesystem::path state_file(const std::string& controller) const = 0;
  /// What the store holds of `show`, before this process has opened it. Empty if it cannot be read.
  virtual Contents peek(const show::Show& show) const = 0;
  /// Finds what would stop that controller from starting, or make it unsafe. Returns its console's URL.
  virtual Result<std::string> check(const show::Show& show, NodeId node) const = 0;
  virtual Result<std::unique_ptr<assembly::ControllerServices>> open(const show::Show& show, NodeId node,
                                                                     assembly::DiskFate fate) const = 0;
};

struct NodeCommand {
  /// Runs the node until it is stopped. Empty for a role that never runs on real interfaces.
  std::function<Result<>(const assembly::Boot&, native::Options)> run;
  /// Runs the node on modelled cables instead. Returns nothing if it is to run on real interfaces.
  std::function<std::optional<Result<Exit>>(const std::string& name)> run_modelled{};
  std::shared_ptr<ControllerSetup> controller{};  ///< null for a command that cannot run one
  std::shared_ptr<const bool> insecure;           ///< see declare_insecure()
  int log = STDOUT_FILENO;
};

/// The name of `options` is that of the command.
Action declare_node_command(CLI::App& options, NodeCommand command);

void declare_insecure(CLI::App& options, bool& insecure);

}  // namespace corvane::cli
