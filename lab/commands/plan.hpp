// `corvane plan` with the laboratory's additions: scenarios, and the machines that a rig needs.
#pragma once

#include "launch/command.hpp"

namespace corvane::cli {

Action declare_rig_plan(CLI::App& options);

}  // namespace corvane::cli
