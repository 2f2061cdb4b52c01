// How a MediaLane that has fallen behind reads its backlog: both legs in order of arrival, and no further than a change
// that control has yet to hand over. See journal/reading-a-backlog.md.
#include <algorithm>

#include "native/media_lane.hpp"

namespace corvane::native {
namespace {

/// A lane that is on time has left no packet unread for longer than this.
constexpr Duration kUsualWait = 12ms;

/// Of arrivals, that one leg is read before the other.
constexpr Duration kSlice = 2ms;

/// Between looks at a hold. Control may need the lane's core meanwhile.
constexpr Duration kHoldPoll = 250us;

/// For control to wake from a stall that it shared with the lane.
constexpr Duration kTimeToWake = 10ms;

/// Of a ring, that a hold may fill. The rest is for the lane's own lateness.
constexpr double kMostHeld = 0.75;

/// How often a lane asks whether it is catching up.
constexpr Duration kProgressInterval = 20ms;

}  // namespace

void MediaLane::note_stall() {
  const TrueTime began = std::exchange(stalled_after_, witness_.now() + kShortestStall) - kShortestStall;
  backlog_.woke = witness_.now();
  if (is_standby_) return hold_standby();
  fall_behind(std::min(began, turn_began_) - kUsualWait);
  backlog_.progress = {witness_.now(), backlog_.heard};
  task_->note_stall(crystal_.read(std::min(began, backlog_.heard + kUsualWait)));
}

void MediaLane::fall_behind(TrueTime read_until) {
  if (std::exchange(is_behind_, true)) return;
  backlog_.read_until = {read_until, read_until};
  backlog_.heard = limit_.until = read_until;
  backlog_.is_gaining = true;
  backlog_.progress = {witness_.now(), read_until};
  task_->read_until(crystal_.read(read_until));
}

/// The last arrival that may be read, or never.
TrueTime MediaLane::held_at() const {
  const bool has_just_woken = witness_.now() < backlog_.woke + kTimeToWake;
  if (now() < hold_.from || now() - hold_.from >= hold_.patience || (hold_.is_brief && !has_just_woken))
    return TrueTime::never();
  return hold_.from == given_up_hold_ ? TrueTime::never() : crystal_.when(hold_.from);
}

void MediaLane::hold_standby() {
  const TrueTime held = held_at();
  is_held_ = held != TrueTime::never();
  limit_ = {held, is_held_};
}

// A hold that has just ended may have left its patch to be taken.
void MediaLane::follow_hold(LocalTime last) {
  begin_batch();
  if (is_standby_) return hold_standby();
  if (held_at() != TrueTime::never() || (last <= now() && last != hold_.from)) {
    fall_behind(turn_began_ - kUsualWait);
    limit_.is_strict = true;
  }
}

Haul MediaLane::read_backlog() {
  const TrueTime began = witness_.now();
  if (!is_behind_) {
    const TrueTime oldest = std::min(legs_.red->oldest_unread(), legs_.blue->oldest_unread());
    if (oldest == TrueTime{} || oldest >= began - kUsualWait) return {};
    fall_behind(oldest);
  }
  task_->read_until(crystal_.read(backlog_.heard));
  Haul all;
  for (TrueTime last; backlog_.heard > last && backlog_.heard < began && all.packets < MediaLeg::kRingBatch;) {
    last = backlog_.heard;
    all += read_slice();
  }
  is_held_ = held_at() != TrueTime::never() && all.packets == 0;
  is_behind_ = backlog_.heard < began;
  all.full = is_behind_;
  limit_ = is_behind_ ? MediaLeg::Limit{TrueTime{}, true} : MediaLeg::Limit{};
  if (!is_behind_) task_->read_until(LocalTime::never());
  note_progress();
  return all;
}

Haul MediaLane::read_slice() {
  stalled_after_ = witness_.now() + kShortestStall;
  const TrueTime held = held_at();
  const TrueTime read = std::min(backlog_.read_until.red, backlog_.read_until.blue);
  limit_.until = std::min(held, backlog_.is_gaining ? read + kSlice : witness_.now());
  limit_.is_strict = held != TrueTime::never() && witness_.now() - read < hold_.patience;
  Haul all;
  for (const Leg leg : kLegs) {
    TrueTime& read_until = backlog_.read_until[leg];
    if (read_until > limit_.until) continue;
    const TrueTime asked = witness_.now();
    all += legs_[leg]->collect_all(*this);
    read_until = std::max(read_until, std::min(asked, legs_[leg]->oldest_unread()));
  }
  backlog_.heard = std::max(backlog_.heard, std::min({backlog_.read_until.red, backlog_.read_until.blue, held}));
  task_->read_until(crystal_.read(backlog_.heard));
  return all;
}

// A flooded leg may never be read to the end, and must not keep the other's packets waiting.
void MediaLane::note_progress() {
  auto& [at, heard] = backlog_.progress;
  const Duration passed = witness_.now() - at;
  if (passed < kProgressInterval && !is_held_) return;
  backlog_.is_gaining = is_held_ || backlog_.heard - heard > passed * 5 / 4;
  backlog_.progress = {witness_.now(), backlog_.heard};
}

// A late change is better than lost sound, and a switch that floods fills a ring sooner than its size allows for.
void MediaLane::plan_next_turn() {
  const auto is_crowded = [this](Leg leg) { return legs_[leg]->is_fuller_than(kMostHeld); };
  if (is_held_ && witness_.now() >= backlog_.woke + kTimeToWake && std::ranges::any_of(kLegs, is_crowded))
    given_up_hold_ = hold_.from;
  due_ = is_held_ ? now() + kHoldPoll : now();
}

}  // namespace corvane::native
