// What a clock tells its neighbours: whom it follows, by which path, and what it takes show time to be.
#pragma once

#include <algorithm>
#include <array>
#include <span>

#include "timing/estimate.hpp"
#include "timing/leader_term.hpp"

namespace corvane::timing {

/// The clocks that time has come through, from the leader on (IEEE 1588 16.2).
class PathTrace {
 public:
  static constexpr std::size_t kLongest = 39;

  std::span<const ClockIdentity> clocks() const { return std::span(clocks_).first(size_); }
  bool full() const { return size_ == kLongest; }
  bool contains(ClockIdentity clock) const { return std::ranges::find(clocks(), clock) != clocks().end(); }

  void clear() { size_ = 0; }
  void append(ClockIdentity clock) { clocks_.at(size_++) = clock; }

 private:
  std::array<ClockIdentity, kLongest> clocks_{};
  std::size_t size_ = 0;
};

/// Names a pulse by the leader's oscillator at the moment of sending. Only the leader reads it as a time.
using Pulse = Instant<struct PulseBase>;

/// A step costs 1. One through a host costs more, and one over a failing link more than any way round it.
inline constexpr int kHostCost = 32;
inline constexpr int kTroubleCost = 256;
inline constexpr int kHighestCost = 0x7fff;

struct AnnounceData {
  LeaderTerm reign;
  Pulse pulse;
  std::uint16_t steps_removed = 0;
  std::uint16_t cost = 0;          ///< of its path
  Estimate estimate;               ///< in terms of the claimant's oscillator
  wire::ptp::TimeProperties time;  ///< it travels in an Announce's own fields, and not in our TLV
};

}  // namespace corvane::timing
