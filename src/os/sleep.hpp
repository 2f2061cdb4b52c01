// A sleep that a thread's end cuts short.
#pragma once

#include <condition_variable>
#include <mutex>
#include <stop_token>

#include "base/time.hpp"

namespace corvane::os {

inline void sleep_unless_stopped(Duration length, const std::stop_token& stop) {
  std::mutex mutex;
  std::condition_variable stopped;
  const std::stop_callback wake(stop, [&] {
    const std::scoped_lock lock(mutex);
    stopped.notify_one();
  });
  std::unique_lock lock(mutex);
  stopped.wait_for(lock, length, [&] { return stop.stop_requested(); });
}

}  // namespace corvane::os
