#include "lanes/fake_threads.hpp"

#include <linux/futex.h>
#include <poll.h>
#include <sys/syscall.h>

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <ctime>

namespace corvane::lanes {
namespace {

thread_local FakeThreads* own_threads = nullptr;

/// A thread that works for longer than this lets the others have their turns.
constexpr Duration kTimeSlice = 100us;

}  // namespace

FakeThreads::FakeThreads(TrueTime start) : now_(start) { own_threads = this; }
FakeThreads::~FakeThreads() { own_threads = nullptr; }
FakeThreads* FakeThreads::running() { return own_threads; }

void FakeThreads::add(std::function<void()> turn, Stall stall) {
  Thread& thread = threads_.emplace_back(Thread{std::move(turn), stall, now_, {}});
  getcontext(&thread.context);
  thread.context.uc_stack = {thread.stack.data(), 0, thread.stack.size()};
  const auto loop = [] {
    for (;;) own_threads->current_->turn();
  };
  makecontext(&thread.context, +loop, 0);
}

bool FakeThreads::is_stalled(const Thread& thread) const {
  return now_ >= thread.stall.from && now_ < thread.stall.until && thread.stall.after_readings == 0;
}

void FakeThreads::run_until(TrueTime end) {
  while (now_ < end) {
    TrueTime next = end;
    for (Thread& thread : threads_) {
      if (!is_stalled(thread) && (thread.due <= now_ || (thread.is_woken && thread.is_woken()))) {
        current_ = &thread;
        thread.due = now_;
        swapcontext(&own_, &thread.context);
        current_ = nullptr;
        next = now_;  // it may have woken another
      }
      next = std::min(next, is_stalled(thread) ? thread.stall.until : thread.due);
    }
    now_ = std::max(now_, next);
  }
}

void FakeThreads::spend(Duration work) {
  if (current_ == nullptr) return;
  now_ += work;
  Stall& stall = current_->stall;
  if (now_ >= stall.from && stall.after_readings > 0) --stall.after_readings;
  if (is_stalled(*current_) || now_ > current_->due + kTimeSlice) sleep_until(now_);
}

void FakeThreads::sleep_until(TrueTime due, std::function<bool()> is_woken) {
  if (current_ == nullptr) return;
  current_->due = due;
  current_->is_woken = std::move(is_woken);
  swapcontext(&current_->context, &own_);
}

}  // namespace corvane::lanes

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming): the linker's --wrap gives these names
extern "C" {

using corvane::Duration;
using corvane::lanes::FakeThreads;
using std::chrono::seconds;

int __real_clock_gettime(clockid_t clock, timespec* time);
int __real_ppoll(pollfd* watched, nfds_t count, const timespec* timeout, const sigset_t* signals);
long __real_syscall(long number, void* word, long operation, long value, const timespec* deadline, long other,
                    long mask);

int __wrap_clock_gettime(clockid_t clock, timespec* time) {
  FakeThreads* threads = FakeThreads::running();
  if (threads == nullptr) return __real_clock_gettime(clock, time);
  threads->spend(Duration{200});
  const Duration now{threads->now().ns};
  *time = {now / seconds{1}, (now % seconds{1}).count()};
  return 0;
}

int __wrap_ppoll(pollfd* watched, nfds_t count, const timespec* timeout, const sigset_t* signals) {
  FakeThreads* threads = FakeThreads::running();
  if (threads == nullptr) return __real_ppoll(watched, count, timeout, signals);
  const auto ready = [=] {
    const timespec none{};
    return __real_ppoll(watched, count, &none, signals);
  };
  threads->sleep_until(threads->now() + seconds{timeout->tv_sec} + Duration{timeout->tv_nsec},
                       [=] { return ready() > 0; });
  return ready();
}

long __wrap_syscall(long number, void* word, long operation, long value, const timespec* deadline, long other,
                    long mask) {
  FakeThreads* threads = FakeThreads::running();
  if (threads == nullptr || number != SYS_futex || static_cast<int>(operation) != FUTEX_WAIT_BITSET_PRIVATE)
    return __real_syscall(number, word, operation, value, deadline, other, mask);
  threads->sleep_until(corvane::TrueTime{} + seconds{deadline->tv_sec} + Duration{deadline->tv_nsec}, [=] {
    return static_cast<std::atomic<std::uint32_t>*>(word)->load() != static_cast<std::uint32_t>(value);
  });
  return 0;
}
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)
