// The state decision (IEEE 1588 9.3.3): whether this clock follows, waits or leads, and so what it claims.
#pragma once

#include <memory>
#include <optional>

#include "base/random.hpp"
#include "timing/election_state.hpp"
#include "timing/grandmaster_health.hpp"
#include "timing/holdover.hpp"
#include "timing/quorum_lease.hpp"
#include "timing/selection.hpp"
#include "timing/takeover_order.hpp"
#include "timing/vote_collector.hpp"

namespace corvane::timing {

class Election {
 public:
  /// `calendar` is the time of day at `boot`, and serves only to found show time.
  Election(const Settings& settings, const Holdover& holdover, LocalTime boot, ShowTime calendar, Random random);
  Election(const Election&) = delete;
  Election& operator=(const Election&) = delete;
  ~Election();

  /// For a grandmaster, before each decision.
  void note_links(LinkQuality links, bool has_only_our_switches, LocalTime now);

  /// Given the best that any neighbour offers.
  void decide(const std::optional<Source>& best, LocalTime now);

  /// While leading: sends a pulse, and takes the answers to earlier ones.
  void pulse(LocalTime now);
  void take_votes(const VoteCollector::Result& votes, LocalTime now);

  /// For a grandmaster with a reference: a better time to found show time by, and a new rate while it leads with one.
  void set_calendar(const Timeline& calendar) { calendar_ = calendar; }
  void steer(const Steer& steer, LocalTime now) { quorum_lease_->steer(steer, now); }

  void note_clock_set() { clock_set_ = true; }

  /// This clock did not run for a while, so whatever it led has been given up for dead.
  void wake(LocalTime now);

  /// In a stock election: other clocks may have moved on without this one, so it must hear them before it leads again.
  /// Switches of ours tell it of a leader at once, so it waits less if all its cables lead to such.
  void listen_again(bool has_only_our_switches, LocalTime now);

  /// In a stock election: this grandmaster's dataset, once it holds the plant's time well enough to lead with it.
  std::optional<Dataset> candidacy() const;

  /// An operator's orders.
  void order_takeover(LocalTime now);
  void order_founding(LocalTime now) { founding_ordered_at_ = now; }

  /// Whether it holds its leader's time well enough to obey an order to take over.
  bool is_fit_to_take_over(LocalTime now) const;

  Dataset own_dataset() const;
  const AnnounceData& claim() const { return claim_; }
  const PathTrace& path() const { return path_; }
  const Deposed& deposed() const { return deposed_; }
  bool leading() const { return state_ == ElectionState::proposing || leads_with_time(); }
  bool leads_with_time() const { return state_ == ElectionState::leading; }
  const std::optional<Source>& source() const { return source_; }

  /// Zero under an acting leader of our own, and under a proposal that is still new.
  ClockIdentity grandmaster(LocalTime now) const;

  ClockIdentity last_leader() const { return last_reign_.leader.identity; }

  /// Empty until this clock has known show time. Without a source, the last that it knew.
  const std::optional<Estimate>& estimate() const { return estimate_; }

  /// What it knew under an earlier grandmaster. While that one's warrant lasts, it may be the better proof.
  const std::optional<Estimate>& former() const { return former_; }

  /// The reign that estimate() came from.
  TermId reign() const { return last_reign_.id; }

  /// The kFoundingBits of estimate()'s time. Zero if that is not known.
  TermId founding() const { return estimate_ ? founding_ : 0; }

  /// No quorum answers its leader now, but one answered its time later than any time that this clock has left.
  bool has_latest_time_unbacked() const { return !claim_.reign.backed && !took_stale_time_; }

  /// Whether it was a grandmaster's, and not an acting leader's.
  bool had_grandmaster() const { return last_reign_.office == LeaderKind::grandmaster; }

  /// True while estimate() is from a stock clock that leads by default. Each network may have one, with its own time.
  bool led_by_default() const { return last_reign_.is_led_by_default(); }

  /// True while estimate() has come by way of a stock clock, which says nothing of any quorum.
  bool led_by_stock_clock() const { return last_reign_.is_stock(); }

  /// Whether estimate() is a time to set the clock by. It is not while a better one may be about to replace it.
  bool may_set_clock(LocalTime now) const;

  /// True while no quorum has confirmed estimate(). Devices play by such a time, but no clock is set by it.
  bool provisional() const { return last_reign_.provisional; }

  /// Whether the leader behind estimate() knew of another, with a quorum of other voters.
  bool had_rival() const { return last_reign_.has_rival; }

  /// Whether that leader had heard from a clock whose disk knows of other voters.
  bool had_doubted_voters() const { return last_reign_.has_doubted_voters; }

  /// True if this grandmaster could found a time by now, had it not given way to a better one's proposal. For any other
  /// clock, if it has heard proposals and no time for as long.
  bool has_listened_for_others(LocalTime now) const;

  /// For how long it has followed or led the present reign.
  Duration tenure(LocalTime now) const { return now - since_; }

  /// Aborts if the state contradicts itself.
  void check_invariants() const;

  /// When decide() and pulse() are next needed, if nothing is heard.
  LocalTime next_decision() const;
  LocalTime extra_pulse() const { return quorum_lease_ ? quorum_lease_->clears_at() : LocalTime::never(); }

 private:
  class Policy;
  class QuorumPolicy;
  class StockPolicy;

  void on(ElectionEvent event);
  Duration graced(Duration limit) const { return limit + settings_.profile.grace; }
  bool accepts(const Source& source) const;
  bool is_stale(const Source& source) const;
  bool is_implausible(const Source& source) const;
  bool would_demote(const LeaderTerm& offered) const;
  bool should_succeed(LocalTime now) const;
  bool should_replace_failing_leader(LocalTime now) const;
  Duration takeover_delay() const;
  bool only_guesses() const;
  bool has_a_guess() const;
  std::optional<Duration> patience() const;
  void succeed(LocalTime now);
  void follow(const Source& source, LocalTime now);
  Estimate better_of(const Estimate& kept, const Estimate& offered, LocalTime now) const;
  void keep_course(LocalTime now);
  void enter(const LeaderTerm& reign, LocalTime now);
  void keep_former(LocalTime now);
  void stand_by();
  void drop_leader();
  void lead(LocalTime now, TermId predecessor = 0);
  void found(LocalTime now);
  void confirm(LocalTime sent, LocalTime now);
  void end_provisional() { last_reign_.provisional = claim_.reign.provisional = false; }
  std::uint16_t relay_cost() const;

  const Settings& settings_;
  const Holdover& holdover_;
  Timeline calendar_;
  Random random_;

  AnnounceData claim_;
  PathTrace path_;
  std::optional<Source> source_;
  std::optional<Estimate> estimate_;
  std::optional<Estimate> former_;

  ElectionState state_ = ElectionState::standby;
  bool clock_set_ = false;
  bool proposal_heard_ = false;
  bool has_only_our_switches_ = false;
  bool proposes_briefly_ = false;  ///< it has given up a guess, and its switches would tell it at once of any leader
  std::optional<TermId> listened_for_;  ///< its proposal, once a clock that follows that has listened
  LocalTime listens_until_;
  LocalTime listening_since_;  ///< for a time. Stock clocks hear nothing of proposals, so those do not interrupt it
  GrandmasterHealth health_;
  std::optional<QuorumLease> quorum_lease_;  ///< while it leads with show time
  ShowTime seniority_;                       ///< of the time that this clock holds
  LeaderTerm last_reign_;                    ///< that this clock followed or led
  TermId founding_ = 0;
  bool took_stale_time_ = false;  ///< as a stock election may, and no quorum has answered that time since
  Deposed deposed_;
  LocalTime since_;
  LocalTime had_grandmaster_at_;
  LocalTime leader_heard_at_;
  LocalTime leaders_heard_since_;          ///< one or another, with no long lull
  LocalTime inherited_heard_at_;           ///< when the leader last said that it carries an inherited error
  std::optional<LocalTime> path_lost_at_;  ///< while no neighbour offers any leader
  std::optional<LocalTime> confirmed_guess_dropped_at_;
  TakeoverOrder takeover_;
  LocalTime founding_ordered_at_;
  std::unique_ptr<Policy> policy_;
};

}  // namespace corvane::timing
