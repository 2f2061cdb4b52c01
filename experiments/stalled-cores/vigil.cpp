#include "rig/vigil.hpp"

#include "rig/rig_clock.hpp"

namespace corvane::rig {
namespace {

/// To sleep and wake, a virtual core calls on its host about four times. Each call usually takes a few microseconds.
constexpr Duration kDearCall = 150us;

/// CPUID always leaves a virtual machine, and the guest's kernel has no part in it.
bool call_on_host_is_dear() {
  const HostTime before = host_now();
#if defined(__x86_64__)
  asm volatile("xor %%eax, %%eax; cpuid" : : : "rax", "rbx", "rcx", "rdx", "cc", "memory");
#endif
  return host_now() - before > kDearCall;
}

}  // namespace

// Twice, since one call may have met an interrupt.
bool timers_are_dear(Duration late) {
  if (late <= kDearCall || !call_on_host_is_dear()) return false;
  return call_on_host_is_dear();
}

void Vigil::note_dear_timers(TrueTime now) {
  if (now - last_sign_.exchange(now) > kLongest) first_sign_ = now;
  if (now - first_sign_.load() < kLongest) until_ = now + kLasts;
}

}  // namespace corvane::rig
