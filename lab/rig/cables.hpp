// How frames cross between one node's process and its neighbours'. What a cable does to them is the chassis's work.
#pragma once

#include <cstdint>
#include <optional>

#include "base/assert.hpp"
#include "base/bytes.hpp"
#include "base/ids.hpp"
#include "evidence/true_time.hpp"
#include "fabric/frame_ref.hpp"
#include "rig/forecast.hpp"

namespace corvane::rig {

class FrameSink {
 public:
  virtual ~FrameSink() = default;

  /// `frame` lasts only for this call. `arrival` may be in the past or in the future.
  virtual void arrive(PortId port, Bytes frame, TrueTime arrival) = 0;

  /// Only a switch is sent these.
  virtual void arrive_by_ref(PortId, Bytes /*outline*/, fabric::FrameRef, TrueTime) { CORVANE_ASSERT(false); }
};

struct CableTotals {
  std::uint64_t junk = 0;    ///< datagrams that were not bundles of this run
  std::uint64_t unsent = 0;  ///< bundles that the host refused to take
};

/// All the cables of one node. No call waits or allocates.
class Cables {
 public:
  virtual ~Cables() = default;

  virtual void send(PortId port, Bytes frame, TrueTime arrival) = 0;

  /// Only rings carry these.
  virtual void send_by_ref(PortId, Bytes /*outline*/, fabric::FrameRef, TrueTime) { CORVANE_ASSERT(false); }

  /// With kernel stamps, for a frame that is being timed: sends it at once, and returns when it left, if it did.
  virtual std::optional<TrueTime> send_stamped(PortId port, Bytes frame) = 0;

  /// Sends off what the far ends would otherwise miss if it waited here until this node's `next_turn`.
  virtual void flush(TrueTime next_turn) = 0;

  /// Hands over what has come, in the order in which each cable was given it. True when it stopped short of all, as it
  /// does after a stall: a backlog that is taken a little at a time needs no more memory, and stays in the cache.
  virtual bool receive(FrameSink& sink) = 0;

  /// Names the memory that every turn touches.
  virtual void foresee(Forecast&, bool /*sends*/) const {}

  /// Since the last call.
  virtual CableTotals take_totals() = 0;
};

}  // namespace corvane::rig
