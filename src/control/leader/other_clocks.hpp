// Refuses a direct patch of a foreign stream that is known to follow another clock.
#pragma once

#include "control/leader/receivers.hpp"

namespace corvane::control {

/// An SDP's grandmaster may be old, so it proves nothing. The show's own feeds do, and so does a drift that a
/// receiver is measuring. Both can change, so this is only for a request that has not begun.
Result<> check_clocks(const Request& request, const Plant& plant, const Receivers& receivers, LocalTime now);

}  // namespace corvane::control
