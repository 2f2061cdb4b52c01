// How fast each sender may send its backlog after a pause, going by the room on the show's links.
#pragma once

#include <vector>

#include "media/catch_up_limits.hpp"
#include "show/show.hpp"

namespace corvane::show {

/// By NodeId. A node that sends nothing has no limits.
std::vector<media::CatchUpLimits> catch_up_limits(const Show& show);

}  // namespace corvane::show
