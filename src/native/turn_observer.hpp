// What a rehearsal's profile learns of a media lane's turns.
#pragma once

#include "evidence/true_time.hpp"

namespace corvane::native {

/// Only its lane calls it. Safe in real time.
class TurnObserver {
 public:
  virtual ~TurnObserver() = default;

  /// `due` is when the lane had asked to be woken at the latest.
  virtual void begin_turn(TrueTime due) = 0;

  /// From the packet's arrival on the cable until the lane read it.
  virtual void note_packet(Duration waited) = 0;

  virtual void end_turn() = 0;
};

}  // namespace corvane::native
