// The count of voters where other makers' clocks stand in the way, and pass no ballots on.
//
// In a stock election each voter also sends its vote to every host, outside PTP, so that switches forward it as they do
// any multicast. Each host then counts for itself whether most voters follow its own grandmaster.
#pragma once

#include <vector>

#include "timing/extensions.hpp"

namespace corvane::timing {

class StockVoteCollector {
 public:
  StockVoteCollector(const Settings& settings, LocalTime boot);

  /// The time that this clock has, and from which grandmaster. That is zero while it has none.
  void follow(ClockIdentity leader, const Timeline& time);

  /// This clock's vote, which it counts too. Empty if it has nothing to say.
  std::optional<StockVote> cast(const Electorate& electorate, LocalTime now);

  /// False if the vote is a recording, or was cast by another time. `declaration` is the serial that came with it.
  bool hear(const StockVote& vote, ClockIdentity sender, std::uint32_t declaration, LocalTime now);

  /// True if no rival can have a quorum before this clock's status is next judged.
  bool has_quorum(const Electorate& electorate, LocalTime now);

 private:
  struct Heard {
    ClockIdentity leader = 0;
    LocalTime counts_until;
    std::uint32_t declaration = 0;
  };

  /// A backup may serve one network under its own name, with the time that it follows on the other.
  ClockIdentity true_leader(LocalTime now) const;

  const Settings& settings_;
  ClockIdentity leader_ = 0;
  Timeline time_;
  Heard own_;  ///< this clock may have voted just before it lost power
  Heard of_leader_;
  Heard of_lone_clock_;  ///< see Electorate::stands_alone()
  std::vector<Heard> by_seat_;
  VoterSet votes_;
};

}  // namespace corvane::timing
