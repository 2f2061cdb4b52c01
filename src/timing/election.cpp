#include "timing/election.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/assert.hpp"
#include "timing/election_policy.hpp"

namespace corvane::timing {
namespace {

/// How much less senior than its own time a reign may be for a clock to follow it: a few missed pulses.
constexpr Duration kSenioritySlack = 4 * kInterval;

/// Proposals that pause for longer may have come through a switch that has restarted, and is silent anew.
constexpr Duration kLongestLull = 1s;

/// The offsetScaledLogVariance of 15 µs, which even the kernel's stamps keep within. Stating one puts our grandmasters
/// ahead of a switch that has been left at its defaults.
constexpr std::uint16_t kVariance = 0x6000;

/// A grandmaster follows an acting leader for this long before it succeeds it; longer over a poor or failing path.
constexpr Duration kTakeoverDelay = 2 * kInterval;
constexpr Duration kLongestTakeoverDelay = 8 * kInterval;

/// Behind transparent switches only a device can act, and it begins after 1 s. The election must still end within 2 s.
constexpr Duration kLongestTakeoverDelayOnASegment = 6 * kInterval;

/// When a leader's cables go dark, every path to it is withdrawn within milliseconds. A grandmaster that has had no
/// path for this long does not wait for the leader's timeout as well.
constexpr Duration kNoPath = 60ms;

/// An operator's order waits this long for its moment, and then lapses.
constexpr Duration kPatientOrder = 3s;

constexpr double kWorthKeepingNs = 50;

/// A plant that followed a leader this far out would slew for seconds, and lose sound if it were much more.
constexpr double kGuessNs = 1e6;

/// One exchange gives no rate. A plant that followed such a leader would drift apart by a sample in a second or two.
constexpr double kGuessPpb = 2'000;

bool has_adopted(const Estimate& estimate) { return estimate.uncertainty.distance(1s) <= kAdoptedNs; }

}  // namespace

Election::Election(const Settings& settings, const Holdover& holdover, LocalTime boot, ShowTime calendar, Random random)
    : settings_(settings),
      holdover_(holdover),
      calendar_{boot, calendar},
      random_(random),
      listens_until_(boot),
      listening_since_(boot),
      since_(boot),
      had_grandmaster_at_(boot),
      leader_heard_at_(boot),
      leaders_heard_since_(boot),
      inherited_heard_at_(boot - kLongAgo),
      takeover_(settings.profile, boot),
      founding_ordered_at_(boot - kLongAgo),
      policy_(Policy::of(*this)) {
  claim_.estimate.timeline = calendar_;
  stand_by();
}

Election::~Election() = default;

void Election::on(ElectionEvent event) {
  const std::optional<ElectionState> next = next_state(state_, event);
  CORVANE_ASSERT(next.has_value());
  state_ = *next;
}

void Election::note_links(LinkQuality links, bool has_only_our_switches, LocalTime now) {
  has_only_our_switches_ = has_only_our_switches;
  if (!leading()) return health_.note_as_follower(links, claim_.reign.id, tenure(now), now);
  claim_.reign.failing = health_.note_as_leader(links, claim_.reign, tenure(now), now);
}

void Election::decide(const std::optional<Source>& best, LocalTime now) {
  if (leading() && estimate_) claim_.reign.backed = now - estimate_->confirmed_at <= graced(kLockWarrant);
  if (!estimate_ || only_guesses() || claim_.reign.office == LeaderKind::grandmaster) had_grandmaster_at_ = now;
  path_lost_at_ = best ? std::nullopt : std::optional(path_lost_at_.value_or(now));
  proposal_heard_ =
      best && (!best->neighbour->claim().reign.has_time() || would_demote(best->neighbour->claim().reign));
  if (best && accepts(*best)) {
    follow(*best, now);
    policy_->note_followed(now);
    if (should_succeed(now)) succeed(now);
  } else if (!leading()) {
    stand_by();
    if (only_guesses()) {
      if (!provisional()) confirmed_guess_dropped_at_ = now;
      estimate_.reset();
      listening_since_ = now;
      proposes_briefly_ = has_only_our_switches_;
    }
    if (!estimate_) policy_->note_time_given_up();
    if (now >= next_decision()) lead(now);
  }
  const bool is_told_to_found = now - founding_ordered_at_ < kPatientOrder;
  if (state_ == ElectionState::proposing && grandmaster(now) != 0 &&
      (is_told_to_found || policy_->founds_without_devices()))
    found(now);
  if (leading() && is_told_to_found) end_provisional();
  if (leads_with_time()) takeover_.cancel(now);
  takeover_.review(takeover_.stands(now) && !is_fit_to_take_over(now), now);
  if (leading() && claim_.reign.office == LeaderKind::grandmaster) policy_->note_leading_as_grandmaster();
}

void Election::succeed(LocalTime now) {
  // Just senior enough that the present leader gives way.
  seniority_ = claim_.reign.seniority + (claim_.reign.backed ? kSenioritySlack : 1ns);
  const bool handed_over =
      claim_.reign.failing || (claim_.reign.held && (takeover_.stands(now) || policy_->hands_over_unordered()));
  lead(now, handed_over ? claim_.reign.id : 0);
}

bool Election::accepts(const Source& source) const {
  const LeaderTerm& offered = source.neighbour->claim().reign;
  if (!offered.has_time()) {
    const bool preferred = offered.leader < own_dataset() && source.cost < kTroubleCost;
    const bool ours_has_quorum = leading() && claim_.reign.has_quorum(settings_.voters);
    const bool better_than_ours =
        offered.has_quorum(settings_.voters) == ours_has_quorum ? preferred : !ours_has_quorum;
    return !estimate_ && (settings_.role != ClockRole::candidate || better_than_ours);
  }
  if (would_demote(offered) || is_implausible(source)) return false;
  // A provisional leader's last pulses go round for a while after it has given way. Only a new one shows that it leads.
  if (offered.provisional && source.estimate.heard_at < confirmed_guess_dropped_at_) return false;
  if (leading()) return outranks(offered, claim_.reign, settings_.profile.election);
  if (!policy_->refuses_stale_leaders() || provisional()) return true;
  // A stale leader is refused. If no better one comes, this clock will lead, and the stale one will learn from it.
  return !patience() || !is_stale(source);
}

/// A quorum answered this clock's own time more recently than the one that is offered.
bool Election::is_stale(const Source& source) const {
  const LeaderTerm& offered = source.neighbour->claim().reign;
  if (!estimate_ || offered.backed || offered.id == last_reign_.id) return false;
  const LeaderTerm own{.office = LeaderKind::acting,
                       .seniority = seniority_,
                       .pulsed_at = estimate_->timeline.show_time(source.estimate.heard_at)};
  const int younger = compare_ages(offered, own);
  return younger != 0 ? younger < 0 : offered.seniority + kSenioritySlack < seniority_;
}

/// A switch that leads by default may be holding show time over, and then a grandmaster must adopt that. It is taken
/// never to have been set if it is a year behind the calendar, or if it contradicts this grandmaster's reference.
bool Election::is_implausible(const Source& source) const {
  if (settings_.role != ClockRole::candidate || !source.neighbour->claim().reign.is_led_by_default()) return false;
  const Timeline& offered = source.estimate.timeline;
  const Duration behind = calendar_.show_time(offered.anchor) - offered.reading;
  return settings_.has_reference ? abs(behind) > 10s : behind > 365 * 24h;
}

/// A clock that holds a confirmed time never leaves it for a provisional one.
bool Election::would_demote(const LeaderTerm& offered) const {
  return offered.provisional && estimate_ && !provisional() && offered.id != last_reign_.id;
}

void Election::order_takeover(LocalTime now) {
  if (!leads_with_time()) takeover_.give(now);
}

bool Election::is_fit_to_take_over(LocalTime now) const {
  if (!source_ || !estimate_ || only_guesses()) return false;
  // After a long cut it may still hold its old estimate, with which it would lose at once and spend the order.
  if (now - estimate_->uncertainty.linked_at >= graced(kHoldoverWarrant)) return false;
  // With software stamps or a trunk on the way no wait would bring it nearer, and there is no lock to lose.
  const Uncertainty& path = estimate_->uncertainty;
  return has_adopted(*estimate_) || (path.is_coarse && !has_a_guess()) || (path.crosses_trunk && clock_set_);
}

bool Election::should_succeed(LocalTime now) const {
  if (settings_.role != ClockRole::candidate || !estimate_ || only_guesses()) return false;
  // Handovers in quick succession would pile up what each inherits, and keep the plant out of lock. Devices also stay
  // pledged to the leader for a while, and cannot say locked under another. Under a large error there is no lock to
  // lose.
  const double inherited = estimate_->uncertainty.inherited;
  const bool pledged = now - inherited_heard_at_ < graced(kLease) + kInterval ||
                       (claim_.reign.released && tenure(now) < graced(kLockWarrant) + kInterval);
  const bool shedding = claim_.reign.held || tenure(now) < graced(kLease + 2 * kInterval);
  const bool clearing = inherited > 0 ? inherited <= kAdoptedNs && shedding : pledged;
  if (takeover_.stands(now) && is_fit_to_take_over(now) && !clearing) {
    // Just after a measurement, when what it inherits is at its best.
    if (estimate_->uncertainty.as_of > takeover_.given_at() || now - takeover_.given_at() > kTakeoverDelay) return true;
  }
  // A successor that was not backed would at once give way again to a leader that is.
  const bool would_win = !claim_.reign.backed || now - estimate_->confirmed_at <= graced(kLease);
  if (would_win && should_replace_failing_leader(now)) return true;
  return policy_->displaces_leader(would_win, clearing, now);
}

bool Election::should_replace_failing_leader(LocalTime now) const {
  return claim_.reign.failing &&
         health_.may_do_better(claim_.reign.id, claim_.steps_removed == 1,
                               source_->neighbour->link().could_give_a_lock(), tenure(now), now);
}

std::optional<Dataset> Election::candidacy() const { return policy_->candidacy(); }

bool Election::may_set_clock(LocalTime now) const { return policy_->may_set_clock(now); }

bool Election::has_listened_for_others(LocalTime now) const { return policy_->has_listened_for_others(now); }

/// A successor's rate must be good too, as the whole plant will take that on.
Duration Election::takeover_delay() const {
  if (estimate_->uncertainty.distance(1s) > kLockedNs / 2) {
    const bool is_on_a_segment = source_ && settings_.ports[source_->neighbour->port()].switches_between > 0;
    const bool is_late = is_on_a_segment && is_a_device(claim_.reign.leader.identity);
    return is_late ? kLongestTakeoverDelayOnASegment : kLongestTakeoverDelay;
  }
  return claim_.cost < kTroubleCost ? kTakeoverDelay : 2 * kTakeoverDelay;
}

/// It has heard show time too briefly, or over too bad a path, to set its clock by. That is nothing to lead with, or to
/// hold on to.
bool Election::only_guesses() const {
  if (clock_set_ || !estimate_) return false;
  // This part already plays by that guess, and waiting for a better one would leave it without a grandmaster.
  if (last_reign_.is_guess && health_.has_good_link()) return false;
  return has_a_guess();
}

bool Election::has_a_guess() const {
  // Nobody else's provisional time is surer, and on noisy links a finer rate would come too late for an election.
  const double guess_ppb = provisional() ? 4 * kGuessPpb : kGuessPpb;
  const double error = estimate_->uncertainty.distance() + estimate_->uncertainty.surprise;
  // By then a confirmed time would have set the clock, and so be led with. A provisional one never does.
  const bool has_waited = provisional() && nanoseconds(tenure(estimate_->heard_at)) * kFastestSlew >= error;
  return (error > kGuessNs && !has_waited) || estimate_->uncertainty.rate_variance > square(guess_ppb);
}

/// How long after the last pulse this clock takes the lead, if it ever does. Grandmasters get the first chance.
std::optional<Duration> Election::patience() const {
  if (settings_.role == ClockRole::candidate) return estimate_ ? graced(kLeaderTimeout) : Duration{};
  if (!estimate_) return std::nullopt;
  if (proposal_heard_) return kLease;  // sooner than kListening, or a second show time would be founded
  return graced(settings_.role == ClockRole::boundary ? 6 * kInterval : 8 * kInterval);
}

LocalTime Election::next_decision() const {
  if (source_) return source_->estimate.heard_at + graced(kLeaderTimeout);
  if (leading() || !patience()) return LocalTime::never();
  const LocalTime timeout = leader_heard_at_ + *patience();
  if (estimate_ && listens_until_ > timeout) return listens_until_;
  return settings_.role == ClockRole::candidate && path_lost_at_ ? std::min(timeout, *path_lost_at_ + graced(kNoPath))
                                                                 : timeout;
}

void Election::follow(const Source& source, LocalTime now) {
  const AnnounceData& upstream = source.neighbour->claim();
  const bool same_time = estimate_ && upstream.reign.id == last_reign_.id;
  const bool confirmed = same_time && !provisional();  // a slower path may not know that yet
  if (leading() && claim_.reign.failing && upstream.reign.predecessor == claim_.reign.id &&
      own_dataset() < upstream.reign.leader) {
    health_.note_replaced();
  }
  // A grandmaster that gives up a time of its own must learn the running one, as it does at power-up.
  if (provisional() && !same_time && !upstream.reign.provisional) policy_->note_time_given_up();
  if (upstream.reign.backed) took_stale_time_ = false;
  if ((upstream.reign.id & kFoundingBits) != founding_ && is_stale(source)) took_stale_time_ = true;
  if (!same_time) takeover_.note_new_leader(upstream.reign, source.estimate.timeline.show_time(now), now);
  enter(upstream.reign, now);
  on(ElectionEvent::follow);
  quorum_lease_.reset();
  source_ = source;
  if (now - leader_heard_at_ > graced(kLongestLull)) leaders_heard_since_ = now;
  leader_heard_at_ = std::max(leader_heard_at_, source.estimate.heard_at);

  claim_ = upstream;
  if (confirmed) end_provisional();
  claim_.estimate = same_time ? better_of(*estimate_, source.estimate, now) : source.estimate;
  // A quorum of other voters rules out no rival. A switch may not have the show's latest list, and only passes it on.
  if (settings_.role != ClockRole::boundary && !upstream.reign.is_stock() &&
      upstream.reign.voter_list != settings_.voter_list)
    claim_.estimate.confirmed_at = now - kLongAgo;
  claim_.steps_removed += 1;
  claim_.cost = source.cost + relay_cost();
  if (same_time) keep_course(now);
  path_ = source.neighbour->path();
  path_.append(settings_.identity);
  if (!upstream.reign.has_time()) return;

  estimate_ = claim_.estimate;
  if (estimate_->uncertainty.inherited > 0) inherited_heard_at_ = now;
  health_.note_followed(upstream.reign.id, now);
  // A clock behind a bad path must not pass its poor copy off as the plant's time.
  seniority_ = upstream.reign.seniority - (has_adopted(*estimate_) ? Duration{} : 2 * kSenioritySlack);
}

/// As a failure spreads, old pulses come round again by ever worse paths. What a clock had before may still be better.
Estimate Election::better_of(const Estimate& kept, const Estimate& offered, LocalTime now) const {
  const double ours = kept.uncertainty.distance_at(now, settings_.profile.drift_ppb);
  const double theirs = offered.uncertainty.distance_at(now, settings_.profile.drift_ppb);
  const bool agree = std::abs(apart(kept, offered, now)) <= ours + theirs;
  Estimate better = offered;
  if (ours <= kLockedNs && agree && kept.uncertainty.inherited <= offered.uncertainty.inherited)
    better.confirmed_at = std::max(kept.confirmed_at, offered.confirmed_at);
  if (ours > kLockedNs || ours + kWorthKeepingNs > theirs || !agree || offered.uncertainty.surprise > 0) return better;
  better.timeline = kept.timeline;
  better.uncertainty = kept.uncertainty;
  better.uncertainty.inherited = offered.uncertainty.inherited;
  better.uncertainty.dispute = offered.uncertainty.dispute;
  better.uncertainty.steered |= offered.uncertainty.steered;
  return better;
}

/// Behind a hopeless path a clock keeps to its last good estimate, and passes that on. A clock further down that has
/// just restarted would otherwise follow the noise, and fire apart from its neighbours.
void Election::keep_course(LocalTime now) {
  Estimate& offered = claim_.estimate;
  if (!Holdover::is_good(*estimate_) || !holdover_.prefers(*estimate_, offered, now)) return;
  const double inherited = offered.uncertainty.inherited;
  // Our own leaders never step, but another maker's may have.
  const float step = claim_.reign.is_stock() ? offered.uncertainty.surprise : 0;
  offered.timeline = estimate_->timeline;
  offered.uncertainty = estimate_->uncertainty;
  offered.uncertainty.inherited = std::max(inherited, estimate_->uncertainty.inherited);
  offered.uncertainty.surprise = std::max(offered.uncertainty.surprise, step);
  source_->second_opinion = {};
  source_->agreeing.reset();
}

void Election::enter(const LeaderTerm& reign, LocalTime now) {
  if (reign.id != last_reign_.id) keep_former(now);
  const bool lapsed = now - leader_heard_at_ >= graced(kLeaderTimeout);
  // After an early takeover, the old leader's last pulses may still come round by a slow path.
  if (reign.id != last_reign_.id && estimate_ && (lapsed || (leading() && path_lost_at_))) {
    deposed_ = {last_reign_.id, estimate_->timeline.show_time(now), now + 2 * graced(kLease)};
  }
  if (reign.id != last_reign_.id || reign.office != last_reign_.office || (lapsed && !reign.has_time())) {
    since_ = now;
    policy_->note_new_term(reign, lapsed, now);
  }
  last_reign_ = reign;
  founding_ = reign.is_stock() ? 0 : reign.id & kFoundingBits;
}

void Election::keep_former(LocalTime now) {
  if (!estimate_ || !had_grandmaster()) return;
  if (!former_ || estimate_->bound(now, settings_.profile) < former_->bound(now, settings_.profile))
    former_ = estimate_;
}

void Election::stand_by() {
  on(ElectionEvent::stand_by);
  drop_leader();
}

void Election::drop_leader() {
  quorum_lease_.reset();
  source_.reset();
  claim_.reign = {.leader = {.clock_class = 255, .identity = settings_.identity}};
  claim_.steps_removed = 0;
  claim_.cost = relay_cost();
  path_.clear();
  path_.append(settings_.identity);
}

void Election::lead(LocalTime now, TermId predecessor) {
  const bool is_ordered = source_ && takeover_.stands(now);
  const bool relieves_acting_leader = source_ && !had_grandmaster();
  on(estimate_ ? ElectionEvent::take_lead : ElectionEvent::propose);
  drop_leader();
  if (!estimate_) policy_->note_proposal();
  claim_.cost = 0;
  claim_.reign = {.id = random_.next() | 1,
                  .office = LeaderKind::proposed,
                  .voter_list = settings_.voter_list,
                  .pledger_list = settings_.pledgers.list,
                  .leader = own_dataset(),
                  .predecessor = predecessor};
  if (predecessor != 0) claim_.reign.id = dated(claim_.reign.id, estimate_->timeline.show_time(now));
  if (founding() != 0) claim_.reign.id = founding() | (claim_.reign.id & ~kFoundingBits);
  if (estimate_) {
    // The whole plant will follow, so it leads with the course that its clock has kept, not with a poor path's guess.
    const LocalTime confirmed_at = estimate_->confirmed_at;
    estimate_ = holdover_.to_lead_with(*estimate_, now);
    // That course may have had its last quorum long ago. A leader that is still heard would then win the lead back.
    if (last_reign_.failing || is_ordered || relieves_acting_leader)
      estimate_->confirmed_at = std::max(estimate_->confirmed_at, confirmed_at);
    // A leader that has just been given the show's voters had its quorum from others, which rules out no rival.
    if (settings_.role != ClockRole::boundary && !last_reign_.is_stock() &&
        last_reign_.voter_list != settings_.voter_list)
      estimate_->confirmed_at = now - kLongAgo;
    // Any oscillator is nearer to the right rate than what such stamps have told.
    if (last_reign_.failing && estimate_->uncertainty.rate_variance > square(10 * kGuessPpb))
      estimate_->timeline = estimate_->timeline.slewed(now, calendar_.rate);
    claim_.reign.office = settings_.role == ClockRole::candidate ? LeaderKind::grandmaster : LeaderKind::acting;
    claim_.reign.seniority = seniority_;
    claim_.reign.provisional = last_reign_.provisional;
    claim_.reign.has_rival = last_reign_.has_rival;
    claim_.reign.has_doubted_voters = last_reign_.has_doubted_voters;
    // After an acting leader nobody is locked, and a lock taken before the votes are in might not last until then.
    if (!had_grandmaster()) estimate_->uncertainty.inherited = std::max(estimate_->uncertainty.inherited, kLockedNs);
    std::optional<LocalTime> rivals_end;
    if (last_reign_.rivals_end != ShowTime{})
      rivals_end =
          now + std::clamp<Duration>(last_reign_.rivals_end - estimate_->timeline.show_time(now), 0s, kHoldoverWarrant);
    quorum_lease_.emplace(*estimate_, settings_.profile.drift_ppb, settings_.profile.grace, rivals_end);
  }
  enter(claim_.reign, now);
  pulse(now);
}

void Election::found(LocalTime now) {
  on(ElectionEvent::found);
  const bool has_no_rival = policy_->rules_out_rivals(now);
  estimate_ = {.timeline = calendar_.slewed(now, calendar_.rate),
               .uncertainty = {.inherited = kUnknownNs, .as_of = now},
               .confirmed_at = has_no_rival ? claim_.estimate.confirmed_at : now - kLongAgo};
  claim_.reign.office = LeaderKind::grandmaster;
  claim_.reign.provisional = true;
  quorum_lease_.emplace(*estimate_, settings_.profile.drift_ppb, settings_.profile.grace,
                        has_no_rival ? std::optional(now) : std::nullopt);
  enter(claim_.reign, now);
  pulse(now);
}

void Election::pulse(LocalTime now) {
  claim_.pulse = {now.ns};
  claim_.reign.replaced_seats = settings_.replaced_seats;
  claim_.estimate.heard_at = leader_heard_at_ = now;
  if (!quorum_lease_) return;
  estimate_ = quorum_lease_->pulse(now);
  claim_.estimate = *estimate_;
  claim_.reign.pulsed_at = estimate_->timeline.show_time(now);

  if (estimate_->uncertainty.inherited == 0) end_provisional();
  const std::optional<LocalTime> rivals_end = quorum_lease_->rivals_end();
  claim_.reign.rivals_end = rivals_end ? estimate_->timeline.show_time(*rivals_end) : ShowTime{};
  claim_.reign.is_guess = claim_.reign.office == LeaderKind::acting && has_a_guess();
  claim_.reign.held = quorum_lease_->held(now);
  claim_.reign.backed = now - estimate_->confirmed_at <= graced(kLockWarrant);
}

// A time is founded only for a device to play by. Grandmasters that come up before their trunks would otherwise found
// one among themselves, and with their quorum force it on a plant that has been playing.
//
// The time is confirmed as soon as every voter holds it. A voter that is missing may be alive, with an older time. So a
// mere quorum confirms it only with the first lock, in pulse(), and until then the older time would win.
void Election::take_votes(const VoteCollector::Result& votes, LocalTime now) {
  claim_.reign.support = votes.support;
  last_reign_.has_rival = claim_.reign.has_rival = votes.has_rival;
  // A new leader keeps its predecessor's doubt until every ballot has had time to come.
  if (votes.doubts_voters || tenure(now) > graced(kHoldoverWarrant))
    last_reign_.has_doubted_voters = claim_.reign.has_doubted_voters = votes.doubts_voters;
  if (!estimate_ && votes.has_listened) listened_for_ = claim_.reign.id;
  if (!estimate_) policy_->note_votes_for_proposal(votes, now);
  if (!estimate_ && grandmaster(now) != 0 && (votes.has_device || !settings_.has_devices)) found(now);
  if (votes.released && quorum_lease_ && !std::exchange(claim_.reign.released, true)) {
    quorum_lease_->release(now);
    pulse(now);
  }
  // A proposal has no time to confirm, but its quorum keeps a declaration alive until a device comes.
  if (!estimate_ && votes.confirmed) claim_.estimate.confirmed_at = *votes.confirmed;
  if (!estimate_ || !votes.confirmed) return;
  if (provisional() && *votes.confirmed < since_) return;  // those votes were for the proposal
  if (votes.unanimous && *votes.unanimous >= since_) end_provisional();
  confirm(*votes.confirmed, now);
  if (votes.pledged && quorum_lease_->acclaim(*votes.pledged, now)) pulse(now);
}

void Election::confirm(LocalTime sent, LocalTime now) {
  const bool held = quorum_lease_->held(now);
  quorum_lease_->confirm(sent, now);
  if (!quorum_lease_->held(now)) return;
  seniority_ = claim_.reign.seniority = std::max(seniority_, estimate_->timeline.show_time(sent));
  if (!held) pulse(now);
}

void Election::check_invariants() const {
  CORVANE_ASSERT(source_.has_value() == (state_ == ElectionState::following));
  CORVANE_ASSERT(leads_with_time() == (leading() && estimate_));
  CORVANE_ASSERT(quorum_lease_.has_value() == leads_with_time());
  CORVANE_ASSERT((claim_.reign.office == LeaderKind::vacant) == (state_ == ElectionState::standby));
  CORVANE_ASSERT(!claim_.reign.has_time() || estimate_);
  CORVANE_ASSERT(!leading() || settings_.role == ClockRole::candidate || claim_.reign.office == LeaderKind::acting);
  CORVANE_ASSERT(!clock_set_ || (estimate_ && !provisional()));
}

void Election::wake(LocalTime now) {
  stand_by();
  last_reign_.leader = {};
  leader_heard_at_ = leaders_heard_since_ = had_grandmaster_at_ = now;
}

void Election::listen_again(bool has_only_our_switches, LocalTime now) {
  const std::optional<Duration> wait = policy_->listening_after_return(has_only_our_switches);
  if (!wait) return;
  wake(now);
  last_reign_.id = 0;
  policy_->note_time_given_up();
  listening_since_ = now;
  listens_until_ = now + *wait;
}

ClockIdentity Election::grandmaster(LocalTime now) const {
  // While one path gives way to another, the leader is still the leader.
  if (claim_.reign.office == LeaderKind::vacant && now - leader_heard_at_ >= graced(kLeaderTimeout)) return 0;
  const LeaderKind office = last_reign_.office;
  const bool is_spared = proposes_briefly_ || listened_for_ == last_reign_.id;
  const bool has_listened = tenure(now) >= kListening && (is_spared || now - listening_since_ >= policy_->listening());
  const bool elected =
      office == LeaderKind::grandmaster || led_by_default() || (office == LeaderKind::proposed && has_listened);
  return elected ? last_reign_.leader.identity : 0;
}

Dataset Election::own_dataset() const {
  if (settings_.role != ClockRole::candidate) return {.identity = settings_.identity};
  return {.priority1 = settings_.priority1,
          .variance = kVariance,
          .priority2 = settings_.priority2,
          .identity = settings_.identity};
}

/// Time goes through a host only when switches alone cannot bring it.
std::uint16_t Election::relay_cost() const { return settings_.role == ClockRole::boundary ? 0 : kHostCost; }

}  // namespace corvane::timing
