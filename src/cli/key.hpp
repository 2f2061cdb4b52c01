// `corvane key`: makes and changes a show's keys, and says how far a change has come.
#pragma once

#include "launch/command.hpp"

namespace corvane::cli {

Action declare_key(CLI::App& options);

}  // namespace corvane::cli
