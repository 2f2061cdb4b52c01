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
  bool pledged_here = false;       ///< to the leader that it follows
  bool uncounted = false;          ///< nothing rules out another leader with a quorum, though this one claims it
  bool has_rival = false;          ///< it has heard of one, and no quorum has answered since
};

struct Lock {
  ClockStatus status;
  LocalTime good_until;  ///< it is true until then even if nothing more is heard, and must be judged again by then
};

/// Holds a state back while a recovering bound is still near that state's limit, so that the state does not flicker.
class Hysteresis {
 public:
  /// `deserved` is the state that the bound allows now, and `ahead` is the bound by the next pulse.
  /// `pulse_at` is when the leader sent the latest.
  LockState apply(LockState deserved, double ahead, LocalTime pulse_at, LocalTime now);

 private:
  LockState state_ = LockState::unlocked;
  bool has_locked_ = false;
  std::optional<LocalTime> lock_at_once_until_;  ///< after a cold start, or a brief loss
  std::optional<LocalTime> lockable_at_;         ///< when a lock was first deserved, since it was lost
  LocalTime last_lockable_at_;
  std::optional<LocalTime> holdable_since_;  ///< without a break
  int short_locks_ = 0;                      ///< since the last one that lasted
  LocalTime unlocked_at_;                    ///< when it last had no lock
  LocalTime too_wide_at_;                    ///< when its bound last would not have held a lock until the next pulse
};

/// An acting leader's own time becomes show time, so its error is nothing by definition. That does not bring it any
/// nearer to the grandmaster that it has lost. So it claims no narrower a bound than that grandmaster last gave it.
/// Nor do its followers if the grandmaster was another maker's, whose time no quorum of ours can replace.
class BoundFloor {
 public:
  /// `bound` is by the present leader. Returns the least that the clock may claim.
  double apply(const Election& election, double bound);

 private:
  double floor_ = 0;
  LocalTime measured_at_;
  bool was_stock_ = false;
};

/// `clock` is what drives the converters.
Lock judge_lock(const Election& election, const std::optional<Timeline>& clock, Standing standing,
                const Profile& profile, Hysteresis& hysteresis, BoundFloor& floor, LocalTime now);

}  // namespace corvane::timing
