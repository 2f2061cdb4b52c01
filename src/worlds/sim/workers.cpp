#include "worlds/sim/workers.hpp"

#include <sched.h>

#include <chrono>
#include <utility>

namespace corvane::worlds::sim {
namespace {

/// A thread that has not begun its share by now has lost its processor.
constexpr std::chrono::microseconds kPatience{50};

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

Workers::Workers(unsigned threads, std::vector<unsigned> homes) : homes_(std::move(homes)), shares_(threads) {
  for (unsigned thread = 1; thread < threads; ++thread) {
    helpers_.emplace_back([this, thread](const std::stop_token& stop) { serve(thread, stop); });
  }
}

Workers::~Workers() = default;

void Workers::share_out(std::span<const NodeId> nodes, const Job& job) {
  job_ = &job;
  undone_.store(nodes.size(), std::memory_order_relaxed);
  for (Share& share : shares_) share.nodes.clear();
  for (const NodeId node : nodes) shares_[homes_[node]].nodes.push_back(node);
  for (Share& share : shares_) {
    if (!share.nodes.empty())
      share.left.store(static_cast<std::int32_t>(share.nodes.size()), std::memory_order_release);
  }
  const auto overdue = std::chrono::steady_clock::now() + kPatience;
  work(shares_[0]);
  const auto done = [this] { return undone_.load(std::memory_order_acquire) == 0; };
  spin_until([&] { return done() || std::chrono::steady_clock::now() > overdue; });
  for (Share& share : shares_) {
    if (!done() && std::cmp_equal(share.left.load(std::memory_order_relaxed), share.nodes.size())) work(share);
  }
  spin_until(done);
}

void Workers::serve(unsigned thread, const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    spin_until([&] { return shares_[thread].left.load(std::memory_order_relaxed) > 0 || stop.stop_requested(); });
    work(shares_[thread]);
  }
}

void Workers::work(Share& share) {
  std::size_t done = 0;
  for (std::int32_t left; (left = share.left.fetch_sub(1, std::memory_order_acquire)) > 0; ++done) {
    (*job_)(share.nodes[left - 1]);
  }
  if (done > 0) undone_.fetch_sub(done, std::memory_order_release);
}

unsigned usable_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? static_cast<unsigned>(CPU_COUNT(&cores)) : 1;
}

}  // namespace corvane::worlds::sim
