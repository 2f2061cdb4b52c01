// SIGUSR1, by which the crew accepts a box's cables, in a program that hosts the library.
#pragma once

#include <atomic>
#include <csignal>
#include <mutex>
#include <utility>

namespace corvane::library {

/// While one of these lasts the signal is caught, unless the program has its own use for it.
class CableSignal {
 public:
  CableSignal() {
    const std::scoped_lock lock(mutex);
    ++users;
    replace_handler(SIG_DFL, note);
  }
  ~CableSignal() {
    const std::scoped_lock lock(mutex);
    if (--users == 0) replace_handler(note, SIG_DFL);
  }
  CableSignal(const CableSignal&) = delete;
  CableSignal& operator=(const CableSignal&) = delete;

  /// Since the last call.
  bool has_come() {
    const unsigned now = count;
    return std::exchange(seen_, now) != now;
  }

 private:
  static void note(int /*signal*/) { ++count; }

  static void replace_handler(void (*from)(int), void (*to)(int)) {
    struct sigaction action {};
    if (sigaction(SIGUSR1, nullptr, &action) != 0 || action.sa_handler != from) return;
    action.sa_handler = to;
    action.sa_flags = SA_RESTART;
    sigaction(SIGUSR1, &action, nullptr);
  }

  static inline std::mutex mutex;
  static inline int users = 0;
  static inline std::atomic<unsigned> count = 0;
  unsigned seen_ = count;
};

}  // namespace corvane::library
