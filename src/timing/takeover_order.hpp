// An operator's order that this grandmaster take the lead, and how long that order stands.
#pragma once

#include <optional>

#include "timing/estimate.hpp"
#include "timing/leader_term.hpp"

namespace corvane::timing {

class TakeoverOrder {
 public:
  TakeoverOrder(const Profile& profile, LocalTime boot)
      : profile_(profile), given_at_(boot - kLongAgo), waits_since_(boot - kLongAgo) {}

  void give(LocalTime now) { given_at_ = waits_since_ = now; }
  void cancel(LocalTime now) { waits_since_ = now - kLongAgo; }

  /// After each decision. The order's wait does not run while the clock `lacks_time` to lead with.
  void review(bool lacks_time, LocalTime now);

  /// The clock has begun to follow `term`, whose time reads `time`.
  void note_new_leader(const LeaderTerm& term, ShowTime time, LocalTime now);

  bool stands(LocalTime now) const { return now - waits_since_ < patience(); }
  LocalTime given_at() const { return given_at_; }

 private:
  Duration patience() const;

  const Profile& profile_;
  LocalTime given_at_;
  LocalTime waits_since_;  ///< the order, or when the clock last had no time to obey it with
};

}  // namespace corvane::timing
