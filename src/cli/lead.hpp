// `corvane lead`: the crew's command to a controller with a store of its own to take over.
#pragma once

#include "launch/command.hpp"

namespace corvane::cli {

Action declare_lead(CLI::App& options);

}  // namespace corvane::cli
