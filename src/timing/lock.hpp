// What a clock may honestly say of itself: a state that follows from its error bound, and the reason.
#pragma once

#include "timing/election.hpp"

namespace corvane::timing {

/// What can keep a clock from a state that its bound would allow.
struct Standing {
  bool cut_off = false;            ///< no neighbour answers
  bool pledged_elsewhere = false;  ///< to another leader than the one that it follows
  bool needs_quorum = false;       ///< it has pledged not to say holdover without one
  bool has_time = false;           ///< it may play, even if its clock is not set
};

struct Lock {
  ClockStatus status;
  LocalTime good_until;  ///< it is true until then even if nothing more is heard, and must be judged again by then
};

/// `clock` is what drives the converters.
Lock judge_lock(const Election& election, const std::optional<Timeline>& clock, Standing standing,
                const Profile& profile, LocalTime now);

}  // namespace corvane::timing
