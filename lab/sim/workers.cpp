#include "sim/workers.hpp"

#include <sched.h>

#include <algorithm>
#include <chrono>
#include <cstdlib>
#include <span>

namespace corvane::worlds::sim {
namespace {

/// A thread that has not begun its share by now has lost its processor, and the caller does that share itself.
constexpr std::chrono::microseconds kPatience{50};

/// Spins, but lets go of the processor now and then, in case the thread that it waits for needs it.
template <class Done>
void spin_until(Done done) {
  for (unsigned spins = 1; !done(); ++spins) {
    if (spins % 8192 == 0) std::this_thread::yield();
#if defined(__x86_64__)
    __builtin_ia32_pause();
#endif
  }
}

}  // namespace

Workers::Workers(unsigned threads) : shares_(threads) {
  for (Share& share : std::span(shares_).subspan(1)) {
    helpers_.emplace_back([this, &share](const std::stop_token& stop) { serve(share, stop); });
  }
}

void Workers::run(const Job& job) {
  undone_.store(shares_.size(), std::memory_order_relaxed);
  for (Share& share : shares_) share.unclaimed.store(&job, std::memory_order_release);

  const auto overdue = std::chrono::steady_clock::now() + kPatience;
  const auto done = [this] { return undone_.load(std::memory_order_acquire) == 0; };
  work(shares_[0]);
  spin_until([&] { return done() || std::chrono::steady_clock::now() > overdue; });
  for (Share& share : shares_) {
    if (!done()) work(share);
  }
  spin_until(done);
}

void Workers::serve(Share& share, const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    spin_until([&] { return share.unclaimed.load(std::memory_order_relaxed) || stop.stop_requested(); });
    work(share);
  }
}

void Workers::work(Share& share) {
  const Job* job = share.unclaimed.exchange(nullptr, std::memory_order_acquire);
  if (job == nullptr) return;
  (*job)(static_cast<unsigned>(&share - shares_.data()));
  undone_.fetch_sub(1, std::memory_order_release);
}

unsigned idle_cores() {
  double load = 0;
  if (getloadavg(&load, 1) != 1) return usable_cores();
  return static_cast<unsigned>(std::max(0.0, std::thread::hardware_concurrency() - load));
}

unsigned usable_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? static_cast<unsigned>(CPU_COUNT(&cores)) : 1;
}

}  // namespace corvane::worlds::sim
