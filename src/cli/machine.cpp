#include "cli/machine.hpp"

#include <fmt/core.h>
#include <sched.h>

#include <algorithm>
#include <fstream>
#include <thread>

#include "show/census.hpp"

namespace corvane::cli {

unsigned cores_available() {
  cpu_set_t allowed;
  const bool known = sched_getaffinity(0, sizeof allowed, &allowed) == 0;
  const unsigned cores = known ? CPU_COUNT(&allowed) : std::thread::hardware_concurrency();

  // The first word is "max" when there is no quota, which fails to read as a number.
  unsigned quota = 0;
  unsigned period = 0;
  std::ifstream limit("/sys/fs/cgroup/cpu.max");
  return limit >> quota >> period && period > 0 ? std::min(cores, std::max(1U, quota / period)) : cores;
}

void warn_if_machine_is_too_small(const show::Show& show) {
  const unsigned needed = show::census_of(show).cores_needed();
  const unsigned available = cores_available();
  if (available >= needed) return;
  fmt::print(stderr,
             "corvane: warning: {} needs about {} cores in real time, and this machine gives it {}. Expect late "
             "packets and gaps; `rehearse --sim` runs on any machine.\n",
             show.name, needed, available);
}

}  // namespace corvane::cli
