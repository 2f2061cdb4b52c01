#include "installed/core_trace.hpp"

#include <linux/perf_event.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <atomic>
#include <cstring>

namespace corvane::installed {
namespace {

constexpr std::size_t kRingBytes = 2 << 20;

std::size_t page_bytes() { return static_cast<std::size_t>(getpagesize()); }

/// PERF_RECORD_SWITCH_CPU_WIDE. A PERF_RECORD_LOST has its count where this has `process` and `thread`.
struct SwitchRecord {
  perf_event_header header;
  std::uint32_t other_process;  ///< the next one, in a record of switching out
  std::uint32_t other_thread;
  std::uint32_t process;
  std::uint32_t thread;
  std::uint64_t time_ns;
};

/// Records are whole words, and may wrap round the ring's end.
SwitchRecord record_at(const std::uint8_t* ring, std::uint64_t position) {
  SwitchRecord record{};
  for (std::size_t at = 0; at < sizeof record; at += 8)
    std::memcpy(reinterpret_cast<std::uint8_t*>(&record) + at, ring + (position + at) % kRingBytes, 8);
  return record;
}

}  // namespace

void CoreTrace::Unmap::operator()(std::uint8_t* start) const { munmap(start, page_bytes() + kRingBytes); }

Result<CoreTrace> CoreTrace::open(os::Core core) {
  perf_event_attr wanted{};
  wanted.type = PERF_TYPE_SOFTWARE;
  wanted.size = sizeof wanted;
  wanted.config = PERF_COUNT_SW_DUMMY;
  wanted.sample_type = PERF_SAMPLE_TID | PERF_SAMPLE_TIME;
  wanted.context_switch = wanted.sample_id_all = wanted.use_clockid = 1;
  wanted.clockid = CLOCK_MONOTONIC_RAW;
  CoreTrace trace;
  trace.event_ =
      Descriptor(static_cast<int>(syscall(SYS_perf_event_open, &wanted, -1, core, -1, PERF_FLAG_FD_CLOEXEC)));
  if (!trace.event_) return refused("trace the cores' context switches");
  void* start = mmap(nullptr, page_bytes() + kRingBytes, PROT_READ | PROT_WRITE, MAP_SHARED, trace.event_.number(), 0);
  if (start == MAP_FAILED) return refused("map the trace of a core");
  trace.mapping_.reset(static_cast<std::uint8_t*>(start));
  return trace;
}

void CoreTrace::read(const std::function<void(const Slice&)>& take) {
  auto& page = *reinterpret_cast<perf_event_mmap_page*>(mapping_.get());
  const std::uint64_t head = std::atomic_ref(page.data_head).load(std::memory_order_acquire);
  for (std::uint64_t tail = page.data_tail; tail < head;) {
    const SwitchRecord record = record_at(mapping_.get() + page_bytes(), tail);
    tail += record.header.size;
    if (record.header.type == PERF_RECORD_LOST) {
      lost_ += record.process;
      running_ = {};
    }
    if (record.header.type != PERF_RECORD_SWITCH_CPU_WIDE || (record.header.misc & PERF_RECORD_MISC_SWITCH_OUT) == 0)
      continue;
    running_.until = TrueTime{static_cast<std::int64_t>(record.time_ns)};
    if (running_.from != TrueTime{}) take(running_);
    running_ = {running_.until, {}, static_cast<int>(record.other_process), static_cast<int>(record.other_thread)};
  }
  std::atomic_ref(page.data_tail).store(head, std::memory_order_release);
}

}  // namespace corvane::installed
