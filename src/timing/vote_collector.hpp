// Gathers the votes that pass through a clock: its own, and those that its neighbours have gathered.
#pragma once

#include <optional>
#include <span>

#include "timing/port.hpp"

namespace corvane::timing {

/// Other makers' boundary clocks pass no ballots on, and tell no device whether a leader has a quorum.
bool serves_only_stock_clocks(std::span<const Port> ports, LocalTime now);

/// True if the leader knows that another box has been given this voter's seat.
bool has_been_replaced(const Settings& settings, const LeaderTerm& reign);

class VoteCollector {
 public:
  VoteCollector(const Settings& settings, LocalTime boot);

  /// A follower's ballot for the reign in `claim`. True when it says more than the last one that was sent.
  bool gather(const AnnounceData& claim, std::span<const Port> ports, LocalTime now);
  const Ballot& ballot() const { return ballot_; }
  /// After a change of the settings' voters. The lease stands.
  void reset_ballot() { ballot_ = {.voters = ballot_places(settings_)}; }

  void note_sent();

  /// To be called before each gathering or count.
  void follow(const Electorate& electorate) {
    may_vote_ = electorate.seats().may_vote() && !settings_.withholds_vote;
    declaration_ = electorate.declaration().serial;
    has_only_a_file_ = electorate.seats().has_only_a_file();
    doubts_voters_ = electorate.seats().knows_of_other_voters();
  }

  void set_listened(bool has_listened) { has_listened_ = has_listened; }

  /// When a vote that is being held back by an earlier lease can be cast.
  LocalTime next_vote() const { return waiting_ ? lease_.free_at() : LocalTime::never(); }

  /// What this device's pledges (see Pledge) forbid: to say locked under `reign`, and to say holdover without a quorum.
  /// A device may have given either just before it lost power.
  bool is_pledged_against(TermId reign, LocalTime now) const;
  bool has_pledged_to(TermId reign) const { return reign == pledged_to_; }
  bool needs_quorum(LocalTime now) const;

  struct Result {
    std::uint16_t support = 0;
    std::optional<LocalTime> confirmed;  ///< when the latest pulse that most voters answered was sent
    std::optional<LocalTime> unanimous;  ///< and the latest that every voter did
    std::optional<LocalTime> pledged;    ///< and the latest that every device pledged to
    bool has_device = false;
    bool released = false;
    bool has_rival = false;
    bool has_listened = false;
    bool doubts_voters = false;
  };

  /// A leader's count.
  Result count(const AnnounceData& claim, const Electorate& electorate, std::span<const Port> ports, LocalTime now);

 private:
  bool may_have_pledged() const { return settings_.pledgers.own.has_value(); }
  void vote(const AnnounceData& claim, LocalTime now);
  void collect(const AnnounceData& claim, std::span<const Port> ports, Pulse since, LocalTime now);

  const Settings& settings_;
  Lease lease_;
  TermId last_led_ = 0;
  TermId pledged_to_ = 0;
  TermId released_ = 0;  ///< the last reign whose predecessor it has heard to have stood down
  LocalTime release_heard_at_;
  LocalTime pledged_until_;
  LocalTime no_lock_until_;  ///< for the longest pledge that it may have given before it lost power
  LocalTime no_holdover_until_;
  LocalTime leader_heard_at_;
  LocalTime joined_at_;  ///< when it began to hear a leader, after a time of hearing none
  bool may_vote_ = true;
  std::uint32_t declaration_ = 0;
  LocalTime led_since_;
  bool has_only_a_file_ = false;
  bool doubts_voters_ = false;
  bool has_listened_ = false;
  bool abstaining_ = false;
  bool waiting_ = false;
  Ballot ballot_;

  struct Summary {
    TermId reign = 0;
    Pulse pulse;
    std::uint16_t voters = 0;
    bool has_device = false;
    bool released = false;
  };
  Summary sent_;
};

}  // namespace corvane::timing
