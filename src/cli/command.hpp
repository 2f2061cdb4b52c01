// What every subcommand is: a function that adds its options to the parser, and an action that runs when it is chosen.
#pragma once

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <functional>

#include "base/result.hpp"

namespace corvane::cli {

/// Outside scripts depend on these numbers.
enum class Exit { ok = 0, failed = 1, bad_input = 2, interrupted = 130 };

/// Runs after parsing. An error is printed, and ends the process with Exit::bad_input.
using Action = std::function<Result<Exit>()>;

struct Command {
  const char* name;
  const char* summary;
  Action (*declare)(CLI::App& options);
};

}  // namespace corvane::cli
