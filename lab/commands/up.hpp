// `corvane up`: runs a plant in the rig until Ctrl-C.
#pragma once

#include "launch/command.hpp"

namespace corvane::cli {

Action declare_up(CLI::App& options);

}  // namespace corvane::cli
