// Refuses a direct patch of a foreign stream that is known to follow another clock.
#pragma once

#include "control/leader/node_statuses.hpp"
#include "control/leader/receivers.hpp"

namespace corvane::control {

/// An SDP's grandmaster may be old, so it proves nothing. A drift does, which a receiver or a feed's device
/// is measuring. That can change, so this is only for a request that has not begun.
Result<> check_clocks(const Request& request, const Receivers& receivers, const NodeStatuses& statuses, LocalTime now);

}  // namespace corvane::control
