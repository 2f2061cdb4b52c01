// Finds a delayed unmute that a later mute has overtaken. A rack can tell that only until it restarts, and only of
// requests that do nothing else. See journal/dated-mutes.md.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "control/leader/mirror.hpp"

namespace corvane::control {

class LateUnmutes {
 public:
  /// For each operation that is queued. The crew gave it no later than `given`.
  void note(const proto::Op& op, LocalTime given);

  /// Whether `op` would lift a mute that the crew gave after it. `time` is the show time at `now`.
  bool is_overtaken(const proto::Op& op, LocalTime given, const Mirror& mirror, std::optional<ShowTime> time,
                    LocalTime now) const;

  /// Whether only the show time can tell that, since `op` would lift a mute that an earlier leader took.
  bool needs_time(const proto::Op& op, const Mirror& mirror) const;

 private:
  std::map<RequestKey, LocalTime> given_;  ///< of the requests that mute or unmute
  std::deque<RequestKey> in_order_;
};

}  // namespace corvane::control
