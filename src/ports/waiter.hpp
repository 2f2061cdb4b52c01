// How a switch process sleeps between turns: by ticks while media flows, and until a port calls while none does.
#pragma once

#include <span>

#include "ports/poller.hpp"
#include "ports/port.hpp"

namespace corvane::ports {

/// Every sender fires on the same millisecond. To be woken by each would cost both sides more than their frames do.
class Waiter {
 public:
  /// A frame of media waits for `tick` at most.
  Waiter(Poller& poller, Duration tick) : poller_(poller), tick_(tick) {}

  void set_tick(Duration tick) { tick_ = tick; }

  /// After a turn in which media came in.
  void note_media(TrueTime now) { ticks_until_ = now + kTicksAfterMedia; }

  /// `now` is a fresh reading, and `until` is when the switch or a port next needs a turn.
  void wait(std::span<Port* const> ports, TrueTime now, TrueTime until);

 private:
  /// Longer than between any two packets of a stream.
  static constexpr Duration kTicksAfterMedia = 100ms;

  Poller& poller_;
  Duration tick_;
  TrueTime ticks_until_;
};

}  // namespace corvane::ports
