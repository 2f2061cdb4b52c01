// How long a plant that has no show time waits for its missing voters before it founds one without them.
//
// A voter that does not answer may be alive behind a cut, and playing by the time from before a power cut. It can
// neither step to a new time nor play while it is far from it. So it gets all the time that `status` can spare.
#pragma once

#include <optional>

#include "base/time.hpp"

namespace corvane::timing {

/// Each voter keeps its own, so that time spent in settling on one proposal counts towards it.
class Vigil {
 public:
  void note_proposal(LocalTime now) {
    if (!goes_on(now)) since_ = now;
    latest_ = now;
  }

  bool is_over(LocalTime now) const { return goes_on(now) && now - since_ >= kLength; }

 private:
  /// Of the 10 s that a plant has to lock in, the votes take up to 1 s and the lock over 2 s.
  static constexpr Duration kLength = 6s;

  /// Longer than it takes for one proposal to give way to another.
  static constexpr Duration kLongestBreak = 3s;

  bool goes_on(LocalTime now) const { return latest_ && now - *latest_ < kLongestBreak; }

  LocalTime since_;
  std::optional<LocalTime> latest_;
};

}  // namespace corvane::timing
