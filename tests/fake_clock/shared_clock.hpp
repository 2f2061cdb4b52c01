// The fake clock's state, in a file that the driver, the test and every process on that clock have mapped.
#pragma once

#include <fcntl.h>
#include <linux/futex.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <ctime>

namespace fake_clock {

using Nanoseconds = std::int64_t;

inline constexpr Nanoseconds kMillisecond = 1'000'000;
inline constexpr Nanoseconds kSecond = 1000 * kMillisecond;

/// A short sleep ends at a multiple of this, so that many end together. Finer ticks would be slow on a busy host.
inline constexpr Nanoseconds kTick = kMillisecond;

inline Nanoseconds round_up(Nanoseconds time, Nanoseconds unit) { return (time + unit - 1) / unit * unit; }
inline Nanoseconds from_timespec(const timespec& time) { return time.tv_sec * kSecond + time.tv_nsec; }
inline timespec to_timespec(Nanoseconds time) { return {time / kSecond, time % kSecond}; }

inline Nanoseconds read_real(clockid_t clock) {
  timespec now{};
  syscall(SYS_clock_gettime, clock, &now);
  return from_timespec(now);
}

/// Returns when `word` is not `value`, after `timeout` of real time, or for no reason.
template <class T>
void wait_while(const std::atomic<T>& word, T value, Nanoseconds timeout) {
  const timespec span = to_timespec(timeout);
  syscall(SYS_futex, &word, FUTEX_WAIT, value, &span);
}

template <class T>
void wake(const std::atomic<T>& word) {
  syscall(SYS_futex, &word, FUTEX_WAKE, 1);
}

/// On a busy host, each tick would otherwise wait for other programs' time slices. Linux before 6.12 ignores this.
inline void ask_for_short_time_slices() {
  struct {
    std::uint32_t size = 48, policy = SCHED_OTHER;
    std::uint64_t flags = 0;
    std::int32_t nice = getpriority(PRIO_PROCESS, 0), priority = 0;
    std::uint64_t slice = 100'000, deadline = 0, period = 0;
  } attributes;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

enum class State : int {
  elsewhere,  ///< blocked on something other than the clock, or ended
  asleep,     ///< until a fake time
  awake,      ///< the clock stands still until this thread sleeps or blocks
};

struct Process {
  std::atomic<pid_t> id;  ///< zero once it has ended

  /// By a process on this clock, as a fault. The clock does wait for a process that anyone else has stopped.
  std::atomic<bool> frozen;
};

/// A thread that has slept on the fake clock at least once.
struct alignas(64) Sleeper {
  std::atomic<State> state;
  std::atomic<pid_t> thread;
  std::atomic<std::size_t> process;  ///< its index
  std::atomic<Nanoseconds> until;
};

/// One advance of the clock.
struct Step {
  std::atomic<Nanoseconds> real;  ///< by CLOCK_REALTIME, on which the kernel stamps packets
  std::atomic<Nanoseconds> fake;
};

/// A new file of zeros is a valid clock. tests/blackbox/pace.py knows the places of the first three fields.
struct SharedClock {
  std::atomic<Nanoseconds> now;     ///< Unix time
  std::atomic<Nanoseconds> limit;   ///< the test holds the clock at this time, unless it is zero
  std::atomic<Nanoseconds> booted;  ///< the Unix time at which the monotonic clocks read zero
  std::atomic<int> awake;
  std::atomic<std::size_t> process_count;
  std::atomic<std::size_t> sleeper_count;
  std::atomic<std::size_t> step_count;
  std::array<Process, 16'384> processes;
  std::array<Sleeper, 4096> sleepers;
  std::array<Step, 65'536> steps;  ///< a ring of the latest

  static SharedClock& map(const char* path) {
    const int file = open(path, O_RDWR | O_CLOEXEC);
    if (file < 0 || ftruncate(file, sizeof(SharedClock)) != 0) std::abort();
    void* memory = mmap(nullptr, sizeof(SharedClock), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (memory == MAP_FAILED) std::abort();
    close(file);
    return *static_cast<SharedClock*>(memory);
  }
};

}  // namespace fake_clock
