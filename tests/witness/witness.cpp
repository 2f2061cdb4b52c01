// Says when the machine itself stood still, for the real-time tests. It shares no code with the product.
//
// A sleeper on each core prints a line whenever its alarm rang late: the core, and the Unix times in nanoseconds from
// which and until which. No load of ours can pass for a stall: the sleeper outranks every node, or else leaves out the
// time that it was queued, and a core on which an ordinary task ran was not standing still.
// It ends when its standard input does.

#include <fcntl.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <thread>
#include <utility>
#include <vector>

namespace {

using namespace std::chrono_literals;
using std::chrono::nanoseconds;
using Instant = std::chrono::steady_clock::time_point;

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
}

bool take_top_priority() {
  const sched_param top{sched_get_priority_max(SCHED_FIFO)};
  return sched_setscheduler(0, SCHED_FIFO, &top) == 0;
}

// The kernel lends a full core to ordinary tasks for 50 ms a second, ahead of every priority. This one runs then.
void note_ordinary_turns(const std::stop_token& stop, std::atomic<Instant>* ran) {
  while (!stop.stop_requested()) {
    std::this_thread::sleep_for(kPeriod);
    *ran = std::chrono::steady_clock::now();
  }
}

// A host often stops a core between the alarm and the sleeper's turn, which the kernel counts as queueing. So without
// priority the sleeper sees only part of a stall.
void watch(const std::stop_token& stop, int core) {
  sit_on(core);
  std::atomic<Instant> ordinary_ran;
  const std::jthread ordinary(note_ordinary_turns, &ordinary_ran);
  const bool outranks_all = take_top_priority();
  const int schedstat = open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC);
  const auto queued_so_far = [&] { return outranks_all ? 0ns : time_queued(schedstat); };
  nanoseconds queued = queued_so_far();
  for (auto woke = std::chrono::steady_clock::now(); !stop.stop_requested();) {
    const Instant alarm = woke + kPeriod;
    std::this_thread::sleep_until(alarm);
    const Instant due = outranks_all ? std::max(alarm, ordinary_ran.load()) : alarm;
    woke = std::chrono::steady_clock::now();
    const nanoseconds from = (std::chrono::system_clock::now() - (woke - due)).time_since_epoch();
    const nanoseconds before = std::exchange(queued, queued_so_far());
    const nanoseconds withheld = woke - due - (queued - before);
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
