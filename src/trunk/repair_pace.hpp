// How fast a trunk may ask for repeats: a share of what its path has lately delivered, which gives way to new data.
//
// Other trunks use the same line, and nobody knows its rate. So repeats are background traffic, as in LEDBAT (RFC
// 6817): they speed up while new data comes as promptly as before, and slow down when it queues or is dropped.
#pragma once

#include <cstdint>
#include <optional>

#include "base/time.hpp"

namespace corvane::trunk {

class RepairPace {
 public:
  explicit RepairPace(Duration patience);

  /// A new piece has come, or a probe on an idle line, after so long in queues.
  void note_delay(Duration queued);

  void note_sent(std::uint64_t pieces) { period_.sent += pieces; }

  /// A new piece is missing, and not just out of order.
  void note_loss() { ++period_.missing; }

  /// Begins a turn.
  void advance(LocalTime now, Duration round_trip);

  /// True if one more repeat may be asked for in this turn.
  bool take();

  /// The same, for a piece whose earlier repeat may be on its way. Such copies get only a little of what is spare.
  bool take_for_a_copy();

 private:
  /// What has been seen since the share was last reviewed.
  struct Period {
    LocalTime began;
    Duration least_delay = Duration::max();
    std::uint64_t sent = 0;
    std::uint64_t missing = 0;
    bool was_short = false;  ///< of allowance
  };

  void watch_loss(const Period& period);
  void watch_queue(Duration delay, double length, LocalTime now, Duration feedback);
  void review(LocalTime now, Duration round_trip);

  Duration most_queueing_;
  double pieces_per_second_ = 0;        ///< of new data
  double share_ = 1;                    ///< repeats for each new piece
  Duration delay_before_{};             ///< what new data met before repeats could add to it
  Duration jitter_{};                   ///< the most by which that has lately fallen at once, which a queue does not
  std::optional<LocalTime> drain_due_;  ///< by when a queue that repeats have made must be under `drain_to_`
  Duration drain_to_{};
  double loss_ = 0;         ///< the share of new data that has lately been lost
  double loss_before_ = 0;  ///< the same while repeats were few
  double pieces_since_cut_ = 0;
  bool has_made_a_queue_ = false;
  std::optional<LocalTime> backlog_began_;
  LocalTime cut_shows_at_;  ///< when new data will have met the latest cut of the share
  double allowance_ = 0;
  double allowance_for_copies_ = 0;
  LocalTime advanced_;
  Period period_;
};

}  // namespace corvane::trunk
