#include "timing/takeover_order.hpp"

namespace corvane::timing {
namespace {

/// An order waits this long, so that it and the successor's own wait are over within an election's 2 s of the order.
constexpr Duration kPatientTakeover = 1200ms;

/// That wait begins once the grandmaster has the leader's time. One that has just started, or been joined again, has as
/// long for that as a plant has to settle.
constexpr Duration kLongestWaitForTime = 10s;

}  // namespace

Duration TakeoverOrder::patience() const { return kPatientTakeover + 2 * profile_.grace; }

void TakeoverOrder::review(bool lacks_time, LocalTime now) {
  if (!stands(now)) return cancel(now);
  if (lacks_time && now - given_at_ < kLongestWaitForTime) waits_since_ = now;
}

// A handover may have been ordered after an order that has waited here for long.
void TakeoverOrder::note_new_leader(const LeaderTerm& term, ShowTime time, LocalTime now) {
  const Duration waited = now - given_at_;
  if (term.predecessor != 0 && waited >= patience() && may_have_begun_within(term.id, waited, time)) cancel(now);
}

}  // namespace corvane::timing
