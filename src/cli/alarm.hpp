// `corvane alarm`: lists the alarms with what to do about each, and shelves them.
#pragma once

#include "launch/command.hpp"

namespace corvane::cli {

Action declare_alarm(CLI::App& options);

}  // namespace corvane::cli
