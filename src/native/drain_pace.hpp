// Decides how long a node's log thread sleeps between looks at the queues of records.
#pragma once

#include <algorithm>
#include <span>

#include "base/time.hpp"

namespace corvane::native {

class DrainPace {
 public:
  static constexpr Duration kBusyInterval = 10ms;

  /// While no queue would fill by over a quarter in that time.
  static constexpr Duration kQuietInterval = 80ms;

  /// What one thread has written since the last look, and what its queue holds.
  struct Fill {
    std::size_t records = 0;
    std::size_t room = 0;
  };

  explicit DrainPace(Duration quiet_interval = kQuietInterval) : quiet_interval_(quiet_interval) {}

  Duration interval() const { return quiet_looks_ < kLooksBeforeQuiet ? kBusyInterval : quiet_interval_; }

  /// Control comes first. A lane can take over the other's work at any instant, so each needs room for both.
  void note(std::span<const Fill> threads) {
    std::size_t of_lanes = 0;
    for (const Fill& lane : threads.subspan(1)) of_lanes += lane.records;
    const bool is_quiet =
        has_room(threads.front(), threads.front().records) &&
        std::ranges::all_of(threads.subspan(1), [&](const Fill& lane) { return has_room(lane, of_lanes); });
    quiet_looks_ = is_quiet ? std::min(quiet_looks_ + 1, kLooksBeforeQuiet) : 0;
  }

 private:
  /// A stalled lane writes nothing either, and its backlog comes next.
  static constexpr int kLooksBeforeQuiet = 50;

  bool has_room(const Fill& queue, std::size_t records) const {
    return 4 * records * static_cast<std::size_t>(quiet_interval_ / interval()) < queue.room;
  }

  Duration quiet_interval_;
  int quiet_looks_ = 0;
};

}  // namespace corvane::native
