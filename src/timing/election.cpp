#include "timing/election.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/assert.hpp"

namespace corvane::timing {
namespace {

/// How much less senior than its own time a reign may be for a clock to follow it: a few missed pulses.
constexpr Duration kSenioritySlack = 4 * kInterval;

/// A proposal stands for this long before it can succeed: enough to hear of a running show, or of a better proposal.
constexpr Duration kListening = 5 * kInterval;
constexpr Duration kStockListening = 2500ms;  // AES67 announces every two seconds

/// A stock port that comes up, or loses its master, is silent for up to four Announce intervals.
constexpr int kStockSilentIntervals = 4;

/// Proposals that pause for longer may have come through a switch that has restarted, and is silent anew.
constexpr Duration kLongestLull = 1s;

/// A stock boundary clock announces a new grandmaster at once, and steps its own clock only some Syncs later.
constexpr Duration kStockSettling = 3s;

/// The offsetScaledLogVariance of 15 µs, which even the kernel's stamps keep within. Stating one puts our grandmasters
/// ahead of a switch that has been left at its defaults.
constexpr std::uint16_t kVariance = 0x6000;

/// A grandmaster follows an acting leader for this long before it succeeds it; longer over a poor or failing path.
constexpr Duration kTakeoverDelay = 2 * kInterval;
constexpr Duration kLongestTakeoverDelay = 8 * kInterval;

/// When a leader's cables go dark, every path to it is withdrawn within milliseconds. A grandmaster that has had no
/// path for this long does not wait for the leader's timeout as well.
constexpr Duration kNoPath = 60ms;

/// An operator's order waits this long for its moment, and then lapses.
constexpr Duration kPatientOrder = 3s;

/// A handover waits less, so that it and the successor's own wait are over within an election's 2 s of the order.
constexpr Duration kPatientTakeover = 1200ms;

/// That wait begins once the grandmaster has the leader's time. One that has just started, or been joined again, has as
/// long for that as a plant has to settle.
constexpr Duration kLongestWaitForTime = 10s;

/// A leader whose links have all been poor for this long has failed. A sound link that is new, or has met a step of
/// delay, recovers sooner.
constexpr Duration kFailing = 1s;

/// A new leader's links may be poor for so long from noise that ended before its election. Later a lull is no excuse,
/// as the stamps may be bad only now and then.
constexpr Duration kUnlearning = 3s;

/// In a stock election, a leader that failed takes the lead back once it has had a good link for this long, which
/// is still within the 10 s that a plant has to settle. It does so only once, as a fault may come and go.
constexpr Duration kRecovered = 5s;

/// A backup that failed too when it tried to lead may try again after this long with a good link.
constexpr Duration kWellAgain = 10s;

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
      learning_since_(boot),
      had_grandmaster_at_(boot),
      leader_heard_at_(boot),
      leaders_heard_since_(boot),
      inherited_heard_at_(boot - kLongAgo),
      takeover_ordered_at_(boot - kLongAgo),
      takeover_waits_since_(boot - kLongAgo),
      founding_ordered_at_(boot - kLongAgo) {
  claim_.estimate.timeline = calendar_;
  stand_by();
}

void Election::note_links(LinkQuality links, bool has_only_our_switches, LocalTime now) {
  has_only_our_switches_ = has_only_our_switches;
  links_good_since_ = links == LinkQuality::good ? std::min(links_good_since_, now) : LocalTime::never();
  if (links == LinkQuality::good || !leading_) links_poor_since_.reset();
  if (links_good_since_ <= now - kRecovered && failures_ == 1) has_failed_ = false;
  if (links_good_since_ <= now - kWellAgain) has_led_failing_ = false;
  if (links == LinkQuality::recovering && !leading_ && !has_failed_ && tenure(now) < kFailing)
    passed_over_in_ = claim_.reign.id;
  if (!leading_) return;
  if (links == LinkQuality::recovering) recovering_in_ = claim_.reign.id;
  if ((links == LinkQuality::poor || links == LinkQuality::recovering) && !links_poor_since_) links_poor_since_ = now;
  if (links == LinkQuality::unknown && !claim_.reign.failing) links_poor_since_.reset();
  const bool is_excused = recovering_in_ == claim_.reign.id && tenure(now) < kUnlearning;
  claim_.reign.failing = links_poor_since_ && now - *links_poor_since_ >= kFailing && !is_excused;
  has_led_failing_ |= claim_.reign.failing;
}

void Election::decide(const std::optional<Source>& best, LocalTime now) {
  if (leading_ && estimate_) claim_.reign.backed = now - estimate_->confirmed_at <= graced(kLockWarrant);
  if (!estimate_ || only_guesses() || claim_.reign.office == LeaderKind::grandmaster) had_grandmaster_at_ = now;
  path_lost_at_ = best ? std::nullopt : std::optional(path_lost_at_.value_or(now));
  proposal_heard_ =
      best && (!best->neighbour->claim().reign.has_time() || would_demote(best->neighbour->claim().reign));
  if (best && accepts(*best)) {
    follow(*best, now);
    if (is_stock() && settings_.role == ClockRole::candidate && estimate_ && !only_guesses() && source_has_settled(now))
      qualified_ |= led_by_default() ? tenure(now) >= listening() : now - learning_since_ >= takeover_delay();
    if (should_succeed(now)) succeed(now);
  } else if (!leading_) {
    stand_by();
    if (only_guesses()) {
      estimate_.reset();
      listening_since_ = now;
      proposes_briefly_ = has_only_our_switches_;
    }
    qualified_ &= estimate_.has_value();
    if (now >= next_decision()) lead(now);
  }
  if (leading_ && !estimate_ && grandmaster(now) != 0 && (now - founding_ordered_at_ < kPatientOrder || is_stock()))
    found(now);
  if (leading_ && now - founding_ordered_at_ < kPatientOrder) end_provisional();
  review_takeover(now);
  qualified_ |= is_stock() && leading_ && claim_.reign.office == LeaderKind::grandmaster;
}

void Election::succeed(LocalTime now) {
  // Just senior enough that the present leader gives way.
  seniority_ = claim_.reign.seniority + (claim_.reign.backed ? kSenioritySlack : 1ns);
  const bool handed_over = claim_.reign.failing || (claim_.reign.held && (takeover_is_ordered(now) || is_stock()));
  lead(now, handed_over ? claim_.reign.id : 0);
}

bool Election::accepts(const Source& source) const {
  const LeaderTerm& offered = source.neighbour->claim().reign;
  if (!offered.has_time()) {
    const bool preferred = offered.leader < own_dataset() && source.cost < kTroubleCost;
    const bool ours_has_quorum = leading_ && claim_.reign.has_quorum(settings_.voters);
    const bool better_than_ours =
        offered.has_quorum(settings_.voters) == ours_has_quorum ? preferred : !ours_has_quorum;
    return !estimate_ && (settings_.role != ClockRole::candidate || better_than_ours);
  }
  if (would_demote(offered) || is_implausible(source)) return false;
  if (leading_) return outranks(offered, claim_.reign, settings_.profile.election);
  if (is_stock() || provisional()) return true;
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

Duration Election::takeover_patience() const { return kPatientTakeover + 2 * settings_.profile.grace; }

bool Election::takeover_is_ordered(LocalTime now) const { return now - takeover_waits_since_ < takeover_patience(); }

void Election::order_takeover(LocalTime now) {
  if (leads_with_time()) return;
  takeover_ordered_at_ = takeover_waits_since_ = now;
}

void Election::review_takeover(LocalTime now) {
  if (leads_with_time() || !takeover_is_ordered(now)) {
    takeover_waits_since_ = now - kLongAgo;
  } else if (now - takeover_ordered_at_ < kLongestWaitForTime && !is_fit_to_take_over(now)) {
    takeover_waits_since_ = now;
  }
}

bool Election::is_fit_to_take_over(LocalTime now) const {
  if (!source_ || !estimate_ || only_guesses()) return false;
  // After a long cut it may still hold its old estimate, with which it would lose at once and spend the order.
  if (now - estimate_->uncertainty.linked_at >= graced(kHoldoverWarrant)) return false;
  // With software stamps no wait would bring it nearer, and there is no lock to lose.
  return has_adopted(*estimate_) || (source_->neighbour->link().has_coarse_stamps() && !has_a_guess());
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
  if (takeover_is_ordered(now) && is_fit_to_take_over(now) && !clearing) {
    // Just after a measurement, when what it inherits is at its best.
    if (estimate_->uncertainty.as_of > takeover_ordered_at_ || now - takeover_ordered_at_ > kTakeoverDelay) return true;
  }
  // A successor that was not backed would at once give way again to a leader that is.
  const bool would_win = !claim_.reign.backed || now - estimate_->confirmed_at <= graced(kLease);
  if (would_win && should_replace_failing_leader(now)) return true;
  if (is_stock()) return would_win && qualified_ && own_dataset() < claim_.reign.leader && !stays_back(clearing, now);
  return claim_.reign.office == LeaderKind::acting && now - had_grandmaster_at_ >= takeover_delay();
}

/// In a stock election, the better dataset waits while a change of leader would cost the plant its lock, or move it to
/// a copy of show time that is still noisy.
bool Election::stays_back(bool is_clearing, LocalTime now) const {
  if (claim_.reign.office != LeaderKind::grandmaster) return false;
  if (has_failed_ || passed_over_in_ == claim_.reign.id) return true;
  if (claim_.reign.is_stock() || !source_->neighbour->link().could_give_a_lock()) return false;
  if (estimate_->uncertainty.inherited > kLockedNs) return links_good_since_ > now;  // nobody is locked yet
  if (is_clearing || !is_fit_to_take_over(now)) return true;
  return estimate_->uncertainty.distance(1s) > kLockedNs && links_good_since_ > now - 2 * kFailing;
}

/// A backup must have reason to think that it would do better. Under noise on every link, its own may merely recover
/// first, or be good for a moment. Behind switches that forward PTP, its only link is the one to the leader, and then
/// it is enough that this link was good before. If it never was, either end may be at fault, so the backup tries once.
bool Election::should_replace_failing_leader(LocalTime now) const {
  if (!claim_.reign.failing) return false;
  if (links_good_since_ <= now - 2 * kFailing) return true;
  if (claim_.steps_removed != 1) return false;
  if (well_followed_ == claim_.reign.id) return true;
  return !has_led_failing_ && source_ && source_->neighbour->link().could_give_a_lock() && tenure(now) >= 2 * kFailing;
}

/// A successor's rate must be good too, as the whole plant will take that on.
Duration Election::takeover_delay() const {
  if (estimate_->uncertainty.distance(1s) > kLockedNs / 2) return kLongestTakeoverDelay;
  return claim_.cost < kTroubleCost ? kTakeoverDelay : 2 * kTakeoverDelay;
}

bool Election::may_set_clock(LocalTime now) const {
  return !is_stock() || (had_grandmaster() && (leading_ || (source_ && source_has_settled(now))));
}

/// False while the source is a stock boundary clock that may not have stepped to its grandmaster's time yet.
bool Election::source_has_settled(LocalTime now) const {
  if (!source_->neighbour->is_stock() || source_->neighbour->claim().steps_removed == 0) return true;
  return now - std::max(since_, source_->neighbour->stepped_at().value_or(since_)) >= kStockSettling;
}

Duration Election::listening() const {
  if (!is_stock()) return kListening;
  return std::max(kStockListening, kStockSilentIntervals * settings_.profile.announce_interval() + kListening);
}

/// It has heard show time too briefly, or over too bad a path, to set its clock by. That is nothing to lead with, or to
/// hold on to.
bool Election::only_guesses() const {
  if (clock_set_ || !estimate_) return false;
  // This part already plays by that guess, and waiting for a better one would leave it without a grandmaster.
  if (last_reign_.is_guess && links_good_since_ != LocalTime::never()) return false;
  return has_a_guess();
}

bool Election::has_a_guess() const {
  // Nobody else's provisional time is surer, and on noisy links a finer rate would come too late for an election.
  const double guess_ppb = provisional() ? 4 * kGuessPpb : kGuessPpb;
  return estimate_->uncertainty.distance() + estimate_->uncertainty.surprise > kGuessNs ||
         estimate_->uncertainty.rate_variance > square(guess_ppb);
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
  if (leading_ || !patience()) return LocalTime::never();
  const LocalTime timeout = leader_heard_at_ + *patience();
  if (estimate_ && listens_until_ > timeout) return listens_until_;
  return settings_.role == ClockRole::candidate && path_lost_at_ ? std::min(timeout, *path_lost_at_ + graced(kNoPath))
                                                                 : timeout;
}

void Election::follow(const Source& source, LocalTime now) {
  const AnnounceData& upstream = source.neighbour->claim();
  const bool same_time = estimate_ && upstream.reign.id == last_reign_.id;
  const bool confirmed = same_time && !provisional();  // a slower path may not know that yet
  if (leading_ && claim_.reign.failing && upstream.reign.predecessor == claim_.reign.id &&
      own_dataset() < upstream.reign.leader) {
    has_failed_ = true;
    ++failures_;
  }
  // A grandmaster that gives up a time of its own must learn the running one, as it does at power-up.
  if (provisional() && !same_time && !upstream.reign.provisional) qualified_ = false;
  if (upstream.reign.backed) took_stale_time_ = false;
  if ((upstream.reign.id & kFoundingBits) != founding_ && is_stale(source)) took_stale_time_ = true;
  // That handover may have been ordered after an order that has waited here for long.
  const Duration waited = now - takeover_ordered_at_;
  if (!same_time && upstream.reign.predecessor != 0 && waited >= takeover_patience() &&
      may_have_begun_within(upstream.reign.id, waited, source.estimate.timeline.show_time(now)))
    takeover_waits_since_ = now - kLongAgo;
  enter(upstream.reign, now);
  leading_ = false;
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
  if (links_good_since_ <= now) well_followed_ = upstream.reign.id;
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
  offered.timeline = estimate_->timeline;
  offered.uncertainty = estimate_->uncertainty;
  offered.uncertainty.inherited = std::max(inherited, estimate_->uncertainty.inherited);
  source_->second_opinion = {};
  source_->agreeing.reset();
}

void Election::enter(const LeaderTerm& reign, LocalTime now) {
  if (reign.id != last_reign_.id) keep_former(now);
  const bool lapsed = now - leader_heard_at_ >= graced(kLeaderTimeout);
  // After an early takeover, the old leader's last pulses may still come round by a slow path.
  if (reign.id != last_reign_.id && estimate_ && (lapsed || (leading_ && path_lost_at_))) {
    deposed_ = {last_reign_.id, estimate_->timeline.show_time(now), now + 2 * graced(kLease)};
  }
  if (reign.id != last_reign_.id || reign.office != last_reign_.office || (lapsed && !reign.has_time())) {
    since_ = now;
    // Grandmasters that learn an acting leader's time together are ready together. If the best began again under the
    // first to succeed, it would take over just as the plant had locked.
    const bool goes_on = !lapsed && last_reign_.office == LeaderKind::acting && !last_reign_.is_stock() &&
                         reign.office == LeaderKind::grandmaster && !reign.is_stock() &&
                         reign.provisional == last_reign_.provisional;
    if (!goes_on) learning_since_ = now;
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
  leading_ = false;
  quorum_lease_.reset();
  source_.reset();
  claim_.reign = {.leader = {.clock_class = 255, .identity = settings_.identity}};
  claim_.steps_removed = 0;
  claim_.cost = relay_cost();
  path_.clear();
  path_.append(settings_.identity);
}

void Election::lead(LocalTime now, TermId predecessor) {
  const bool is_ordered = source_ && takeover_is_ordered(now);
  stand_by();
  leading_ = true;
  proposal_held_since_.reset();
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
    if (last_reign_.failing || is_ordered) estimate_->confirmed_at = std::max(estimate_->confirmed_at, confirmed_at);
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
    claim_.reign.has_every_switch = last_reign_.has_every_switch;
    claim_.reign.has_rival = last_reign_.has_rival;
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
  // A stock election listens for so long that a proposal's quorum may already have outlasted any rival's holdover.
  const bool has_no_rival =
      is_stock() && proposal_held_since_ && now - *proposal_held_since_ >= graced(kHoldoverWarrant);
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
  if (!claim_.reign.backed) note_switches(false);
}

// A time is founded only for a device to play by. Grandmasters that come up before their trunks would otherwise found
// one among themselves, and with their quorum force it on a plant that has been playing.
//
// The time is confirmed as soon as every voter holds it. A voter that is missing may be alive, with an older time. So a
// mere quorum confirms it only with the first lock, in pulse(), and until then the older time would win.
void Election::take_votes(const VoteCollector::Result& votes, LocalTime now) {
  claim_.reign.support = votes.support;
  last_reign_.has_rival = claim_.reign.has_rival = votes.has_rival;
  if (!estimate_ && votes.has_listened) listened_for_ = claim_.reign.id;
  if (!estimate_) note_proposals_quorum(votes, now);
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
  note_switches(votes.has_every_switch);
  if (votes.pledged && quorum_lease_->acclaim(*votes.pledged, now)) pulse(now);
}

void Election::note_proposals_quorum(const VoteCollector::Result& votes, LocalTime now) {
  const bool is_held = votes.confirmed && votes.support > 0;
  if (!is_held || now - claim_.estimate.confirmed_at >= graced(kLease)) proposal_held_since_.reset();
  if (is_held && !proposal_held_since_) proposal_held_since_ = now;
}

void Election::confirm(LocalTime sent, LocalTime now) {
  const bool held = quorum_lease_->held(now);
  quorum_lease_->confirm(sent, now);
  if (!quorum_lease_->held(now)) return;
  seniority_ = claim_.reign.seniority = std::max(seniority_, estimate_->timeline.show_time(sent));
  if (!held) pulse(now);
}

void Election::check_invariants() const {
  CORVANE_ASSERT(!leading_ || !source_);
  CORVANE_ASSERT(quorum_lease_.has_value() == (leading_ && estimate_));
  CORVANE_ASSERT((claim_.reign.office == LeaderKind::vacant) == (!leading_ && !source_));
  CORVANE_ASSERT(!claim_.reign.has_time() || estimate_);
  CORVANE_ASSERT(!leading_ || settings_.role == ClockRole::candidate || claim_.reign.office == LeaderKind::acting);
  CORVANE_ASSERT(!clock_set_ || (estimate_ && !provisional()));
}

void Election::wake(LocalTime now) {
  stand_by();
  last_reign_.leader = {};
  leader_heard_at_ = leaders_heard_since_ = had_grandmaster_at_ = now;
}

void Election::listen_again(bool has_only_our_switches, LocalTime now) {
  if (!is_stock() || settings_.role != ClockRole::candidate) return;
  wake(now);
  last_reign_.id = 0;
  qualified_ = false;
  listening_since_ = now;
  listens_until_ = now + (has_only_our_switches ? graced(kListening) : listening());
}

ClockIdentity Election::grandmaster(LocalTime now) const {
  // While one path gives way to another, the leader is still the leader.
  if (claim_.reign.office == LeaderKind::vacant && now - leader_heard_at_ >= graced(kLeaderTimeout)) return 0;
  const LeaderKind office = last_reign_.office;
  const bool is_spared = proposes_briefly_ || listened_for_ == last_reign_.id;
  const bool has_listened = tenure(now) >= kListening && (is_spared || now - listening_since_ >= listening());
  const bool elected =
      office == LeaderKind::grandmaster || led_by_default() || (office == LeaderKind::proposed && has_listened);
  return elected ? last_reign_.leader.identity : 0;
}

bool Election::has_listened_for_others(LocalTime now) const {
  const LocalTime since = settings_.role == ClockRole::candidate ? listening_since_ : leaders_heard_since_;
  return is_stock() && !leading_ && !estimate_ && now - since >= listening();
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
