// The list of the laboratory's commands.
#pragma once

#include "cli/run.hpp"

namespace corvane::cli {

LaboratoryCommands laboratory_commands();

}  // namespace corvane::cli
