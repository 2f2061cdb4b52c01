// Tells a host that stops its guest from one that only makes leaving the guest dear (journal/rig-stalls.md).
//
//   exit_cost SECONDS
//
// One core only reads the clock. Another also executes CPUID, which leaves a virtual machine as arming a timer does.
// For each 10 ms in which either was slow, it prints the share of its usual work that each got done.

#include <fmt/core.h>

#if defined(__x86_64__)
#include <cpuid.h>
#endif

#include <algorithm>
#include <chrono>
#include <cstdlib>
#include <future>
#include <vector>

#include "os/scheduling.hpp"

namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using Rounds = std::vector<double>;  ///< in each slice

constexpr auto kSlice = 10ms;
constexpr double kSlow = 0.125;

/// False where we know no instruction that does.
bool leave_the_guest() {
#if defined(__x86_64__)
  unsigned ignored[4];
  __cpuid(1, ignored[0], ignored[1], ignored[2], ignored[3]);
  return true;
#else
  return false;
#endif
}

Rounds count_rounds(corvane::os::Core core, bool leaves, Clock::time_point start, std::size_t slices) {
  corvane::os::keep_to({&core, 1});
  Rounds rounds(slices);
  for (std::size_t slice = 0; slice < slices; slice = static_cast<std::size_t>((Clock::now() - start) / kSlice)) {
    ++rounds[slice];
    if (leaves) leave_the_guest();
  }
  return rounds;
}

double median(Rounds rounds) {
  std::ranges::sort(rounds);
  return rounds[rounds.size() / 2];
}

}  // namespace

int main(int count, char** arguments) {
  const std::vector<corvane::os::Core> cores = corvane::os::allowed_cores();
  const long seconds = count == 2 ? std::strtol(arguments[1], nullptr, 10) : 0;
  if (seconds <= 0 || cores.size() < 2 || !leave_the_guest()) {
    fmt::print(stderr, "usage: exit_cost SECONDS, on two idle cores of an x86-64\n");
    return 2;
  }
  const auto slices = static_cast<std::size_t>(std::chrono::seconds(seconds) / kSlice);
  const Clock::time_point start = Clock::now();
  auto other = std::async(std::launch::async, count_rounds, cores[1], true, start, slices);
  const Rounds stays = count_rounds(cores[0], false, start, slices);
  const Rounds leaves = other.get();

  const double usual_stays = median(stays);
  const double usual_leaves = median(leaves);
  fmt::print("leaving the guest usually takes {:.1f} µs\n", static_cast<double>(kSlice / 1us) / usual_leaves);
  for (std::size_t slice = 0; slice < slices; ++slice) {
    const double staying = stays[slice] / usual_stays;
    const double leaving = leaves[slice] / usual_leaves;
    if (std::min(staying, leaving) >= kSlow) continue;
    fmt::print("{:7} ms: staying {:5.1f}%, leaving {:5.1f}%\n", (slice * kSlice).count(), 100 * staying, 100 * leaving);
  }
}
