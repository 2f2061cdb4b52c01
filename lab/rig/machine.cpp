#include "rig/machine.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <fstream>

#include "os/scheduling.hpp"
#include "show/census.hpp"

namespace corvane::rig {

unsigned cores_available() {
  const auto cores = static_cast<unsigned>(os::allowed_cores().size());

  // The first word is "max" when there is no quota, which fails to read as a number.
  unsigned quota = 0;
  unsigned period = 0;
  std::ifstream limit("/sys/fs/cgroup/cpu.max");
  return limit >> quota >> period && period > 0 ? std::min(cores, std::max(1U, quota / period)) : cores;
}

std::optional<std::string> too_small(const show::Show& show) {
  const unsigned needed = show::census_of(show).cores_needed();
  const unsigned available = cores_available();
  if (available >= needed) return std::nullopt;
  return fmt::format(
      "{} needs about {} cores in real time, and this machine gives it {}. Expect late packets and gaps; `rehearse "
      "--sim` runs on any machine.",
      show.name, needed, available);
}

}  // namespace corvane::rig
