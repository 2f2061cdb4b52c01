// Says when the machine itself stood still, for the real-time tests. It shares no code with the product.
//
// A sleeper on each core prints a line whenever its alarm rang late: the core, and the Unix times in nanoseconds from
// which and until which. Time spent waiting behind another task is left out, so no load of ours can pass for a stall.
// It ends when its standard input does.

#include <fcntl.h>
#include <sched.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <thread>
#include <vector>

namespace {

using namespace std::chrono_literals;
using std::chrono::nanoseconds;

constexpr nanoseconds kPeriod = 2ms;
constexpr nanoseconds kWorthNoting = 1ms;

/// For how long this thread has been ready to run while another ran, by the kernel's own count.
nanoseconds time_queued(int schedstat) {
  std::array<char, 96> text{};
  long long queued = 0;
  if (pread(schedstat, text.data(), text.size() - 1, 0) <= 0 || std::sscanf(text.data(), "%*s %lld", &queued) != 1) {
    std::fputs("witness: this kernel keeps no schedstat, so it can vouch for no stall\n", stderr);
    std::_Exit(1);
  }
  return nanoseconds{queued};
}

void sit_on(int core) {
  cpu_set_t one;
  CPU_ZERO(&one);
  CPU_SET(core, &one);
  sched_setaffinity(0, sizeof one, &one);
  // Where this is refused the sleeper is queued more often, and so sees fewer stalls, never more.
  const sched_param top{sched_get_priority_max(SCHED_FIFO)};
  sched_setscheduler(0, SCHED_FIFO, &top);
}

void watch(const std::stop_token& stop, int core) {
  sit_on(core);
  const int schedstat = open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC);
  while (!stop.stop_requested()) {
    const nanoseconds queued = time_queued(schedstat);
    const auto due = std::chrono::steady_clock::now() + kPeriod;
    const nanoseconds from = (std::chrono::system_clock::now() + kPeriod).time_since_epoch();
    std::this_thread::sleep_until(due);
    const nanoseconds late = std::chrono::steady_clock::now() - due;
    const nanoseconds withheld = late - (time_queued(schedstat) - queued);
    if (withheld > kWorthNoting) dprintf(STDOUT_FILENO, "%d %ld %ld\n", core, from.count(), (from + withheld).count());
  }
  close(schedstat);
}

}  // namespace

int main() {
  cpu_set_t allowed;
  sched_getaffinity(0, sizeof allowed, &allowed);
  std::vector<std::jthread> sleepers;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed)) sleepers.emplace_back(watch, core);
  }
  while (std::getchar() != EOF) {
  }
}
