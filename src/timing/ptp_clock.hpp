// One node's whole part in the timing hierarchy. Messages, stamps and time go in; messages and a timeline come out.
#pragma once

#include <vector>

#include "timing/election.hpp"
#include "timing/holdover.hpp"
#include "timing/lock.hpp"
#include "timing/management.hpp"
#include "timing/reference.hpp"
#include "timing/sample_clock_sync.hpp"
#include "timing/steering.hpp"
#include "timing/stock_vote_collector.hpp"
#include "timing/vote_collector.hpp"

namespace corvane::timing {

class PtpClock {
 public:
  /// `calendar` is the time of day at `boot`. `entropy` is different at each power-up.
  PtpClock(Settings settings, LocalTime boot, ShowTime calendar, std::uint64_t entropy, Transmitter& transmitter);
  PtpClock(const PtpClock&) = delete;

  /// False when the message is malformed.
  bool on_message(PortId port, const wire::Datagram& datagram, LocalTime arrived);
  void on_departure(PortId port, Ticket ticket, LocalTime departed);
  void on_carrier(PortId port, bool up);
  void set_stamp_quality(PortId port, const StampQuality& quality);

  /// Only with settings for which can_change_live() is true.
  void reconfigure(const Settings& settings);

  const Settings& settings() const { return settings_; }

  /// Of the hardware, to tell this box from any other that runs as the same node.
  void set_serial(std::uint64_t serial) { electorate_.seats().set_serial(serial); }

  /// With keys, it signs what it sends, and takes nothing unsigned for a clock of the show's.
  void set_keys(std::vector<Key> keys) { writer_.set_keys(std::move(keys)); }

  /// An operator's orders to a grandmaster: to take the lead, and to confirm a provisional time without a quorum.
  void order_takeover(LocalTime now);
  bool can_take_over(LocalTime now) const { return election_.leads_with_time() || election_.is_fit_to_take_over(now); }
  void order_founding(LocalTime now);

  /// An operator's word, to any clock, that the voters which it cannot reach have no power.
  void declare_missing_voters_off(LocalTime now);

  /// An operator's order to any clock: to be set again, as at a restart, instead of slewing.
  void order_set_clock();

  /// The hardware's clock has been set since power-up, and runs along `timeline`. So it is slewed onto show time.
  void inherit(const Timeline& timeline) { inherited_ = timeline; }

  /// How far the estimate that the sample clock was last steered by may be from the leader's time.
  Duration estimate_error() const { return clock_sync_.own_error(); }

  /// Whether its estimate is too near to show time to be of another time. The clock may still be slewing to that.
  bool knows_show_time() const;

  /// Which time it is on, whether or not a quorum vouches for that: 16 bits of the founding, and 16 of the reign.
  /// Zero unless its estimate is near a leader of ours.
  std::uint32_t time_name() const;
  bool has_latest_time_unbacked() const { return election_.has_latest_time_unbacked(); }

  /// Then no quorum rules out a second time.
  bool follows_stock_clock() const { return election_.claim().reign.is_stock(); }

  /// For the disk, and from it.
  void list_round_trips(LinkMemory& into) const;
  void recall_round_trips(const LinkMemory& stored);

  /// For the controller, and from it.

  /// The serial of the declaration that it holds, or zero.
  std::uint32_t declaration() const { return electorate_.declaration().serial; }

  /// The crew's word that the cable at `port`, or else every cable, is sound; and the growth that is waiting for it.
  void accept_cable(std::optional<PortId> port, LocalTime now);
  Duration untrusted_growth(PortId port, LocalTime now) const { return ports_[port].untrusted_growth(now); }

  /// For a grandmaster that has a reference: a reading, once in each interval; an operator's word that it is sound.
  void on_reference(const ReferenceReading& reading);
  void accept_reference();
  ReferenceStatus reference_status() const { return reference_ ? reference_->status() : ReferenceStatus{}; }

  struct Turn {
    LocalTime next;        ///< when it next needs one
    bool steered = false;  ///< timeline() has changed
    bool judged = false;   ///< status() may have changed
  };
  Turn run(LocalTime now);

  /// Steers the converters' clock. It is due after a turn that was judged, and when a neighbour has sent a course.
  void steer_samples(SampleClock& samples, LocalTime now);
  bool has_heard_course() const { return clock_sync_.has_news(); }

  /// False until the node may play. A provisional time counts, though timeline() is still empty.
  bool has_time() const { return best_time_.has_value(); }

  const std::optional<Timeline>& timeline() const { return steering_.timeline(); }

  const wire::ptp::TimeProperties& time_properties() const { return election_.claim().time; }
  const ClockStatus& status() const { return lock_.status; }

  /// As of the last turn that was judged.
  const PortFault& fault(PortId port) const { return ports_[port].fault(); }

  /// Whether a clock beyond `port` hears this one, and is heard.
  bool is_answered(PortId port, LocalTime now) const { return ports_[port].is_answered(now); }

 private:
  /// The parts of a claim that neighbours must hear of at once.
  struct Gist {
    TermId reign = 0;
    LeaderKind office = LeaderKind::vacant;
    bool backed = false;
    bool held = false;
    bool released = false;
    bool provisional = false;
    bool failing = false;
    bool has_rival = false;
    bool inherits = false;
    bool disputed = false;
    ClockIdentity parent = 0;
    std::uint16_t cost = 0;
    std::uint32_t declaration = 0;
    std::uint16_t declared_on = 0;  ///< up to a few, so that a cut just after the order hides none of them
    std::uint32_t seats = 0;

    bool operator==(const Gist&) const = default;
  };

  void take(const News& news, LocalTime at);
  void decide(LocalTime now);
  void hear_vote(const Extensions& said, ClockIdentity sender, LocalTime arrived);
  void review_quorum(LocalTime now);
  void review_seats(LocalTime now);
  void review_faults(LocalTime now);
  bool take_pulse(LocalTime now);
  void follow_reference(LocalTime now);
  void count_votes(LocalTime now);
  void talk(bool pulse, LocalTime now);
  bool steer(LocalTime now);
  Duration best_times_error(LocalTime now) const;
  Duration best_times_doubt(LocalTime now) const;
  Duration leeway_of(const SampleClock& samples, LocalTime now) const;
  bool time_to_set(const Estimate& estimate, LocalTime now) const;
  Duration time_waited(LocalTime now) const;
  bool votes_outside_ptp() const {
    return settings_.profile.election == ElectionKind::stock && settings_.role != ClockRole::boundary;
  }
  bool lacks_quorum() const;
  bool has_rival() const;
  bool cut_off(LocalTime now) const;
  Gist gist() const;
  void check_invariants() const;

  Settings settings_;
  Holdover holdover_;
  Election election_;
  Electorate electorate_;
  VoteCollector poll_;
  StockVoteCollector stock_poll_;
  MessageWriter writer_;
  std::vector<Port> ports_;
  LinkMemory elsewhere_;  ///< from the disk, of another venue. This clock may have started from an old file
  Selection selection_;
  std::optional<Reference> reference_;
  Steering steering_;
  std::optional<Timeline> inherited_;
  std::optional<Timeline> best_time_;  ///< which the clock is steered towards. It jumps when the leader's time does
  std::optional<LocalTime> heard_time_at_;  ///< when the election first had an estimate
  std::optional<SampleClock::Target> last_target_;
  TermId last_targets_founding_ = 0;
  Hysteresis hysteresis_;
  BoundFloor bound_floor_;
  SampleClockSync clock_sync_{settings_};
  Lock lock_;
  Management management_;

  bool lacks_stock_quorum_ = false;
  std::optional<LocalTime> rival_heard_at_;  ///< while nothing ruled one out

  // What the next run() has to do.
  bool undecided_ = true;
  bool wave_arrived_ = false;
  bool ballot_grew_ = false;
  bool set_again_ = false;
  std::vector<PortId> synced_;
  LocalTime count_at_ = LocalTime::never();
  LocalTime pulse_at_;
  LocalTime due_;

  LocalTime pulsed_at_;
  Pulse passed_on_;
  LocalTime ran_at_;
  Gist told_;
};

}  // namespace corvane::timing
