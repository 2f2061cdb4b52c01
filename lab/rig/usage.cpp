#include "rig/usage.hpp"

#include <fmt/core.h>
#include <sys/resource.h>
#include <unistd.h>

#include <fstream>
#include <numeric>
#include <string>

namespace corvane::rig {
namespace {

Duration duration_of(timeval time) { return std::chrono::seconds{time.tv_sec} + 1us * time.tv_usec; }

std::size_t proportional_kib(pid_t process) {
  std::ifstream rollup(fmt::format("/proc/{}/smaps_rollup", process));
  std::size_t kib = 0;
  for (std::string word; rollup >> word;) {
    if (word == "Pss:" && rollup >> kib) break;
  }
  return kib;
}

/// A round of a big plant takes a second of processor time, and memory is level once every node has booted.
/// A process cannot grow its heap while it is weighed, so the first round waits until the routes have started.
Duration start_of_weighing(std::int64_t round, std::int64_t processes) {
  return processes * 4ms + round * std::min<Duration>(round * 5s, 20s);
}

}  // namespace

Duration cpu_time_used() {
  Duration used{};
  for (const auto whose : {RUSAGE_SELF, RUSAGE_CHILDREN}) {
    rusage usage{};
    getrusage(whose, &usage);
    used += duration_of(usage.ru_utime) + duration_of(usage.ru_stime);
  }
  return used;
}

Duration cpu_time_of(pid_t process) {
  clockid_t clock = 0;
  timespec used{};
  if (clock_getcpuclockid(process, &clock) == 0) clock_gettime(clock, &used);
  return std::chrono::seconds{used.tv_sec} + Duration{used.tv_nsec};
}

Duration time_withheld() {
  constexpr int kStealColumn = 8;
  std::ifstream stat("/proc/stat");
  std::string name;
  std::int64_t ticks = 0;
  stat >> name;
  for (int column = 0; column < kStealColumn; ++column) stat >> ticks;
  return ticks * (Duration{1s} / sysconf(_SC_CLK_TCK));
}

std::optional<std::size_t> MemoryGauge::next_slot(Duration old) {
  if (old < start_of_weighing(static_cast<std::int64_t>(readings_ / kib_.size()), std::ssize(kib_))) return {};
  return readings_++ % kib_.size();
}

void MemoryGauge::read(std::size_t slot, pid_t process) {
  kib_[slot] = process == 0 ? 0 : proportional_kib(process);
  peak_kib_ = std::max(peak_kib_, std::reduce(kib_.begin(), kib_.end()));
}

}  // namespace corvane::rig
