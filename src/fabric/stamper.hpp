// How the ports of one node read its oscillator as a frame's first bit passes.
#pragma once

#include "base/bytes.hpp"
#include "base/ids.hpp"
#include "evidence/true_time.hpp"

namespace corvane::fabric {

class Stamper {
 public:
  virtual ~Stamper() = default;

  /// Nanoseconds mean nothing to media. `outline` is as in Frame::outline().
  virtual LocalTime stamp_media(PortId port, Bytes outline, TrueTime arrives) = 0;
  virtual LocalTime stamp_arrival(TrueTime at) = 0;
  virtual LocalTime stamp_departure(TrueTime at) = 0;
};

}  // namespace corvane::fabric
