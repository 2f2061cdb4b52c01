// `corvane device`, `switch`, `grandmaster`, `controller` and `wall`, as a rehearsal starts them.
#pragma once

#include "launch/command.hpp"

namespace corvane::cli {

Action declare_rig_node(CLI::App& options);

}  // namespace corvane::cli
