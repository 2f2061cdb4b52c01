// `corvane show`: what a new show file would change in the running show, and changing it.
#pragma once

#include "launch/command.hpp"

namespace corvane::cli {

Action declare_show(CLI::App& options);

}  // namespace corvane::cli
