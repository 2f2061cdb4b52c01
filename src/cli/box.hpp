// `corvane box`: the boxes that have appeared on the networks, and bringing one into the show.
#pragma once

#include "launch/command.hpp"

namespace corvane::cli {

Action declare_box(CLI::App& options);

}  // namespace corvane::cli
