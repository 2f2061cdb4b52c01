// The network as Ethernet frames: what a switch is built on, and what the modelled worlds offer every node.
#pragma once

#include <cstdint>

#include "base/bytes.hpp"
#include "base/ids.hpp"
#include "base/time.hpp"
#include "wire/frame.hpp"

namespace corvane::platform {

/// Names a frame whose departure the sender wants stamped. The stamp comes later, or never if the frame is dropped.
using StampTag = std::uint32_t;
inline constexpr StampTag kNoStamp = 0;

class Ports {
 public:
  virtual ~Ports() = default;

  virtual PortId count() const = 0;

  /// Queues `frame` by its DSCP, or counts it as dropped. Passing on the frame that is being received copies nothing.
  virtual void send(PortId port, Bytes frame, StampTag tag) = 0;

  /// wire::parse_frame(), but quick for the frame that is being received if the hardware has checked it already.
  virtual std::optional<wire::Frame> open(Bytes frame) const { return wire::parse_frame(frame); }
};

/// A single-threaded state machine on Ports. A turn is any number of on_*() calls, then one run().
class Node {
 public:
  virtual ~Node() = default;

  /// `frame` lasts only for this call. `arrived` is the port's stamp, and may be long before now.
  virtual void on_frame(PortId port, Bytes frame, LocalTime arrived) = 0;
  virtual void on_departure(PortId port, StampTag tag, LocalTime departed) = 0;

  /// Every port starts without carrier.
  virtual void on_carrier(PortId port, bool up) = 0;

  /// Does whatever is due, and says when it next needs a turn. It may be given one earlier, or much later.
  virtual LocalTime run() = 0;

  /// Whether all that it has been told since the last run() is dealt with, as passing media is. A turn before the time
  /// that it asked for may then go without its run().
  virtual bool is_at_ease() const { return false; }
};

}  // namespace corvane::platform
