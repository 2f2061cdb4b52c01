// `corvane crew`: makes a scenario's requests of a deployed plant, through its API.
#pragma once

#include "launch/command.hpp"

namespace corvane::cli {

Action declare_crew(CLI::App& options);

}  // namespace corvane::cli
