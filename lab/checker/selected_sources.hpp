// Judges that a route stays on its backup source until the crew reverts it, and is on it only after a failover.
#pragma once

#include "checker/rack.hpp"

namespace corvane::checker {

void judge_selected_sources(CheckContext& context, const Rack& rack);

}  // namespace corvane::checker
