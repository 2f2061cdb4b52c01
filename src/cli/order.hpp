// `corvane order`: an operator's order to one clock, through the controller.
#pragma once

#include "launch/command.hpp"

namespace corvane::cli {

Action declare_order(CLI::App& options);

}  // namespace corvane::cli
