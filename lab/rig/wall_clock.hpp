// The kernel stamps datagrams on the host's wall clock, which anyone may step. This turns such stamps into true time.
#pragma once

#include <sys/socket.h>

#include <array>
#include <functional>
#include <optional>

#include "rig/rig_clock.hpp"

namespace corvane::rig {

using WallTime = Instant<struct WallBase>;

/// What the wall clock, as it is set just now, would have read at `epoch`. It is exact, and only a step changes it.
WallTime wall_time_at(HostTime epoch);

/// Room for the control messages that bring a stamp.
struct alignas(cmsghdr) StampSpace {
  std::array<std::uint8_t, 128> bytes;
};

std::optional<WallTime> stamp_of(const msghdr& message);

/// A stamp does not say on which side of a step it was taken. So after a step, none counts as exact until every
/// socket has been emptied.
class WallClock {
 public:
  /// Gives the wall clock's reading at true time zero.
  using Origin = std::function<WallTime()>;

  explicit WallClock(Origin origin, RigClock rig = RigClock({}))
      : rig_(rig), read_origin_(std::move(origin)), origin_(read_origin_()), former_(origin_) {}

  /// To be called after collecting stamps, and before translating them. True when it finds a step.
  bool check();

  /// Bracket each pass over the sockets. It is `emptied` when it left nothing in any of them.
  void begin_pass() { stepped_in_pass_ = false; }
  void end_pass(bool emptied) { doubted_ = doubted_ && (stepped_in_pass_ || !emptied); }

  /// For a stamp that is known to be later than the last step.
  TrueTime translate(WallTime stamp) const { return rig_.at(rig_.epoch() + (stamp - origin_)); }

  /// Nothing while a stamp may be from before a step.
  std::optional<TrueTime> exactly(std::optional<WallTime> stamp) const;

  /// Good enough for a frame that is not being timed, and never later than `now`.
  TrueTime roughly(std::optional<WallTime> stamp, TrueTime now) const;

 private:
  RigClock rig_;  ///< only for its correction
  Origin read_origin_;
  WallTime origin_;
  WallTime former_;
  bool doubted_ = true;  ///< since the sockets are older than this process
  bool stepped_in_pass_ = false;
};

}  // namespace corvane::rig
