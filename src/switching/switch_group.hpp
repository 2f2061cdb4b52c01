// The switches of one process, and the turn that takes a frame across all of them.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "switching/hardware.hpp"

namespace corvane::switching {

/// For one thread. It reads no clock and never waits.
class SwitchGroup {
 public:
  /// Since the start, in frames.
  struct Totals {
    std::uint64_t in = 0;
    std::uint64_t out = 0;
    std::uint64_t overflowed = 0;
    std::uint64_t went_round = 0;  ///< the queue, since the host had held up this switch or the one before it
    std::uint64_t refused = 0;     ///< from hosts that sent too fast
    std::uint64_t demoted = 0;     ///< of streams that sent faster than the show says
    std::uint64_t malformed = 0;
    std::uint64_t port_losses = 0;  ///< see ports::Port::losses()
  };

  struct Turn {
    TrueTime next;  ///< when another is wanted, if nothing more comes
    bool had_media = false;
    std::optional<TrueTime> stopped_at;  ///< in a backlog. The next turn is wanted at once, and was due then
  };

  /// Opens every port and disk. The poller outlives the group.
  static Result<std::unique_ptr<SwitchGroup>> open(std::vector<SwitchPlan> plans, const MakeHardware& make_hardware,
                                                   ports::Poller& poller, TrueTime now);
  ~SwitchGroup();

  /// Plays every queue up to `present`, or only the oldest part of a backlog, each frame as of its own time. `due` is
  /// when this turn should have begun.
  Turn turn(TrueTime present, TrueTime due);

  /// After the last turn.
  void finish(TrueTime now);

  std::span<ports::Port* const> outer_ports() const { return outer_ports_; }
  Totals totals() const;

  /// See SwitchPlan::tick().
  Duration tick() const { return tick_; }

 private:
  class Member;

  SwitchGroup();

  TrueTime end_of_next_step(TrueTime present, TrueTime due) const;
  void forward(TrueTime until);
  void follow_settings();

  fabric::FramePool frames_;                      ///< first, since all else holds frames
  std::vector<std::unique_ptr<Member>> members_;  ///< each after the switch above it
  std::vector<ports::Port*> outer_ports_;
  bool can_lag_ = false;  ///< all its ports can be read as of the past
  Duration tick_{};
  TrueTime last_turn_;
  TrueTime streams_flow_until_;
  std::uint64_t rounds_ = 0;
};

}  // namespace corvane::switching
