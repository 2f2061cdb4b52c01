#include "cli/run.hpp"

#include <fmt/core.h>

#include <vector>

#include "cli/command.hpp"

namespace corvane::cli {
namespace {

const std::vector<Command> kCommands = {};

int finish(const Result<Exit>& result) {
  if (!result) fmt::print(stderr, "corvane: {}\n", result.error().message);
  return static_cast<int>(result.value_or(Exit::bad_input));
}

}  // namespace

int run(int argc, char** argv) {
  CLI::App app{"Live audio and video over two networks, in step to the sample.", "corvane"};
  app.require_subcommand(1);

  Action chosen;
  for (const Command& command : kCommands) {
    CLI::App* options = app.add_subcommand(command.name, command.summary);
    options->final_callback([&chosen, action = command.declare(*options)] { chosen = action; });
  }
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return static_cast<int>(app.exit(error) == 0 ? Exit::ok : Exit::bad_input);
  }
  return finish(chosen());
}

}  // namespace corvane::cli
