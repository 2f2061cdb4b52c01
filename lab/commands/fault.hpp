// `corvane fault`: does to a running plant what a line of a scenario would.
#pragma once

#include "launch/command.hpp"

namespace corvane::cli {

Action declare_fault(CLI::App& options);

}  // namespace corvane::cli
