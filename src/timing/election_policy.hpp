// The rules in which the show's own election and a stock one differ. docs/design/timing.md describes both.
#pragma once

#include <optional>

#include "timing/election.hpp"

namespace corvane::timing {

/// A proposal stands for this long before it can succeed: enough to hear of a running show, or of a better proposal.
inline constexpr Duration kListening = 5 * kInterval;

class Election::Policy {
 public:
  /// The policy that the show asks for.
  static std::unique_ptr<Policy> of(const Election& election);
  virtual ~Policy() = default;

  /// For how long a grandmaster listens for a running show before it founds a time.
  virtual Duration listening() const = 0;

  /// Whether a proposal that has listened founds a time, though no device follows it.
  virtual bool founds_without_devices() const = 0;

  /// Whether a clock with a confirmed time refuses a leader that a quorum answered less recently.
  virtual bool refuses_stale_leaders() const = 0;

  /// Whether a grandmaster takes the lead from the working leader that it follows, with no order. It `would_win` if
  /// that leader would give way, and `is_clearing` while a change of leader would cost the plant its lock.
  virtual bool displaces_leader(bool would_win, bool is_clearing, LocalTime now) const = 0;

  /// Whether a leader that is displaced so releases its voters, as at an ordered handover.
  virtual bool hands_over_unordered() const = 0;

  /// See the Election's methods of these names.
  virtual bool may_set_clock(LocalTime now) const = 0;
  virtual bool has_listened_for_others(LocalTime now) const = 0;
  virtual std::optional<Dataset> candidacy() const = 0;

  /// For how long a grandmaster whose cables have all come back must listen before it leads again, if it must.
  virtual std::optional<Duration> listening_after_return(bool has_only_our_switches) const = 0;

  /// Whether a proposal's quorum has already outlasted any rival's holdover.
  virtual bool rules_out_rivals(LocalTime now) const = 0;

  // What happens to the clock, for a policy that keeps state.
  virtual void note_followed(LocalTime /*now*/) {}
  virtual void note_leading_as_grandmaster() {}
  virtual void note_time_given_up() {}
  virtual void note_new_term(const LeaderTerm& /*term*/, bool /*last_lapsed*/, LocalTime /*now*/) {}
  virtual void note_proposal() {}
  virtual void note_votes_for_proposal(const VoteCollector::Result& /*votes*/, LocalTime /*now*/) {}
};

}  // namespace corvane::timing
