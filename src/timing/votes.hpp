// Votes: short leases to one leader, which travel up as sets of voters so that none is counted twice.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/bytes.hpp"
#include "timing/announce_data.hpp"

namespace corvane::timing {

/// A bitmap that touches only the stretch that is in use, as a switch's voters are mostly numbered together.
class VoterSet {
 public:
  explicit VoterSet(std::uint16_t voters) : bits_((voters + 7u) / 8) {}

  void clear();
  void insert(std::uint16_t voter);
  bool contains(std::uint16_t voter) const {
    return voter / 8u < bits_.size() && (bits_[voter / 8] >> voter % 8 & 1) != 0;
  }

  /// Adds the voters in `bits`, which start at byte `first`. Any beyond the show's number are left out.
  void merge(std::size_t first, Bytes bits);
  void merge(const VoterSet& other) { merge(other.first(), other.bits()); }

  std::size_t first() const { return first_; }
  Bytes bits() const { return Bytes(bits_).subspan(first_, end_ - first_); }
  std::uint16_t size() const { return size_before(bits_.size()); }

  /// How many are in the bytes before `end`.
  std::uint16_t size_before(std::size_t end) const;

  /// How many have a lower number than `voter`.
  std::uint16_t size_below(std::uint16_t voter) const;

 private:
  std::vector<std::uint8_t> bits_;
  std::size_t first_ = 0;
  std::size_t end_ = 0;
};

/// Where the pledges begin in a ballot, in bytes.
constexpr std::size_t pledges_at(std::uint16_t voters) { return (voters + 7u) / 8; }

/// An empty set with room for a show's votes, and for as many pledges as fit in a datagram beside a declaration.
inline VoterSet ballot_places(const Settings& settings) {
  return VoterSet(
      static_cast<std::uint16_t>(std::max<int>(settings.voters, 2 * kMostVotersToDeclare + 8 - settings.voters)));
}

/// Each of `voters` has answered `pulse` of `reign`, or a later one. That stays true however late it is heard.
struct Ballot {
  TermId reign = 0;
  Pulse pulse;
  VoterSet voters;
  bool has_device = false;     ///< a device follows the reign, voter or not. Told only to a reign that has no time yet
  bool released = false;       ///< the leader of the reign's predecessor has stood down
  bool hears_rival = false;    ///< a clock hears of a leader whose quorum is of other voters
  bool has_listened = false;   ///< a clock that follows this proposal has listened for a time, for long enough
  bool doubts_voters = false;  ///< a clock's disk shows that the show has had other voters than the leader's

  void open(TermId id);

  /// Counts `other` in, if it is for the same reign and no older than `since`.
  void count(const Ballot& other, Pulse since);
};

/// One voter's word: after a vote it votes for nobody else for kLease.
class Lease {
 public:
  /// It may have voted just before it lost power.
  explicit Lease(LocalTime boot, Duration grace = {}) : held_(kHeld + grace), free_at_(boot + held_) {}

  /// Whether the voter may answer this pulse. If so, it is bound by having done so.
  bool vote(TermId reign, Pulse pulse, LocalTime now);

  /// The leader of `reign` has stood down, so a vote for that reign binds no more.
  void release(TermId reign, LocalTime now);

  LocalTime free_at() const { return free_at_; }
  Duration length() const { return held_; }

 private:
  /// The leader measures the lease on another oscillator.
  static constexpr Duration kHeld = kLease + 1ms;

  Duration held_;
  TermId reign_ = 0;
  Pulse pulse_;
  LocalTime free_at_;
};

}  // namespace corvane::timing
