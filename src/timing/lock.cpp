#include "timing/lock.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace corvane::timing {
namespace {

/// How far ahead a status is vouched for: past the next pulse, or only briefly when that would cost the state or the
/// warrant.
constexpr Duration kFarSight = kInterval + 25ms;
constexpr Duration kNearSight = 10ms;

/// A bound within this share of a state's limit gives that state at once. A wider one must last for kSteady.
constexpr double kClear = 0.7;
constexpr Duration kSteady = 1s;
constexpr Duration kColdStart = 8s;

/// A lock that has been lost this often, without once lasting for 2 s, flickers. Bad stamps alone cost a few in a row.
constexpr int kFlickers = 24;

LockState state_of(double bound) {
  if (bound <= kLockedNs) return LockState::locked;
  return bound <= kHoldoverNs ? LockState::holdover : LockState::unlocked;
}

double off_course(const Timeline& clock, const Estimate& estimate, LocalTime time) {
  return std::abs(nanoseconds(clock.show_time(time) - estimate.timeline.show_time(time)));
}

/// A new leader's error is counted along its old path and then along ours. Our own old path is the shorter way round.
double bound_until(const Election& election, const Timeline& clock, const Profile& profile, bool pledged, LocalTime now,
                   LocalTime until) {
  const auto stray = [&](const Estimate& from) {
    return std::max(off_course(clock, from, now), off_course(clock, from, until));
  };
  const Estimate& estimate = *election.estimate();
  double by_leader = estimate.bound(until, profile) + stray(estimate);
  // The clock is steered to the mean of two good paths, which is no further out than the mean of their bounds.
  if (const std::optional<Source>& source = election.source(); source && source->agreeing && by_leader < kAdoptedNs) {
    Estimate mean = estimate;
    mean.timeline.reading += from_nanoseconds(apart(estimate, *source->agreeing, now) / 2);
    const double bounds = estimate.bound(until, profile) + source->agreeing->bound(until, profile);
    by_leader = std::min(by_leader, (bounds + estimate.uncertainty.dispute) / 2 + stray(mean));
  }
  const std::optional<Estimate>& former = election.former();
  if (!former) return by_leader;
  // Until it has pledged, this clock's lock is as safe under the old warrant as if it had not heard the new leader.
  const double measured = estimate.uncertainty.distance();
  const double from_leader =
      pledged || measured > kLockedNs ? estimate.bound_from_leader(until, profile.drift_ppb) : measured;
  return std::min(by_leader, std::max(former->bound(until, profile) + stray(*former), from_leader + stray(estimate)));
}

Reason reason_for(const Election& election, double off_course_ns, LocalTime until, Duration grace) {
  const LeaderTerm& reign = election.claim().reign;
  const Estimate& estimate = *election.estimate();
  if (reign.office == LeaderKind::vacant) return Reason::no_source;
  if (reign.office == LeaderKind::acting) return Reason::no_grandmaster;
  if (estimate.rival_margin(until, grace) > 0) return Reason::no_majority;
  if (estimate.uncertainty.dispute > 0) return Reason::legs_disagree;
  return off_course_ns > kLockedNs / 2 ? Reason::slewing : Reason::bound_too_wide;
}

/// A leader that does not claim TAI serves its machine's calendar, which is UTC. ptp4l with software stamps is one.
std::optional<std::int16_t> unusual_utc_offset(const wire::ptp::TimeProperties& time) {
  if ((time.flags & wire::ptp::kPtpTimescale) == 0) return 0;
  const bool is_usual = time.utc_offset == wire::ptp::TimeProperties{}.utc_offset;
  return is_usual || (time.flags & wire::ptp::kUtcOffsetValid) == 0 ? std::nullopt : std::optional(time.utc_offset);
}

}  // namespace

LockState Hysteresis::apply(LockState deserved, double ahead, LocalTime pulse_at, LocalTime now) {
  if (!lock_at_once_until_) lock_at_once_until_ = now + kColdStart;
  if (state_ == LockState::locked) lock_at_once_until_ = now + kSteady;
  if (state_ != LockState::locked) unlocked_at_ = now;
  if (now - unlocked_at_ >= 2 * kSteady) short_locks_ = 0;
  if (state_ == LockState::locked && deserved != LockState::locked)
    short_locks_ = std::min(short_locks_ + 1, kFlickers);
  if (ahead > kLockedNs) too_wide_at_ = now;
  // A lock that flickers is taken again only when it would last from pulse to pulse.
  const bool would_last = ahead <= kClear * kLockedNs || now - too_wide_at_ >= kSteady;
  if (short_locks_ == kFlickers && state_ != LockState::locked && !would_last)
    deserved = std::min(deserved, LockState::holdover);
  holdable_since_ = deserved == LockState::unlocked ? std::nullopt : std::optional(holdable_since_.value_or(now));
  if (deserved == LockState::locked) {
    // A lock is promised, so it waits only after a long loss, and then not for long. The pulse in hand may have been
    // kept by a neighbour that has lost its source too, so the lock also waits for a newer one.
    if (now - std::exchange(last_lockable_at_, now) > 2 * kSteady || !lockable_at_) lockable_at_ = now;
    const Duration waited = now - *lockable_at_;
    const bool steady = ahead <= (waited < 2 * kSteady ? kClear : 1) * kLockedNs || waited >= 5 * kSteady;
    const bool fresh = now - pulse_at < kInterval / 2 || pulse_at > *lockable_at_;
    if (now > *lock_at_once_until_ && !(steady && fresh)) return state_ = LockState::holdover;
    // A first lock that would not last until the next pulse waits a little. Each pulse of that counts as a flicker.
    if (!has_locked_ && ahead > kLockedNs && waited < kSteady) return state_ = LockState::holdover;
    if (!std::exchange(has_locked_, true)) short_locks_ = static_cast<int>(std::min(waited, kSteady) / kInterval);
    lockable_at_.reset();
  } else if (deserved > state_ && ahead > kClear * kHoldoverNs && now - *holdable_since_ < kSteady) {
    return state_;
  }
  return state_ = deserved;
}

double BoundFloor::apply(const Election& election, double bound) {
  if (!election.had_grandmaster()) return election.leading() || was_stock_ ? floor_ : 0;
  const LocalTime measured_at = election.estimate()->uncertainty.linked_at;
  if (std::exchange(measured_at_, measured_at) < measured_at) floor_ = bound;
  was_stock_ = election.led_by_stock_clock();
  return 0;
}

Lock judge_lock(const Election& election, const std::optional<Timeline>& clock, Standing standing,
                const Profile& profile, Hysteresis& hysteresis, BoundFloor& floor, LocalTime now) {
  ClockStatus status{.grandmaster = election.grandmaster(now), .steps_removed = election.claim().steps_removed};
  status.unusual_utc_offset = unusual_utc_offset(election.claim().time);
  if (election.source()) status.source = election.source()->neighbour->port();
  if (!clock && standing.has_time)
    status.reason = election.led_by_default() ? Reason::no_grandmaster : Reason::provisional_time;
  if (!clock) return {status, now + kFarSight};

  const Estimate& estimate = *election.estimate();
  const double least = floor.apply(election, estimate.bound_from_leader(now + kFarSight, profile.drift_ppb));
  const auto bound_at = [&](LocalTime until) {
    return std::max(bound_until(election, *clock, profile, standing.pledged_here, now, until), least);
  };
  const double near = bound_at(now + kNearSight);
  const double far = bound_at(now + kFarSight);
  const bool at_risk = state_of(near) != state_of(far) || estimate.rival_margin(now + kNearSight, profile.grace) !=
                                                              estimate.rival_margin(now + kFarSight, profile.grace);
  const LocalTime until = now + (at_risk ? kNearSight : kFarSight);
  const double bound = at_risk ? near : far;

  status.slew_left = round<std::chrono::seconds>(from_nanoseconds(off_course(*clock, estimate, now) / kFastestSlew));
  // Nothing bounds the distance to a rival's time, by which the rest of the plant may be playing.
  if (bound < kUnknownNs && !standing.has_rival) status.bound = from_nanoseconds(std::ceil(bound));
  status.state = standing.cut_off || standing.has_rival ? LockState::unlocked : state_of(bound);
  if (!election.had_grandmaster() || standing.pledged_elsewhere)
    status.state = std::min(status.state, LockState::holdover);
  const bool held_back = standing.uncounted && status.state == LockState::locked;
  if (held_back) status.state = LockState::holdover;
  if (standing.needs_quorum && estimate.rival_margin(until, profile.grace) > 0) status.state = LockState::unlocked;
  status.state = hysteresis.apply(status.state, far, estimate.heard_at, now);
  status.reason = reason_for(election, off_course(*clock, estimate, now), until, profile.grace);
  if (held_back || standing.has_rival) status.reason = Reason::no_majority;
  if (status.state == LockState::locked) {
    status.reason = Reason::in_step;
    status.grandmaster = election.last_leader();  // a lock outlasts its leader by a moment, and still rests on it
  }
  if (standing.cut_off) status.reason = Reason::no_source;
  return {status, until};
}

}  // namespace corvane::timing
