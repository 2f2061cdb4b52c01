#include "installed/host_threads.hpp"

#include "installed/starved_cores.hpp"

namespace corvane::installed {
namespace {

constexpr Duration kRound = 5ms;
constexpr Duration kBetweenHostRounds = 20ms;

/// Twice the longest that control sleeps.
constexpr Duration kStarved = 100ms;

/// Among the lanes of a full core, it could wait for longer than a lock lasts.
constexpr os::Priority kAboveLanes{static_cast<int>(os::Priority::network_switch) - 1};

}  // namespace

HostThreads::HostThreads(const NativePlant& plant) : plant_(plant) {
  const std::vector<CorePlan::Place>& places = plant.parts().cores.places;
  for (NodeId node = 0; node < places.size(); ++node) {
    if (places[node].standby.empty()) continue;
    hosts_.push_back({node});
    tried_[places[node].cores.front()] = native::machine_now();
  }
  for (const auto& [core, at] : tried_)
    threads_.emplace_back([this, core = core](const std::stop_token& stop) { try_core(stop, core); });
  if (!hosts_.empty()) threads_.emplace_back(std::bind_front(&HostThreads::run, this));
}

void HostThreads::try_core(const std::stop_token& stop, os::Core core) {
  pthread_setname_np(pthread_self(), "core-trial");
  os::set_priority(kControlPriority);
  os::keep_to({&core, 1});
  for (; !stop.stop_requested(); std::this_thread::sleep_for(StarvedCores::kInterval))
    tried_.at(core) = native::machine_now();
}

void HostThreads::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "host-threads");
  os::set_priority(kControlPriority);
  StarvedCores starved;
  std::set<os::Core> avoided;
  for (TrueTime hosts_due; !stop.stop_requested(); std::this_thread::sleep_for(kRound)) {
    const TrueTime now = native::machine_now();
    const std::set<os::Core> last = std::exchange(avoided, starved.choose(now, {tried_.begin(), tried_.end()}));
    if (avoided == last && now < hosts_due) continue;
    hosts_due = now + kBetweenHostRounds;
    for (Host& host : hosts_) {
      const ProbeChannel::Header& header = plant_.channel(host.node).header();
      const int process = header.process;
      if (process != host.process) host = {host.node, process};
      if (process == 0 || header.control == 0) continue;
      place(host, avoided.contains(plant_.parts().cores.places[host.node].cores.front()));
      if (header.control != process) watch_control(host, now);
    }
  }
}

// A device's first lane is its first thread. A grandmaster has no other.
void HostThreads::place(Host& host, bool is_away) const {
  if (std::exchange(host.is_away, is_away) == is_away) return;
  const CorePlan::Place& home = plant_.parts().cores.places[host.node];
  for (const int thread : {host.process, plant_.channel(host.node).header().control.load()}) {
    if (thread != 0) os::keep_to(is_away ? home.standby : home.cores, thread);
  }
}

void HostThreads::watch_control(Host& host, TrueTime now) const {
  const ProbeChannel::Header& header = plant_.channel(host.node).header();
  const bool is_starved = now - header.turned.load(std::memory_order_relaxed) > kStarved;
  const int thread = header.control;
  if (std::exchange(host.is_raised, is_starved) != is_starved && thread != 0)
    os::set_priority(is_starved ? kAboveLanes : kControlPriority, thread);
}

}  // namespace corvane::installed
