// Holds the names in each request to the show that the crew was last told is running.
#pragma once

#include "checker/check_context.hpp"

namespace corvane::checker {

/// Where a controller read a name by a show that had been replaced, the edit becomes what its client meant. So what
/// the controller made of it is a route that nobody asked for.
void reread_names(CheckContext& context);

}  // namespace corvane::checker
