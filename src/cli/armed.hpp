// `corvane armed`: lists the changes that wait for their time, and withdraws one.
#pragma once

#include "launch/command.hpp"

namespace corvane::cli {

Action declare_armed(CLI::App& options);

}  // namespace corvane::cli
