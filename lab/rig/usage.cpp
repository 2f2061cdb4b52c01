#include "rig/usage.hpp"

#include <fmt/core.h>
#include <sys/resource.h>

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

void MemoryGauge::read(std::size_t slot, pid_t process) {
  kib_[slot] = process == 0 ? 0 : proportional_kib(process);
  peak_kib_ = std::max(peak_kib_, std::reduce(kib_.begin(), kib_.end()));
}

}  // namespace corvane::rig
