// A leader's right to say that its time is show time, which it has only while it holds most of the votes.
//
// Another leader may have held them before, and that one's followers may still be saying locked or holdover. So a
// leader that gains the votes goes on carrying the error that it came in with until those claims have run out,
// or until every device has pledged to make none.
#pragma once

#include <optional>

#include "timing/estimate.hpp"

namespace corvane::timing {

/// What a device promises by answering a leader that carries an inherited error.
enum class Pledge : std::uint8_t {
  no_lock,      ///< for a small error: not to say locked under another leader, for a lease
  no_holdover,  ///< for a large one: nor to say holdover without a quorum, for a holdover's warrant
};

class QuorumLease {
 public:
  /// Continues `inherited`, which is all that this clock knew of show time as it took office.
  /// `rivals_end` is the predecessor's, if that one was still waiting to vouch for a newly founded time.
  QuorumLease(const Estimate& inherited, double drift_ppb, Duration grace = {},
              std::optional<LocalTime> rivals_end = {});

  /// Most voters have answered the pulse sent at `sent`.
  void confirm(LocalTime sent, LocalTime now);

  /// The predecessor has stood down, and its voters may answer this leader without waiting for their leases.
  void release(LocalTime now) { released_at_ = now; }

  /// Every device has answered it. True when that lets the inherited error go now.
  bool acclaim(LocalTime sent, LocalTime now);

  /// Changes show time's rate from `now` on.
  void steer(const Steer& steer, LocalTime now);

  /// What to tell the plant in a pulse sent now.
  const Estimate& pulse(LocalTime now);

  bool held(LocalTime now) const { return held_until_ && now < *held_until_; }

  /// When the inherited error will be dropped, if the votes hold.
  LocalTime clears_at() const { return clears_at_; }

  /// While a large inherited error is carried: when the last holdover under any other time runs out.
  std::optional<LocalTime> rivals_end() const { return rivals_end_; }

 private:
  Estimate estimate_;
  double drift_ppb_;
  Duration grace_;
  bool steers_ = false;
  std::optional<Pledge> pledges_;  ///< what a device's answer to any of its pulses so far has promised
  LocalTime rival_locks_end_;
  std::optional<LocalTime> rivals_end_;
  std::optional<LocalTime> released_at_;
  std::optional<LocalTime> held_until_;
  LocalTime clears_at_ = LocalTime::never();
};

}  // namespace corvane::timing
