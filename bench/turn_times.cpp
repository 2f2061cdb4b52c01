// Preloaded into an installed device, this library measures the processor time of each turn of its main thread, from
// one ppoll() to the next. It keeps the longest, in nanoseconds, in the file named by TURN_TIMES, for bench/control.
#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdint>
#include <cstdlib>
#include <ctime>

namespace {

std::int64_t processor_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

std::int64_t& longest() {
  static void* const memory =
      mmap(nullptr, 8, PROT_READ | PROT_WRITE, MAP_SHARED, open(std::getenv("TURN_TIMES"), O_RDWR), 0);
  return *static_cast<std::int64_t*>(memory);
}

}  // namespace

extern "C" int ppoll(pollfd* fds, nfds_t nfds, const timespec* timeout, const sigset_t* ss) {
  thread_local const bool is_main = gettid() == getpid();
  static std::int64_t began = 0;
  if (is_main && began != 0) longest() = std::max(longest(), processor_time() - began);
  timespec left = timeout ? *timeout : timespec{};
  const auto ready = static_cast<int>(syscall(SYS_ppoll, fds, nfds, timeout ? &left : nullptr, ss, _NSIG / 8));
  if (is_main) began = processor_time();
  return ready;
}
