#include "worlds/sim/workers.hpp"

#include <sched.h>

namespace corvane::worlds::sim {
namespace {

/// Spins, but lets go of the processor now and then, in case the thread that it waits for needs it.
template <class Done>
void spin_until(Done done) {
  for (unsigned spins = 1; !done(); ++spins) {
    if (spins % 2048 == 0) std::this_thread::yield();
#if defined(__x86_64__)
    __builtin_ia32_pause();
#endif
  }
}

}  // namespace

Workers::Workers(unsigned threads) : shares_(threads) {
  for (unsigned thread = 1; thread < threads; ++thread) {
    helpers_.emplace_back([this, thread](const std::stop_token& stop) { serve(thread, stop); });
  }
}

Workers::~Workers() = default;

void Workers::share_out(std::span<const NodeId> nodes, const Job& job) {
  job_ = &job;
  undone_.store(nodes.size(), std::memory_order_relaxed);
  for (Share& share : shares_) share.nodes.clear();
  for (const NodeId node : nodes) shares_[node % shares_.size()].nodes.push_back(node);
  for (Share& share : shares_) {
    if (!share.nodes.empty())
      share.left.store(static_cast<std::int32_t>(share.nodes.size()), std::memory_order_release);
  }
  work(0);
  spin_until([this] { return undone_.load(std::memory_order_acquire) == 0; });
}

void Workers::serve(unsigned thread, const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    spin_until([&] { return shares_[thread].left.load(std::memory_order_relaxed) > 0 || stop.stop_requested(); });
    work(thread);
  }
}

void Workers::work(unsigned thread) {
  for (unsigned offset = 0; offset < shares_.size(); ++offset) {
    Share& share = shares_[(thread + offset) % shares_.size()];
    std::size_t done = 0;
    while (share.left.load(std::memory_order_relaxed) > 0) {
      const std::int32_t left = share.left.fetch_sub(1, std::memory_order_acquire);
      if (left <= 0) break;
      (*job_)(share.nodes[left - 1]);
      ++done;
    }
    if (done > 0) undone_.fetch_sub(done, std::memory_order_release);
  }
}

unsigned usable_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? static_cast<unsigned>(CPU_COUNT(&cores)) : 1;
}

}  // namespace corvane::worlds::sim
