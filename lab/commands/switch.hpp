// `corvane switch` in the laboratory's program: a rack's, a rehearsal's with probes, or a node of the rig.
#pragma once

#include "launch/command.hpp"

namespace corvane::cli {

Action declare_laboratory_switch(CLI::App& options);

}  // namespace corvane::cli
