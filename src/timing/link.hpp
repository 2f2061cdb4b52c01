// A model of a neighbour's free-running oscillator against ours, learned from delay exchanges (IEEE 1588 11.3).
//
// Neither oscillator is ever steered, so a link's model owes nothing to any other link or to who leads. All the links
// of a chain settle at once, none amplifies another's noise, and a spare one is ready the moment that it is needed.
#pragma once

#include <optional>

#include "timing/agreeing_exchanges.hpp"
#include "timing/delay_filter.hpp"
#include "timing/estimate.hpp"
#include "timing/kalman.hpp"
#include "timing/noise_meter.hpp"
#include "timing/path_change_detector.hpp"
#include "timing/reputation.hpp"
#include "timing/round_trip.hpp"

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

class Link {
 public:
  Link(const Settings& settings, const PortSettings& port);

  /// Takes the settings of an edited show. What has been measured stays.
  void reconfigure(const Settings& settings, const PortSettings& port, ClockIdentity neighbour);

  void add(const Exchange& exchange);

  /// The neighbour's oscillator has a new origin. What is known of the cable stays.
  void forget_oscillator() {
    started_ = false;
    noise_.forget_origin();
  }

  /// True when the neighbour's time is further from the model than any delay or error could have put it.
  bool has_stepped(const Exchange& exchange) const;

  /// Another neighbour altogether.
  void forget_everything(const PortSettings& port, ClockIdentity neighbour);

  /// What the hardware at the two ends does to the stamps.
  void set_stamps(const StampQuality& ours, const StampQuality& theirs);

  /// What to remember of the link, and what the far end or the disk remembers.
  RoundTrip round_trip() const;
  void recall(RoundTrip remembered);

  /// What the far end remembers, while it names another venue. That may be this one, so a longer round trip is doubted.
  void set_other_venues_memory(RoundTrip remembered) { shortest_elsewhere_ = remembered.shortest_ns; }

  /// The crew's word that the cable is sound with the round trip that it has now. A longer one is doubted again.
  void accept(LocalTime now);

  /// The plant has moved. What was learnt or accepted of the cable elsewhere no longer holds.
  void change_venue(LocalTime now);

  /// By how much the round trip has grown, if it is steady and the growth is costing this link its trust. Else zero.
  Duration untrusted_growth() const;

  double shortest_round_trip() const { return delay_.least(); }
  const Fit& fit() const { return estimator_.fit(); }
  DelayFilter& delay() { return delay_; }
  Reputation& reputation() { return reputation_; }
  const Reputation& reputation() const { return reputation_; }
  ProvenPathError& conviction() { return conviction_; }

  /// When something last made the round trip. Empty when nothing has, and then there is no model.
  std::optional<LocalTime> last_exchange() const { return started_ ? std::optional(last_.at) : std::nullopt; }

  /// Turns an estimate that is in terms of the neighbour's oscillator into one in terms of ours.
  Estimate translate(const Estimate& theirs) const;

  /// True when the link is by itself too uncertain for a lock.
  bool is_poor(LocalTime now) const { return error_at(now) + hidden_in_shortest() > kLockedNs; }

  /// True while it is uncertain for the sake of noise that has stopped.
  bool is_recovering() const { return noise_.has_ended(); }

  /// False if its stamps are of a kind that is always poor.
  bool could_give_a_lock() const { return !is_blind() && !has_coarse_stamps(); }
  /// True if either end says that its stamps alone keep it from adopting the other's time closely.
  bool has_coarse_stamps() const { return nanoseconds(stamps_.noise) >= kAdoptedNs / 2; }
  /// True when the latest round trip alone shows that the link is of no use, even to a sample clock.
  bool is_far_too_long() const { return unexplained(last_.round_trip - last_.slack) > kHoldoverNs; }

  /// True when even the shortest round trip may be all one way. Through a transparent clock, a kernel's late stamps are
  /// so seldom lucky on every link at once that the shortest proves little.
  bool is_blind() const { return blind_ || stamps_.far_from_wire || (switches_between_ > 0 && stamps_.lateness > 0ns); }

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
  struct Sample {
    LocalTime at;
    double offset = 0;  ///< from origin_, were the path symmetric
    double round_trip = 0;
    double slack = 0;  ///< of the round trip
    NoiseMeter::Point inward;
    NoiseMeter::Point outward;
  };

  void take_cabling(const PortSettings& port, ClockIdentity neighbour);
  void choose_filter();
  void declare_noise();
  void forget_delay(std::uint16_t acceptances);
  bool is_at_shortest(LocalTime now) const;
  double growth() const;
  Sample sample_of(const Exchange& exchange) const;
  void learn_noise(const Sample& sample);
  double unlearned_variance() const;
  double hidden_by_noise() const;
  double variance_of(const Sample& sample) const;
  void start(const Sample& sample, double excess);
  void take_short(const Sample& sample, bool afresh);
  void take_direct(const Sample& sample, double excess);
  void take_delayed(const Sample& sample, double excess);
  void follow_detour(const Sample& sample);
  double unwitnessed_shift();
  void add_straying(Uncertainty& path) const;
  double shared_wander(const Coast& theirs) const;
  void take_by_luck(const Sample& sample, double excess);
  void take_on_trust(const Sample& sample, double excess);
  void take_stray(const Sample& sample, double excess);
  void measure(const Sample& sample, double skew, double variance, double doubt);
  void update(const Measurement& measurement);
  double unconfirmed_jump() const;
  double residual(const Sample& sample) const { return sample.offset - estimator_.fit().offset_at(sample.at); }
  double coasting_variance(const Fit& fit, LocalTime time) const;
  double calm_rate_variance() const;
  double error_at(LocalTime time) const;
  double one_way() const;
  double hidden_in_shortest() const;
  double unexplained(double round_trip) const;
  LocalTime to_local(PeerTime theirs, const Fit& fit) const;

  int switches_between_;
  Duration show_noise_;
  StampQuality stamps_;       ///< of both ends together
  double declared_error_;     ///< of a stamp
  double declared_variance_;  ///< of an offset, from the stamps alone
  double stamp_error_;        ///< the same two, with the noise that has been learned
  double variance_;
  double scatter_ = 0;     ///< the variance of an offset, going by the last few round trips alone
  double ratio_told_ = 1;  ///< the noise that the estimator was last told of
  Duration heat_lag_{};    ///< how much longer heat can hide in that noise than in the declared one
  double calibration_;
  double uncalibrated_;
  bool blind_;                     ///< even the shortest round trip may be all one way
  std::optional<Cabling> cabled_;  ///< what the show accounts for, if it knows the way to this neighbour
  double drift_ppb_;
  double wander_ppb_;
  FilterKind show_filter_;  ///< the filter that the show asks for
  Kalman estimator_;
  NoiseMeter noise_;
  DelayFilter delay_;
  AgreeingExchanges agreeing_;
  std::uint16_t acceptances_ = 0;
  std::int32_t shortest_elsewhere_ = RoundTrip::kUnknown;
  ProvenPathError conviction_;
  Reputation reputation_;

  bool started_ = false;
  std::int64_t origin_ = 0;  ///< the first offset, so that the rest fit a double
  Sample last_;
  LocalTime started_at_;
  LocalTime measured_at_;

  double doubt_ = 0;          ///< the asymmetry that may have got into the model, as of then
  double surprise_ = 0;       ///< of the latest measurement
  double lag_ = 0;            ///< of the model behind the latest measurement, as far as heat could explain that
  double lately_ = 0;         ///< a short average of the small excesses, which no single sample shows
  double lasting_ = 0;        ///< a long average of the same, in which noise has cancelled
  double skew_variance_ = 0;  ///< of the skews that even passages have left in the model
  Coast coast_;               ///< through the latest of those
  PathChangeDetector passage_;

  /// A longer round trip that holds still: what it does to the offset, and how well that is known.
  struct Detour {
    double round_trip = 0;
    double skew = 0;
    double doubt = 0;
    int samples = 1;    ///< that have agreed with it, one after the other
    bool even = false;  ///< it came the same both ways
  };
  std::optional<Detour> detour_;

  /// The course that the oscillators have kept since the round trip was last at its shortest.
  struct Witness {
    std::optional<Fit> first;
    Fit older;
    Fit newer;
    bool departed = false;  ///< the model has left `older` by more than wander explains
    bool expired = false;   ///< wander alone may by now have hidden too much
    double shift = 0;       ///< the most that may have passed from one direction to the other, in ns
    double strayed = 0;     ///< from `first`, with its sign, and not yet counted in `shift`
  };
  std::optional<Witness> witness_;

  /// A change of course that the model has followed, and that too few measurements have confirmed yet.
  struct Jump {
    Fit from;
    int confirmations = 0;
  };
  std::optional<Jump> jump_;
};

}  // namespace corvane::timing
