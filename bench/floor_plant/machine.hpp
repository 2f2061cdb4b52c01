// The little that the floor asks of the machine: time, shared memory, cores and processes.
#pragma once

#include <linux/futex.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdint>
#include <cstdio>
#include <ctime>
#include <vector>

namespace floor_plant {

using Ns = std::int64_t;
constexpr Ns kUs = 1000;
constexpr Ns kMs = 1000 * kUs;
constexpr Ns kSecond = 1000 * kMs;
constexpr std::size_t kCacheLine = 64;

inline void require(bool has_worked, const char* what) {
  if (has_worked) return;
  std::fprintf(stderr, "the floor cannot %s\n", what);
  _exit(2);
}

inline Ns now(clockid_t clock = CLOCK_MONOTONIC) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * kSecond + time.tv_nsec;
}

inline timespec timespec_of(Ns time) { return {time / kSecond, time % kSecond}; }

inline void sleep_until(Ns time) {
  const timespec until = timespec_of(time);
  clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &until, nullptr);
}

/// Zeroed, and shared with every process that is started later. It lasts as long as they do.
template <class T>
T* shared(std::size_t bytes = sizeof(T)) {
  void* memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  require(memory != MAP_FAILED, "map shared memory");
  return static_cast<T*>(memory);
}

/// Costs the ringer a system call only if its owner sleeps.
class alignas(kCacheLine) Bell {
 public:
  void wait(Ns until, auto has_work) {
    asleep_ = 1;
    const timespec limit = timespec_of(until);
    if (!has_work()) syscall(SYS_futex, &asleep_, FUTEX_WAIT_BITSET, 1, &limit, nullptr, FUTEX_BITSET_MATCH_ANY);
    asleep_.store(0, std::memory_order_relaxed);
  }
  void ring() {
    if (asleep_ != 0 && asleep_.exchange(0) != 0) syscall(SYS_futex, &asleep_, FUTEX_WAKE, 1);
  }

 private:
  std::atomic<std::uint32_t> asleep_;
};

inline std::vector<int> allowed_cores() {
  cpu_set_t mask;
  sched_getaffinity(0, sizeof mask, &mask);
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &mask)) cores.push_back(core);
  }
  return cores;
}

/// The process keeps to one core, and dies with its parent.
pid_t spawn(int core, auto body) {
  const pid_t child = fork();
  require(child >= 0, "start a process");
  if (child > 0) return child;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  prctl(PR_SET_TIMERSLACK, 1);
  cpu_set_t mask;
  CPU_ZERO(&mask);
  CPU_SET(core, &mask);
  sched_setaffinity(0, sizeof mask, &mask);
  body();
  _exit(0);
}

}  // namespace floor_plant
