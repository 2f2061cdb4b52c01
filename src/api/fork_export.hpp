// The other side of a fork as a show file, for the crew to keep before that side is given up.
#pragma once

#include "control/controller_api.hpp"

namespace corvane::api {

/// Each receiver has the routes that it says it plays. Comments at the top name whatever is not known.
Result<std::string> export_of(const control::Fork& fork);

}  // namespace corvane::api
