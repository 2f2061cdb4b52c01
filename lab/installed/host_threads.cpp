#include "installed/host_threads.hpp"

#include <sched.h>

namespace corvane::installed {
namespace {

constexpr Duration kRound = 10ms;

/// Until then its disk and its log are too busy for a few cores, if a whole plant is starting.
constexpr Duration kBoot = 2500ms;
constexpr int kMostMovesInARound = 8;

/// Twice the longest that control sleeps.
constexpr Duration kStarved = 100ms;

}  // namespace

HostThreads::HostThreads(const NativePlant& plant) : plant_(plant) {
  if (!plant.parts().cores.spare) return;
  const show::Show& show = plant.parts().show;
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    if (show.nodes[node].role == show::Role::device) hosts_.push_back({node});
  }
  thread_ = std::jthread(std::bind_front(&HostThreads::run, this));
}

void HostThreads::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "host-threads");
  os::set_priority(kLowestRealTime);
  const CorePlan& plan = plant_.parts().cores;
  for (; !stop.stop_requested(); std::this_thread::sleep_for(kRound)) {
    const TrueTime now = native::machine_now();
    int moves = 0;
    for (Host& host : hosts_) {
      const int process = plant_.channel(host.node).header().process;
      if (process != host.process) host = {host.node, process, now + kBoot};
      if (process == 0 || plant_.channel(host.node).header().control == 0) continue;
      watch_control(host, now);
      if (now < host.moves_at || plan.writers == plan.ordinary || ++moves > kMostMovesInARound) continue;
      host.moves_at = TrueTime::never();
      move_writers(process);
    }
  }
}

void HostThreads::move_writers(int process) const {
  for (const int thread : rig::threads_of(process)) {
    if ((sched_getscheduler(thread) & ~SCHED_RESET_ON_FORK) == SCHED_OTHER)
      os::keep_to(plant_.parts().cores.writers, thread);
  }
}

void HostThreads::watch_control(Host& host, TrueTime now) const {
  const ProbeChannel::Header& header = plant_.channel(host.node).header();
  const bool is_starved = now - header.turned.load(std::memory_order_relaxed) > kStarved;
  const int thread = header.control;
  if (std::exchange(host.is_raised, is_starved) != is_starved && thread != 0)
    os::set_priority(is_starved ? os::Priority::host : kControlPriority, thread);
}

}  // namespace corvane::installed
