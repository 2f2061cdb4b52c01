#include "installed/host_threads.hpp"

namespace corvane::installed {
namespace {

constexpr Duration kRound = 10ms;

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
  for (; !stop.stop_requested(); std::this_thread::sleep_for(kRound)) {
    const TrueTime now = native::machine_now();
    for (Host& host : hosts_) {
      const int process = plant_.channel(host.node).header().process;
      if (process != host.process) host = {host.node, process};
      if (process == 0 || plant_.channel(host.node).header().control == 0) continue;
      watch_control(host, now);
    }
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
