// A model of a neighbour's free-running oscillator against ours, learned from delay exchanges (IEEE 1588 11.3).
//
// Neither oscillator is ever steered, so a link's model owes nothing to any other link or to who leads. All the links
// of a chain settle at once, none amplifies another's noise, and a spare one is ready the moment that it is needed.
//
// An exchange goes through the classifier to the estimator. The error budget says how far to trust the result.
#pragma once

#include <optional>

#include "timing/agreeing_exchanges.hpp"
#include "timing/cabling_query.hpp"
#include "timing/link_error_budget.hpp"
#include "timing/reputation.hpp"

namespace corvane::timing {

/// A neighbour's oscillator. For a stock clock, which does not show its oscillator, the time that it serves.
using PeerTime = Instant<struct PeerBase>;

/// One stamped message each way, in either order.
struct Exchange {
  PeerTime they_sent;
  LocalTime we_received;
  LocalTime we_sent;
  PeerTime they_received;
};

/// One stamped message from the neighbour.
struct TimedSync {
  PeerTime they_sent;
  LocalTime we_received;
};

class Link {
 public:
  Link(const Settings& settings, const PortSettings& port);
  Link(const Link&) = delete;
  Link& operator=(const Link&) = delete;

  /// Takes the settings of an edited show. What has been measured stays.
  void reconfigure(const Settings& settings, const PortSettings& port, ClockIdentity neighbour);

  void add(const Exchange& exchange);

  /// Takes a Sync that no Delay_Req may follow.
  void add(const TimedSync& sync);

  /// True if the last such Sync was beyond the model's bound. Only an exchange can tell a small step from a queue.
  bool is_contradicted() const { return estimator_.is_contradicted(); }

  /// No exchange can be made to tell which, so the bound must cover a step.
  void admit_contradiction() { estimator_.admit_contradiction(); }

  /// Takes the exchange that was made to tell which. It can widen the bound, but never moves the model.
  void check(const Exchange& exchange);

  /// The neighbour's oscillator has a new origin. What is known of the cable stays.
  void forget_oscillator() {
    estimator_.stop();
    classifier_.forget_origin();
  }

  /// True when the neighbour's time is further from the model than any delay or error could have put it.
  bool has_stepped(const Exchange& exchange) const;

  /// True when the Sync is well beyond what has_stepped() allows. Only an exchange can tell a step from a queue.
  bool may_have_stepped(const TimedSync& sync) const;

  /// Another neighbour altogether.
  void forget_everything(const PortSettings& port, ClockIdentity neighbour);

  /// What the hardware at the two ends does to the stamps.
  void set_stamps(const StampQuality& ours, const StampQuality& theirs);
  void set_own_stamps(const StampQuality& ours) { set_stamps(ours, their_stamps_); }

  /// What to remember of the link, and what the disk or the far end remembers.
  RoundTrip round_trip() const;
  void recall(RoundTrip remembered);
  void recall_from_far_end(RoundTrip remembered);

  /// False if this clock's show does not place the neighbour behind the port.
  bool is_listed() const { return is_listed_; }

  /// What the neighbour's show says of the cables. It counts only while this clock's own says nothing.
  void take_far_ends_cabling(const CablingAnswer& answer);

  /// True while the round trip is the shortest that is remembered or accepted.
  bool has_not_grown() const;

  /// Empty unless the link is being measured, and its round trip has held still.
  std::optional<Surplus> surplus(LocalTime now) const;

  /// Accepts the round trip if its whole surplus is `accepted`, which the crew has accepted on another path.
  void accept_if_explained(Duration accepted, LocalTime now);

  /// What the far end remembers, while it names another venue. That may be this one, so a longer round trip is doubted.
  void set_other_venues_memory(RoundTrip remembered) { facts_.shortest_elsewhere = remembered.shortest_ns; }

  /// The crew's word that the cable is sound with the round trip that it has now. A longer one is doubted again.
  void accept(LocalTime now);

  /// The plant has moved. What was learnt or accepted of the cable elsewhere no longer holds.
  void change_venue(LocalTime now);

  /// By how much the round trip has grown, if it is steady and the growth is costing this link its trust. Else zero.
  Duration untrusted_growth() const;

  double shortest_round_trip() const { return classifier_.delay().least(); }
  const Fit& fit() const { return estimator_.fit(); }
  DelayFilter& delay() { return classifier_.delay(); }
  Reputation& reputation() { return reputation_; }
  const Reputation& reputation() const { return reputation_; }
  ProvenPathError& conviction() { return conviction_; }

  /// When something last made the round trip. Empty when nothing has, and then there is no model.
  std::optional<LocalTime> last_exchange() const {
    return estimator_.has_started() ? std::optional(estimator_.last().at) : std::nullopt;
  }

  /// Turns an estimate that is in terms of the neighbour's oscillator into one in terms of ours.
  Estimate translate(const Estimate& theirs) const;

  /// True when the link is by itself too uncertain for a lock.
  bool is_poor(LocalTime now) const { return estimator_.error_at(now) + budget().hidden_in_shortest() > kLockedNs; }

  /// True while it is uncertain for the sake of noise that has stopped.
  bool is_recovering() const { return classifier_.noise().has_ended(); }

  /// False if its stamps are of a kind that is always poor.
  bool could_give_a_lock() const { return !is_blind() && !has_coarse_stamps(); }
  /// True if either end says that its stamps alone keep it from adopting the other's time closely.
  bool has_coarse_stamps() const { return nanoseconds(facts_.stamps.noise) >= kAdoptedNs / 2; }
  /// True when the latest round trip alone shows that the link is of no use, even to a sample clock.
  bool is_far_too_long() const {
    return budget().unexplained(estimator_.last().round_trip - estimator_.last().slack) > kHoldoverNs;
  }

  bool is_blind() const { return facts_.is_blind(); }

  /// A model of the link, and in nanoseconds how wrong it is likely to be at `now`. It is the main one, unless bad
  /// stamps have made a simpler one better. Not for a bound.
  struct Likely {
    Fit fit;
    double error = 0;
  };
  Likely likeliest(LocalTime now) const;

  /// Turns a timeline that is in terms of the neighbour's oscillator into one in terms of ours, anchored at the same
  /// instant.
  Timeline translate(const Timeline& theirs, const Fit& fit) const;

  /// False when the stamps have told of an oscillator that cannot be. Nothing can be translated then.
  bool is_credible() const;

 private:
  LinkErrorBudget budget() const { return {facts_, classifier_, estimator_}; }
  void take_cabling(const PortSettings& port, ClockIdentity neighbour);
  void declare_cable(std::optional<Cabling> cabling, Duration calibration);
  void look_for_cable(const Exchange& exchange);
  void use_cable();
  void choose_filter();
  void declare_noise();
  void forget_delay(std::uint16_t acceptances);
  bool is_at_shortest(LocalTime now) const;
  LinkSample sample_of(const Exchange& exchange) const;
  LocalTime to_local(PeerTime theirs, const Fit& fit) const;
  double offset_by(const TimedSync& sync) const;

  LinkFacts facts_;
  StampQuality their_stamps_;
  bool is_listed_ = true;
  Duration show_noise_;
  FilterKind show_filter_;  ///< the filter that the show asks for
  double drift_ppb_;
  std::optional<Cabling> declared_cabling_;
  double declared_calibration_;
  bool lacks_cable_ = false;  ///< the round trip is too short for the declared one
  double calibration_;        ///< in use
  std::int64_t origin_ = 0;   ///< the first offset, so that the rest fit a double
  ExchangeClassifier classifier_;
  LinkEstimator estimator_;
  AgreeingExchanges agreeing_;
  ProvenPathError conviction_;
  Reputation reputation_;
};

}  // namespace corvane::timing
