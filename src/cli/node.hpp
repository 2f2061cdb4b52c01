// `corvane device`, `switch`, `grandmaster` and `controller`: one node, as one process.
#pragma once

#include "cli/command.hpp"

namespace corvane::cli {

Action declare_node(CLI::App& options);

}  // namespace corvane::cli
