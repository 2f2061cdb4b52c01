#include "timing/election.hpp"

#include <algorithm>

namespace corvane::timing {
namespace {

/// How much less senior than its own time a reign may be for a clock to follow it: a few missed pulses.
constexpr Duration kSenioritySlack = 4 * kInterval;

/// A proposal stands for this long before it can succeed: enough to hear of a running show, or of a better proposal.
constexpr Duration kListening = 5 * kInterval;

/// A grandmaster follows an acting leader for this long before it succeeds it: once it has adopted the time, or anyway.
constexpr Duration kApprenticeship = 2 * kInterval;
constexpr Duration kLongestApprenticeship = 6 * kInterval;

bool has_adopted(const Estimate& estimate) { return estimate.uncertainty.distance(1s) <= kAdoptedNs; }

}  // namespace

Election::Election(const Settings& settings, LocalTime boot, ShowTime calendar, Random random)
    : settings_(settings),
      calendar_{boot, calendar},
      random_(random),
      since_(boot),
      leader_heard_at_(boot),
      takeover_until_(boot),
      founding_until_(boot) {
  claim_.estimate.timeline = calendar_;
  stand_by(boot);
}

void Election::decide(const std::optional<Source>& best, LocalTime now) {
  if (leading_ && estimate_ && !is_stock()) claim_.reign.backed = now - estimate_->confirmed_at <= kLockWarrant;
  if (best && accepts(best->neighbour->claim().reign)) {
    follow(*best, now);
    if (!should_succeed(now)) return;
    // Just senior enough that the present leader gives way.
    seniority_ = claim_.reign.seniority + (claim_.reign.backed ? kSenioritySlack : 1ns);
    lead(now);
  } else if (!leading_) {
    stand_by(now);
    if (now >= next_decision()) lead(now);
  }
  if (leading_ && !estimate_ && grandmaster(now) != 0 && (now < founding_until_ || is_stock())) found(now);
}

bool Election::accepts(const Reign& offered) const {
  if (estimate_ && !offered.has_time()) return false;
  if (leading_) return outranks(offered, claim_.reign, settings_.profile.election);
  if (is_stock()) return true;
  if (!offered.has_time()) return settings_.role != ClockRole::candidate || offered.leader < own_dataset();
  // A stale leader is refused. If no better one comes, this clock will lead, and the stale one will learn from it.
  return !estimate_ || offered.backed || offered.id == claim_.reign.id || !patience() ||
         offered.seniority + kSenioritySlack >= seniority_;
}

bool Election::should_succeed(LocalTime now) const {
  if (settings_.role != ClockRole::candidate || !estimate_) return false;
  const bool adopted = has_adopted(*estimate_);
  if (adopted && now < takeover_until_) return true;
  const bool deserved = is_stock() ? own_dataset() < claim_.reign.leader : claim_.reign.office == Office::acting;
  return deserved && tenure(now) >= (adopted ? kApprenticeship : kLongestApprenticeship);
}

/// How long after the last pulse this clock takes the lead, if it ever does. Grandmasters get the first chance.
std::optional<Duration> Election::patience() const {
  if (settings_.role == ClockRole::candidate) return estimate_ ? kLeaderTimeout : Duration{};
  if (!estimate_ || settings_.role == ClockRole::listener) return std::nullopt;
  return settings_.role == ClockRole::boundary ? 6 * kInterval : 8 * kInterval;
}

LocalTime Election::next_decision() const {
  if (source_) return source_->estimate.heard_at + kLeaderTimeout;
  return !leading_ && patience() ? leader_heard_at_ + *patience() : LocalTime::never();
}

void Election::follow(const Source& source, LocalTime now) {
  const Claim& upstream = source.neighbour->claim();
  const bool same_reign = upstream.reign.id == claim_.reign.id && upstream.reign.office == claim_.reign.office;
  if (!same_reign) since_ = now;
  // As a leader's death spreads, its last pulse comes round again by ever longer paths. The first was the best.
  const bool echo = same_reign && estimate_ && upstream.pulse <= claim_.pulse &&
                    source.estimate.uncertainty.as_of < estimate_->uncertainty.as_of - kInterval / 2;
  leading_ = false;
  mandate_.reset();
  source_ = source;
  leader_heard_at_ = std::max(leader_heard_at_, source.estimate.heard_at);

  claim_ = upstream;
  claim_.estimate = source.estimate;
  if (echo) claim_.estimate = *estimate_;
  claim_.steps_removed += 1;
  claim_.cost = static_cast<std::uint16_t>(std::min(upstream.cost + 1 + relay_cost(), 0xffff));
  path_ = source.neighbour->path();
  path_.append(settings_.identity);
  if (!upstream.reign.has_time()) return;

  estimate_ = claim_.estimate;
  had_grandmaster_ = upstream.reign.office == Office::grandmaster;
  // A clock behind a bad path must not pass its poor copy off as the plant's time.
  seniority_ = upstream.reign.seniority - (has_adopted(*estimate_) ? Duration{} : 2 * kSenioritySlack);
}

void Election::stand_by(LocalTime now) {
  if (claim_.reign.office != Office::vacant) since_ = now;
  leading_ = false;
  mandate_.reset();
  source_.reset();
  claim_.reign = {.leader = {.clock_class = 255, .identity = settings_.identity}};
  claim_.steps_removed = 0;
  claim_.cost = relay_cost();
  path_.clear();
  path_.append(settings_.identity);
}

void Election::lead(LocalTime now) {
  stand_by(now);
  leading_ = true;
  since_ = takeover_until_ = now;
  claim_.cost = 0;
  claim_.reign = {.id = random_.next() | 1, .office = Office::proposed, .leader = own_dataset()};
  if (estimate_) {
    claim_.reign.office = settings_.role == ClockRole::candidate ? Office::grandmaster : Office::acting;
    claim_.reign.seniority = seniority_;
    mandate_.emplace(*estimate_, settings_.profile.drift_ppb);
  }
  pulse(now);
}

void Election::found(LocalTime now) {
  estimate_ = {.timeline = calendar_.slewed(now, 0),
               .uncertainty = {.inherited = kUnknownNs, .as_of = now},
               .confirmed_at = now - kLongAgo};
  claim_.reign.office = Office::grandmaster;
  mandate_.emplace(*estimate_, settings_.profile.drift_ppb);
  since_ = now;
  pulse(now);
}

void Election::pulse(LocalTime now) {
  claim_.pulse = {now.ns};
  claim_.estimate.heard_at = leader_heard_at_ = now;
  if (!mandate_) return;
  estimate_ = mandate_->pulse(now);
  if (is_stock()) estimate_ = Estimate{estimate_->timeline, {.as_of = now}, now, now};
  claim_.estimate = *estimate_;
  had_grandmaster_ = claim_.reign.office == Office::grandmaster;
  claim_.reign.held = mandate_->held(now);
  claim_.reign.backed = now - estimate_->confirmed_at <= kLockWarrant;
}

void Election::confirm(LocalTime sent, LocalTime now) {
  if (grandmaster(now) == 0 && !estimate_) return;
  if (!estimate_) found(now);
  const bool held = mandate_->held(now);
  mandate_->confirm(sent, now);
  if (!mandate_->held(now)) return;
  seniority_ = claim_.reign.seniority = std::max(seniority_, estimate_->timeline.show_time(sent));
  if (!held) pulse(now);
}

void Election::wake(LocalTime now) {
  stand_by(now);
  leader_heard_at_ = now;
}

ClockIdentity Election::grandmaster(LocalTime now) const {
  const Office office = claim_.reign.office;
  const bool elected = office == Office::grandmaster || (office == Office::proposed && tenure(now) >= kListening);
  return elected ? claim_.reign.leader.identity : 0;
}

Dataset Election::own_dataset() const {
  if (settings_.role != ClockRole::candidate) return {.identity = settings_.identity};
  return {.priority1 = settings_.priority1, .priority2 = settings_.priority2, .identity = settings_.identity};
}

/// Time goes through a host only when switches alone cannot bring it.
std::uint16_t Election::relay_cost() const {
  constexpr std::uint16_t kByRole[] = {0x8000, 32, 0, 24};
  return kByRole[static_cast<int>(settings_.role)];
}

}  // namespace corvane::timing
