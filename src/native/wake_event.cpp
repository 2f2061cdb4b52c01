#include "native/wake_event.hpp"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "base/assert.hpp"
#include "native/host_clock.hpp"

namespace corvane::native {
namespace {

/// Threads that want about the same instant then share one timer interrupt, which is dear in a virtual machine.
constexpr std::int64_t kGridNs = 8192;

/// No timer runs on the raw clock.
timespec as_monotonic(TrueTime until) {
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC, &now);
  const std::int64_t exact = now.tv_sec * 1'000'000'000 + now.tv_nsec + std::max(0ns, until - machine_now()).count();
  const std::int64_t ns = (exact / kGridNs + 1) * kGridNs;
  return {ns / 1'000'000'000, ns % 1'000'000'000};
}

}  // namespace

void WakeEvent::raise() {
  const State was = state_.exchange(raised);
  if (was == lowered) CORVANE_ASSERT(eventfd_write(event_.number(), 1) == 0);
  if (was == slept_on) syscall(SYS_futex, &state_, FUTEX_WAKE_PRIVATE, 1, nullptr, nullptr, 0);
}

bool WakeEvent::sleep_until(TrueTime until) {
  State seen = lowered;
  if (!state_.compare_exchange_strong(seen, slept_on)) return true;
  const timespec deadline = as_monotonic(until);
  syscall(SYS_futex, &state_, FUTEX_WAIT_BITSET_PRIVATE, slept_on, &deadline, nullptr, FUTEX_BITSET_MATCH_ANY);
  seen = slept_on;
  return !state_.compare_exchange_strong(seen, lowered);
}

void WakeEvent::clear() {
  eventfd_t count = 0;
  eventfd_read(event_.number(), &count);
  state_.exchange(lowered);
}

}  // namespace corvane::native
