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

double off_course(const Timeline& clock, const Estimate& estimate, LocalTime time) {
  return std::abs(nanoseconds(clock.show_time(time) - estimate.timeline.show_time(time)));
}

/// A new leader's error is counted along its old path and then along ours. Our own old path is the shorter way round.
double bound_until(const Election& election, const Timeline& clock, const Profile& profile, LocalTime now,
                   LocalTime until) {
  const auto stray = [&](const Estimate& from) {
    return std::max(off_course(clock, from, now), off_course(clock, from, until));
  };
  const Estimate& estimate = *election.estimate();
  const double by_leader = estimate.bound(until, profile) + stray(estimate);
  const std::optional<Estimate>& former = election.former();
  if (!former) return by_leader;
  return std::min(by_leader, std::max(former->bound(until, profile) + stray(*former),
                                      estimate.bound_from_leader(until, profile.drift_ppb) + stray(estimate)));
}

Reason reason_for(const Election& election, double off_course_ns, LocalTime until, Duration grace) {
  const Reign& reign = election.claim().reign;
  const Estimate& estimate = *election.estimate();
  if (reign.office == Office::vacant) return Reason::no_source;
  if (reign.office == Office::acting) return Reason::no_grandmaster;
  if (estimate.rival_margin(until, grace) > 0) return Reason::no_majority;
  if (estimate.uncertainty.dispute > 0) return Reason::legs_disagree;
  return off_course_ns > kLockedNs / 2 ? Reason::slewing : Reason::bound_too_wide;
}

}  // namespace

Lock judge_lock(const Election& election, const std::optional<Timeline>& clock, Standing standing,
                const Profile& profile, LocalTime now) {
  ClockStatus status{.grandmaster = election.grandmaster(now), .steps_removed = election.claim().steps_removed};
  if (election.source()) status.source = election.source()->neighbour->port();
  if (!clock && standing.has_time) status.reason = Reason::provisional_time;
  if (!clock) return {status, now + kFarSight};

  const Estimate& estimate = *election.estimate();
  const double near = bound_until(election, *clock, profile, now, now + kNearSight);
  const double far = bound_until(election, *clock, profile, now, now + kFarSight);
  const bool at_risk = state_of(near) != state_of(far) || estimate.rival_margin(now + kNearSight, profile.grace) !=
                                                              estimate.rival_margin(now + kFarSight, profile.grace);
  const LocalTime until = now + (at_risk ? kNearSight : kFarSight);
  const double bound = at_risk ? near : far;

  status.slew_left = round<std::chrono::seconds>(from_nanoseconds(off_course(*clock, estimate, now) / kFastestSlew));
  if (bound < kUnknownNs) status.bound = from_nanoseconds(std::ceil(bound));
  status.state = standing.cut_off ? LockState::unlocked : state_of(bound);
  if (!election.had_grandmaster() || standing.pledged_elsewhere)
    status.state = std::min(status.state, LockState::holdover);
  if (standing.needs_quorum && estimate.rival_margin(until, profile.grace) > 0) status.state = LockState::unlocked;
  status.reason = reason_for(election, off_course(*clock, estimate, now), until, profile.grace);
  if (status.state == LockState::locked) status.reason = Reason::in_step;
  if (standing.cut_off) status.reason = Reason::no_source;
  return {status, until};
}

}  // namespace corvane::timing
