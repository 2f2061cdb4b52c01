// `corvane what-if`: what some faults would do to the running show. It breaks nothing.
#pragma once

#include "launch/command.hpp"

namespace corvane::cli {

Action declare_what_if(CLI::App& options);

}  // namespace corvane::cli
