// `corvane report`: every break in the sound, with its cause.
#pragma once

#include "cli/command.hpp"

namespace corvane::cli {

Action declare_report(CLI::App& options);

}  // namespace corvane::cli
