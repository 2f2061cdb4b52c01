#include "ports/waiter.hpp"

#include <algorithm>

namespace corvane::ports {

void Waiter::wait(std::span<Port* const> ports, TrueTime now, TrueTime until) {
  constexpr Duration kLongestSleep = 50ms;
  if (now < ticks_until_) return poller_.wait(std::min(until, now + tick_) - now);
  // A waiting frame's time is its sender's word, so it ends no sleep sooner than a tick would.
  TrueTime waiting = TrueTime::never();
  for (Port* port : ports) waiting = std::min(waiting, port->prepare_to_sleep());
  poller_.wait(std::min({until, std::max(waiting, now + tick_), now + kLongestSleep}) - now);
}

}  // namespace corvane::ports
