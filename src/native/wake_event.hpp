// Ends another thread's poll(), without waiting for that thread.
#pragma once

#include <poll.h>
#include <sys/eventfd.h>

#include <atomic>

#include "base/assert.hpp"
#include "native/system.hpp"

namespace corvane::native {

class WakeEvent {
 public:
  /// From any thread. Only the first call since the last clear() makes a system call.
  void raise() {
    if (!is_raised_.exchange(true)) CORVANE_ASSERT(eventfd_write(event_.number(), 1) == 0);
  }

  pollfd to_watch() const { return {.fd = event_.number(), .events = POLLIN}; }

  /// For the woken thread, before it looks for what is new.
  void clear() {
    eventfd_t count = 0;
    eventfd_read(event_.number(), &count);
    is_raised_.exchange(false);
  }

 private:
  Descriptor event_{eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)};
  std::atomic<bool> is_raised_ = false;
};

}  // namespace corvane::native
