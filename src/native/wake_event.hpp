// Ends another thread's sleep, without waiting for that thread.
#pragma once

#include <poll.h>
#include <sys/eventfd.h>

#include <atomic>

#include "evidence/true_time.hpp"
#include "native/system.hpp"

namespace corvane::native {

/// One thread sleeps, either in a poll() of to_watch() or in sleep_until().
class WakeEvent {
 public:
  /// From any thread. Only the first call since the last clear() makes a system call.
  void raise();

  pollfd to_watch() const { return {.fd = event_.number(), .events = POLLIN}; }

  /// Cheaper than a poll(), for a thread that waits for nothing else. True if the event is raised.
  bool sleep_until(TrueTime until);

  /// For the woken thread, before it looks for what is new.
  void clear();

 private:
  enum State : std::uint32_t { lowered, raised, slept_on };

  Descriptor event_{eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)};
  std::atomic<State> state_ = lowered;  ///< a futex
};

}  // namespace corvane::native
