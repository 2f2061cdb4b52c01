// `corvane rehearse`: plays a scenario on a show, in the rig or in the sim, and judges the evidence.
#pragma once

#include "launch/command.hpp"

namespace corvane::cli {

Action declare_rehearse(CLI::App& options);

}  // namespace corvane::cli
