// `corvane output`: the settings that belong to an output whatever it plays, and tone.
#pragma once

#include "launch/command.hpp"

namespace corvane::cli {

Action declare_output(CLI::App& options);

}  // namespace corvane::cli
