#include "timing/quorum_lease.hpp"

#include <algorithm>
#include <cmath>

namespace corvane::timing {

QuorumLease::QuorumLease(const Estimate& inherited, double drift_ppb, Duration grace,
                         std::optional<LocalTime> rivals_end)
    : estimate_(inherited), drift_ppb_(drift_ppb), grace_(grace) {
  Uncertainty& error = estimate_.uncertainty;
  // At most four handovers fit in a holdover's warrant, and together they must stay within its rival margin.
  const bool faithful = inherited.bound_from_leader(inherited.heard_at + kLockWarrant, drift_ppb) <= kAdoptedNs / 2;
  if (error.inherited > kHoldoverNs && faithful) rivals_end_ = rivals_end;
  error.inherited = std::min(error.inherited + error.doubt + error.dispute + error.surprise, kUnknownNs);
  error.doubt = error.dispute = 0;
  error.surprise = error.reach = 0;
  if (error.inherited > 0) pledges_ = error.inherited > kAdoptedNs ? Pledge::no_holdover : Pledge::no_lock;
}

void QuorumLease::confirm(LocalTime sent, LocalTime now) {
  if (now >= sent + kLease + grace_) return;
  if (!held(now)) {
    // Any rival's last confirmed pulse is a lease old, or older than the release. Its followers' warrants run from
    // that.
    const LocalTime rival = std::max(now - kLease, released_at_ ? *released_at_ + grace_ : now - kLease);
    Uncertainty& error = estimate_.uncertainty;
    const double margin = estimate_.rival_margin(now, grace_);
    const bool close = margin < kUnknownNs && error.inherited + error.distance_at(now, drift_ppb_) <= kAdoptedNs;
    // With no room for a rival since the last confirmed pulse, a wait that began before that pulse goes on.
    if (!rivals_end_ || margin > 0) rivals_end_ = close ? std::nullopt : std::optional(rival + kHoldoverWarrant);
    rival_locks_end_ = rival + kLockWarrant;
    clears_at_ = std::max(rival_locks_end_, rivals_end_.value_or(now));
    if (!close && pledges_ == Pledge::no_lock) pledges_.reset();
    error.inherited = std::min(error.inherited + margin, kUnknownNs);
  }
  estimate_.confirmed_at = std::max(estimate_.confirmed_at, sent);
  held_until_ = std::max(held_until_.value_or(sent), sent + kLease + grace_);
}

bool QuorumLease::acclaim(LocalTime sent, LocalTime now) {
  if (!pledges_ || !held(now)) return false;
  // The pledges must outlast any rival's warrant.
  const bool small = pledges_ == Pledge::no_lock;
  LocalTime pledged_until = sent + (small ? kLease : kHoldoverWarrant);
  if (released_at_ && sent >= *released_at_) pledged_until = std::max(pledged_until, *released_at_ + kLockWarrant);
  if (pledged_until + grace_ < clears_at_) return false;
  clears_at_ = small ? now : std::max(now, rival_locks_end_);
  return clears_at_ == now;
}

void QuorumLease::steer(const Steer& steer, LocalTime now) {
  estimate_.timeline = estimate_.timeline.slewed(now, steer.rate);
  estimate_.pull_ppb = steer.pull_ppb;
  estimate_.uncertainty.steered = steers_ = true;
}

const Estimate& QuorumLease::pulse(LocalTime now) {
  if (!held(now) || now >= clears_at_) clears_at_ = LocalTime::never();
  if (held(now) && clears_at_ == LocalTime::never()) {
    estimate_.uncertainty = {.steered = steers_, .as_of = now};
    pledges_.reset();
    rivals_end_.reset();
  }
  estimate_.uncertainty.linked_at = now;
  estimate_.heard_at = now;
  estimate_.confirmed_at = std::max(estimate_.confirmed_at, now - kLongAgo);
  return estimate_;
}

}  // namespace corvane::timing
