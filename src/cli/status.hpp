// `corvane status`: every clock and every route of a running plant.
#pragma once

#include "launch/command.hpp"

namespace corvane::cli {

Action declare_status(CLI::App& options);

}  // namespace corvane::cli
