#include "os/scheduling.hpp"

#include <malloc.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>
#if __has_include(<sys/rseq.h>)
#include <sys/rseq.h>
#endif

#include <csignal>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <fstream>
#include <future>
#include <string>
#include <utility>

#include "os/huge_heap.hpp"

/// Only a sanitizer's run-time library defines it.
extern "C" [[gnu::weak]] void __sanitizer_print_stack_trace();  // NOLINT(bugprone-reserved-identifier): theirs

namespace corvane::os {
namespace {

/// For the control plane, which may allocate, and for the deepest turn.
constexpr std::size_t kSpareHeapBytes = 256 * 1024;
constexpr std::size_t kSpareStackBytes = 64 * 1024;

/// The C library gives each thread but the first a heap that begins so, and most of which is room to grow.
constexpr std::uintptr_t kThreadHeapAlignment = 64 << 20;

[[gnu::noinline]] void touch_stack() {
  std::uint8_t stack[kSpareStackBytes];
  explicit_bzero(stack, sizeof stack);
}

void touch_spare_heap() {
  mallopt(M_TRIM_THRESHOLD, -1);
  mallopt(M_MMAP_MAX, 0);
  std::vector<std::uint8_t> spare(kSpareHeapBytes);
  explicit_bzero(spare.data(), spare.size());
}

/// The show was read onto the heap, and has left a hole as big as the plant. It is claimed for good, so that nothing
/// will come to touch it again.
void give_back_surplus_heap() {
  constexpr std::size_t kBlockBytes = 128 * 1024;
  static void* claimed = nullptr;  // a list, through the first word of each block
  const auto page = static_cast<std::uintptr_t>(getpagesize());
  const std::size_t kept = huge_heap_bytes() + 2 * kSpareHeapBytes + kBlockBytes;  // or a huge page would be broken up
  for (std::size_t free = mallinfo2().fordblks; free > kept; free -= kBlockBytes) {
    void** block = static_cast<void**>(std::malloc(kBlockBytes));
    *block = std::exchange(claimed, block);
    const std::uintptr_t start = (reinterpret_cast<std::uintptr_t>(block) / page + 1) * page;
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the address is for the kernel
    madvise(reinterpret_cast<void*>(start), kBlockBytes - page, MADV_DONTNEED);
  }
}

}  // namespace

std::vector<Core> allowed_cores() {
  cpu_set_t mask;
  sched_getaffinity(0, sizeof mask, &mask);
  std::vector<Core> cores;
  for (Core core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &mask)) cores.push_back(core);
  }
  return cores;
}

bool keep_to(std::span<const Core> cores, int id) {
  cpu_set_t mask;
  CPU_ZERO(&mask);
  for (const Core core : cores) CPU_SET(core, &mask);
  return sched_setaffinity(id, sizeof mask, &mask) == 0;
}

bool set_priority(Priority priority, int id) {
  const sched_param parameters{static_cast<int>(priority)};
  const int policy = priority == Priority::ordinary ? SCHED_OTHER : SCHED_FIFO;
  return sched_setscheduler(id, policy | SCHED_RESET_ON_FORK, &parameters) == 0;
}

bool may_run_in_real_time() {
  return std::async(std::launch::async, [] { return set_priority(Priority::network_switch); }).get();
}

int real_time_priority() {
  sched_param parameters{};
  sched_getparam(0, &parameters);
  return parameters.sched_priority;
}

void set_real_time_priority(int priority) {
  const sched_param parameters{priority};
  if (priority <= 0 || sched_setscheduler(0, SCHED_FIFO | SCHED_RESET_ON_FORK, &parameters) != 0)
    set_priority(Priority::ordinary);
}

void prefer_short_time_slices() {
  if ((sched_getscheduler(0) & ~SCHED_RESET_ON_FORK) != SCHED_OTHER) return;
  // The C library has no sched_setattr() yet.
  const struct {
    std::uint32_t size = 48, policy = SCHED_OTHER;
    std::uint64_t flags = 1;  // SCHED_FLAG_RESET_ON_FORK
    std::int32_t nice = getpriority(PRIO_PROCESS, 0), priority = 0;
    std::uint64_t slice_ns = 300'000, deadline = 0, period = 0;
  } attributes;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

void wake_promptly() { prctl(PR_SET_TIMERSLACK, 1); }

void wake_with_others() { prctl(PR_SET_TIMERSLACK, 2'000'000); }

void forgo_restartable_sequences() {
#ifdef RSEQ_SIG
  constexpr std::size_t kRegisteredBytes = 32;
  if (__rseq_size == 0) return;
  syscall(SYS_rseq, static_cast<char*>(__builtin_thread_pointer()) + __rseq_offset, kRegisteredBytes,
          RSEQ_FLAG_UNREGISTER, RSEQ_SIG);
#endif
}

void rouse(int id) { kill(id, SIGURG); }

// A handler ends a timed sleep whatever its flags, and with this one it disturbs no other call.
void sleep_lightly() {
  struct sigaction action {};
  action.sa_handler = [](int) {};
  action.sa_flags = SA_RESTART;
  sigaction(SIGURG, &action, nullptr);
}

// mlockall() would do this too, but an ordinary user may lock only 8 MiB.
void touch_all_memory(Stacks stacks) {
  if (&__sanitizer_print_stack_trace != nullptr) return;  // its shadow memory is mapped by the terabyte
  touch_stack();
  touch_spare_heap();
  std::ifstream maps("/proc/self/maps");
  std::uintptr_t guard_end = 0;  // a thread's stack lies just above one page that cannot be read
  for (std::string line; std::getline(maps, line);) {
    std::uintptr_t start = 0;
    std::uintptr_t end = 0;
    char access[5] = {};
    if (std::sscanf(line.c_str(), "%lx-%lx %4s", &start, &end, access) != 3) continue;
    if (access[0] != 'r' && std::cmp_equal(end - start, getpagesize())) guard_end = end;
    const bool is_another_threads = start == guard_end || start % kThreadHeapAlignment == 0;
    if (access[0] != 'r' || (stacks == Stacks::own && is_another_threads)) continue;
    const bool code = access[2] == 'x';
    const bool data = access[1] == 'w' && line.find('/') == std::string::npos;
    if (!code && !data) continue;
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the address is for the kernel
    madvise(reinterpret_cast<void*>(start), end - start, data ? MADV_POPULATE_WRITE : MADV_POPULATE_READ);
  }
  give_back_surplus_heap();
  touch_spare_heap();
}

void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace corvane::os
