// Gathers the votes that pass through a clock: its own, and those that its neighbours have gathered.
#pragma once

#include <optional>
#include <span>

#include "timing/port.hpp"
#include "timing/vigil.hpp"

namespace corvane::timing {

class Poll {
 public:
  Poll(const Settings& settings, LocalTime boot);

  /// A follower's ballot for the reign in `claim`, which it has followed for `tenure`.
  /// True when it says more than the last one that was sent.
  bool gather(const Claim& claim, Duration tenure, std::span<const Port> ports, LocalTime now);
  const Ballot& ballot() const { return ballot_; }
  void note_sent();

  /// When a vote that is being held back by an earlier lease can be cast.
  LocalTime next_vote() const { return waiting_ ? lease_.free_at() : LocalTime::never(); }

  /// A vote for a leader that still carries an inherited error is also a pledge: not to say locked under any other
  /// while the lease lasts. A voter may have given one just before it lost power.
  bool is_pledged_against(ReignId reign, LocalTime now) const;

  struct Result {
    std::uint16_t support = 0;
    std::optional<LocalTime> confirmed;  ///< when the latest pulse that most voters answered was sent
    std::optional<LocalTime> acclaimed;  ///< and the latest that every device did
  };

  /// A leader's count. A proposal needs every voter, until the vigil is over.
  Result count(const Claim& claim, std::span<const Port> ports, LocalTime now);

 private:
  void vote(const Claim& claim, LocalTime now);
  void collect(const Claim& claim, std::span<const Port> ports, Pulse since, LocalTime now);

  const Settings& settings_;
  Lease lease_;
  Vigil vigil_;
  ReignId pledged_to_ = 0;
  LocalTime pledged_until_;
  bool abstaining_ = false;
  bool waiting_ = false;
  Ballot ballot_;

  struct Summary {
    ReignId reign = 0;
    Pulse pulse;
    std::uint16_t voters = 0;
  };
  Summary sent_;
};

}  // namespace corvane::timing
