#include "timing/election_policy.hpp"

#include <algorithm>

namespace corvane::timing {
namespace {

constexpr Duration kStockListening = 2500ms;  // AES67 announces every two seconds

/// A stock port that comes up, or loses its master, is silent for up to four Announce intervals.
constexpr int kStockSilentIntervals = 4;

/// A stock boundary clock announces a new grandmaster at once, and steps its own clock only some Syncs later.
constexpr Duration kStockSettling = 3s;

}  // namespace

/// A working grandmaster stays in the lead, and other makers' clocks are ignored.
class Election::QuorumPolicy final : public Policy {
 public:
  explicit QuorumPolicy(const Election& election) : election_(election) {}

  Duration listening() const override { return kListening; }
  bool founds_without_devices() const override { return false; }
  bool refuses_stale_leaders() const override { return true; }
  bool hands_over_unordered() const override { return false; }
  bool may_set_clock(LocalTime) const override { return true; }
  bool has_listened_for_others(LocalTime) const override { return false; }
  std::optional<Dataset> candidacy() const override { return std::nullopt; }
  std::optional<Duration> listening_after_return(bool) const override { return std::nullopt; }
  bool rules_out_rivals(LocalTime) const override { return false; }

  bool displaces_leader(bool, bool, LocalTime now) const override {
    return election_.claim().reign.office == LeaderKind::acting &&
           now - election_.had_grandmaster_at_ >= election_.takeover_delay();
  }

 private:
  const Election& election_;
};

/// The best dataset leads (IEEE 1588 9.3.4), once that clock holds the running time.
class Election::StockPolicy final : public Policy {
 public:
  explicit StockPolicy(const Election& election) : election_(election), learning_since_(election.since_) {}

  Duration listening() const override {
    return std::max(kStockListening,
                    kStockSilentIntervals * election_.settings_.profile.announce_interval() + kListening);
  }
  bool founds_without_devices() const override { return true; }
  bool refuses_stale_leaders() const override { return false; }
  bool hands_over_unordered() const override { return true; }

  bool may_set_clock(LocalTime now) const override {
    return election_.had_grandmaster() && (election_.leading() || (election_.source() && source_has_settled(now)));
  }

  bool has_listened_for_others(LocalTime now) const override {
    const LocalTime since = is_grandmaster() ? election_.listening_since_ : election_.leaders_heard_since_;
    return !election_.leading() && !election_.estimate() && now - since >= listening();
  }

  std::optional<Dataset> candidacy() const override {
    return qualified_ ? std::optional(election_.own_dataset()) : std::nullopt;
  }

  std::optional<Duration> listening_after_return(bool has_only_our_switches) const override {
    if (!is_grandmaster()) return std::nullopt;
    return has_only_our_switches ? election_.graced(kListening) : listening();
  }

  bool rules_out_rivals(LocalTime now) const override {
    return proposal_held_since_ && now - *proposal_held_since_ >= election_.graced(kHoldoverWarrant);
  }

  bool displaces_leader(bool would_win, bool is_clearing, LocalTime now) const override {
    return would_win && qualified_ && election_.own_dataset() < election_.claim().reign.leader &&
           !stays_back(is_clearing, now);
  }

  void note_followed(LocalTime now) override {
    if (!is_grandmaster() || !election_.estimate() || election_.only_guesses() || !source_has_settled(now)) return;
    qualified_ |= election_.led_by_default() ? election_.tenure(now) >= listening()
                                             : now - learning_since_ >= election_.takeover_delay();
  }
  void note_leading_as_grandmaster() override { qualified_ = true; }
  void note_time_given_up() override { qualified_ = false; }

  // Grandmasters that learn an acting leader's time together are ready together. If the best began again under the
  // first to succeed, it would take over just as the plant had locked.
  void note_new_term(const LeaderTerm& term, bool last_lapsed, LocalTime now) override {
    const LeaderTerm& last = election_.last_reign_;
    const bool goes_on = !last_lapsed && last.office == LeaderKind::acting && !last.is_stock() &&
                         term.office == LeaderKind::grandmaster && !term.is_stock() &&
                         term.provisional == last.provisional;
    if (!goes_on) learning_since_ = now;
  }

  void note_proposal() override { proposal_held_since_.reset(); }

  void note_votes_for_proposal(const VoteCollector::Result& votes, LocalTime now) override {
    const bool is_held = votes.confirmed && votes.support > 0;
    if (!is_held || now - election_.claim().estimate.confirmed_at >= election_.graced(kLease))
      proposal_held_since_.reset();
    if (is_held && !proposal_held_since_) proposal_held_since_ = now;
  }

 private:
  bool is_grandmaster() const { return election_.settings_.role == ClockRole::candidate; }

  /// False while the source is a stock boundary clock that may not have stepped to its grandmaster's time yet.
  bool source_has_settled(LocalTime now) const {
    const Neighbour& source = *election_.source()->neighbour;
    if (!source.is_stock() || source.claim().steps_removed == 0) return true;
    return now - std::max(election_.since_, source.stepped_at().value_or(election_.since_)) >= kStockSettling;
  }

  /// The better dataset waits while a change of leader would cost the plant its lock, or move it to a copy of show time
  /// that is still noisy.
  bool stays_back(bool is_clearing, LocalTime now) const {
    const LeaderTerm& term = election_.claim().reign;
    const GrandmasterHealth& health = election_.health_;
    const Uncertainty& uncertainty = election_.estimate()->uncertainty;
    if (term.office != LeaderKind::grandmaster) return false;
    if (health.yields_to(term.id)) return true;
    if (term.is_stock() || !election_.source()->neighbour->link().could_give_a_lock()) return false;
    if (uncertainty.inherited > kLockedNs) return !health.has_good_link();  // nobody is locked yet
    if (is_clearing || !election_.is_fit_to_take_over(now)) return true;
    return uncertainty.distance(1s) > kLockedNs && !health.has_had_good_link_for(2 * GrandmasterHealth::kFailing, now);
  }

  const Election& election_;
  bool qualified_ = false;    ///< this grandmaster holds the plant's time well enough to lead with it
  LocalTime learning_since_;  ///< it has been learning the present time
  std::optional<LocalTime> proposal_held_since_;  ///< by a quorum, without a break
};

std::unique_ptr<Election::Policy> Election::Policy::of(const Election& election) {
  if (election.settings_.profile.election == ElectionKind::stock) return std::make_unique<StockPolicy>(election);
  return std::make_unique<QuorumPolicy>(election);
}

}  // namespace corvane::timing
