// `corvane plan`: validates a show, and says what it asks of its links, its latency and a machine.
#pragma once

#include "cli/command.hpp"

namespace corvane::cli {

Action declare_plan(CLI::App& options);

}  // namespace corvane::cli
