#include "timing/lock.hpp"

#include <algorithm>
#include <cmath>

namespace corvane::timing {
namespace {

/// How far ahead a status is vouched for: past the next pulse, or only briefly when that would cost the state or the
/// warrant.
constexpr Duration kFarSight = kInterval + 25ms;
constexpr Duration kNearSight = 10ms;

LockState state_of(double bound) {
  if (bound <= kLockedNs) return LockState::locked;
  return bound <= kHoldoverNs ? LockState::holdover : LockState::unlocked;
}

Reason reason_for(const Election& election, double off_course, LocalTime until) {
  const Reign& reign = election.claim().reign;
  const Estimate& estimate = *election.estimate();
  if (reign.office == Office::vacant) return Reason::no_source;
  if (reign.office == Office::acting) return Reason::no_grandmaster;
  if (estimate.rival_margin(until) > 0) return Reason::no_majority;
  if (estimate.uncertainty.dispute > 0) return Reason::legs_disagree;
  return off_course > kLockedNs / 2 ? Reason::slewing : Reason::bound_too_wide;
}

}  // namespace

Lock judge_lock(const Election& election, const std::optional<Timeline>& clock, bool cut_off, const Profile& profile,
                LocalTime now) {
  ClockStatus status{.grandmaster = election.grandmaster(now), .steps_removed = election.claim().steps_removed};
  if (election.source()) status.source = election.source()->neighbour->port();
  if (!clock) return {status, now + kFarSight};

  const Estimate& estimate = *election.estimate();
  const auto off_course = [&](LocalTime time) {
    return std::abs(nanoseconds(clock->show_time(time) - estimate.timeline.show_time(time)));
  };
  const auto bound_until = [&](LocalTime time) {
    return estimate.bound(time, profile.drift_ppb) + std::max(off_course(now), off_course(time));
  };
  const double near = bound_until(now + kNearSight);
  const double far = bound_until(now + kFarSight);
  const bool at_risk = state_of(near) != state_of(far) ||
                       estimate.rival_margin(now + kNearSight) != estimate.rival_margin(now + kFarSight);
  const LocalTime until = now + (at_risk ? kNearSight : kFarSight);
  const double bound = at_risk ? near : far;

  if (bound < kUnknownNs) status.bound = from_nanoseconds(std::ceil(bound));
  status.state = cut_off ? LockState::unlocked : state_of(bound);
  if (!election.had_grandmaster()) status.state = std::min(status.state, LockState::holdover);
  status.reason = status.state == LockState::locked ? Reason::in_step : reason_for(election, off_course(now), until);
  if (cut_off) status.reason = Reason::no_source;
  return {status, until};
}

}  // namespace corvane::timing
