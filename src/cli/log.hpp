// `corvane log`: who changed what.
#pragma once

#include "launch/command.hpp"

namespace corvane::cli {

Action declare_log(CLI::App& options);

}  // namespace corvane::cli
