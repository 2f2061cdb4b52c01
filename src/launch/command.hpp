// What every subcommand is: a function that adds its options to the parser, and an action that runs when it is chosen.
#pragma once

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <functional>

#include "base/result.hpp"

namespace corvane::cli {

/// Outside scripts depend on these numbers.
enum class Exit { ok = 0, failed = 1, bad_input = 2, unprotected = 3, interrupted = 130 };

/// Runs after parsing. An error is printed, and ends the process with Exit::bad_input.
using Action = std::function<Result<Exit>()>;

struct Command {
  const char* name;
  const char* summary;
  Action (*declare)(CLI::App& options);
};

/// Returns the action of whichever is chosen.
inline Action declare_commands(CLI::App& parent, const std::vector<Command>& commands) {
  parent.require_subcommand(1);
  const auto chosen = std::make_shared<Action>();
  for (const Command& command : commands) {
    CLI::App* options = parent.add_subcommand(command.name, command.summary);
    options->final_callback([chosen, action = command.declare(*options)] { *chosen = action; });
  }
  return [chosen] { return (*chosen)(); };
}

}  // namespace corvane::cli
