// What the rig asks of the host's scheduler and memory. Every request may be refused, and the rig runs on without it.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace corvane::os {

using Core = int;

/// SCHED_FIFO priorities. A switch comes before the hosts that wait for it.
enum class Priority : int {
  ordinary = 0,
  conductor = 5,
  host = 10,
  network_switch = 20,
  gateway = 30,
  balancer = 40,
  watcher = 99
};

/// The affinity mask that this thread inherited. The rig never leaves it.
std::vector<Core> allowed_cores();

/// These act on the calling thread, or on the process `id`. Its later threads and children are ordinary again.
bool keep_to(std::span<const Core> cores, int id = 0);
bool set_priority(Priority priority, int id = 0);
bool may_run_in_real_time();

/// Of the calling thread. Zero if it is an ordinary one.
int real_time_priority();

/// The calling thread becomes an ordinary one if `priority` is not positive, or is not permitted.
void set_real_time_priority(int priority);

/// An ordinary thread then takes its core from a busy one as soon as it wakes. Linux before 6.12 ignores this.
void prefer_short_time_slices();

/// Makes the calling thread's sleeps end when they are due, not up to 50 µs later.
void wake_promptly();

/// Lets an ordinary thread's sleeps last up to 2 ms longer, so that they end with another thread's timer interrupt.
void wake_with_others();

/// Spares the calling thread the kernel's upkeep of restartable sequences, which reads a cold page after each sleep.
/// Its sched_getcpu() is then a little slower. See journal/cheap-turns.md.
void forgo_restartable_sequences();

/// Ends the sleep of the process `id`, if it has called sleep_lightly(). Any other takes no notice.
void rouse(int id);
void sleep_lightly();

/// Those of all threads, or only the part of the caller's that a turn uses.
enum class Stacks : std::uint8_t { all, own };

/// Takes now the page faults that this process's heap, stack and code would otherwise take in real time.
void touch_all_memory(Stacks stacks = Stacks::all);

/// The launcher holds two or more descriptors for each node, and the usual soft limit is 1,024.
void raise_descriptor_limit();

}  // namespace corvane::os
