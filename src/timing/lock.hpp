// What a clock may honestly say of itself: a state that follows from its error bound, and the reason.
#pragma once

#include "timing/election.hpp"

namespace corvane::timing {

struct Lock {
  ClockStatus status;
  LocalTime good_until;  ///< it is true until then even if nothing more is heard, and must be judged again by then
};

/// `clock` is what drives the converters. A clock is `cut_off` when no neighbour answers it.
Lock judge_lock(const Election& election, const std::optional<Timeline>& clock, bool cut_off, const Profile& profile,
                LocalTime now);

}  // namespace corvane::timing
