#include "installed/core_plan.hpp"

#include <algorithm>
#include <map>

#include "installed/switch_groups.hpp"
#include "rig/settings.hpp"
#include "show/census.hpp"
#include "show/latency.hpp"

namespace corvane::installed {
namespace {

constexpr std::size_t kFewestCoresToDivide = 8;
constexpr std::size_t kCoresForEachOfANetworks = 8;
constexpr std::size_t kFewestCoresToSpareOne = 16;

/// For a small plant. Every core beyond that is one more to wake, and one more that the host can take away.
constexpr double kMostCoresForEachBusyCore = 4;

/// What the processes cost, in cores. See journal/installed-rehearsal.md.
constexpr double kCoresOfAnIdleHost = 0.004;
constexpr double kSecondsForATurn = 22e-6;
constexpr double kSecondsForAnInterrupt = 40e-6;  ///< lanes share one each millisecond, and any other turn has its own
constexpr double kTurnsInEachLatency = 5;         ///< a host's turns come more often as its latency shortens
constexpr double kSecondsForAHostsFrame = 1.3e-6;
constexpr double kCoresOfAnIdleSwitch = 0.01;
constexpr double kSecondsForASwitchsFrame = 0.4e-6;

/// For all that the devices will wait for.
constexpr os::Priority kBootsFirst{2};

constexpr os::Priority kDesksPriority{static_cast<int>(os::Priority::host) + 1};
constexpr os::Priority kSendersPriority{static_cast<int>(os::Priority::host) + 2};

bool has_lanes_or_clock(const show::Node& node) {
  return node.role == show::Role::device || node.role == show::Role::grandmaster;
}

/// A controller has no deadline, and a big scene keeps it busy for longer than a device beside it could wait.
/// A sender's delay is added to every receiver's, so senders go first, and of those the ones with short turns.
os::Priority priority_of(const show::Show& show, NodeId node, double frames) {
  const show::Role role = show.nodes[node].role;
  if (role == show::Role::controller) return os::Priority::conductor;
  if (role == show::Role::network_switch) return os::Priority::network_switch;
  if (rig::Settings::only_listens(show, node)) return os::Priority::host;
  return frames >= kFramesOfADesk ? kDesksPriority : kSendersPriority;
}

/// A sender takes a turn for each packet of its audio stream that has the shortest.
double sending_turns_per_second(const show::Show& show, NodeId node) {
  double most = 0;
  for (const show::Stream& stream : show.streams) {
    if (stream.sender != node) continue;
    const auto* audio = std::get_if<media::AudioFormat>(&stream.media.format);
    most = std::max(most, audio != nullptr ? 1.0 * media::kSampleRate / audio->samples_per_packet : 1000);
  }
  return most;
}

class Planner {
 public:
  Planner(const show::Show& show, CorePlan& plan) : show_(show), plan_(plan), frames_(frames_per_second(show)) {}

  /// The launcher, the switches and a big plant's controllers take the first cores, and the hosts have the rest.
  void divide(std::span<const SwitchGroup> groups, std::span<const os::Core> cores, std::size_t for_a_network) {
    const auto take = [&](std::size_t count) { return std::exchange(cores, cores.subspan(count)).first(count); };
    const auto launcher = take(1);
    plan_.launcher.assign(launcher.begin(), launcher.end());
    for (const Leg leg : kLegs) {
      std::vector<SwitchGroup> own;
      std::ranges::copy_if(groups, std::back_inserter(own),
                           [&](const SwitchGroup& group) { return show_.nodes[group.front()].network == leg; });
      pin_switches(own, take(std::min(own.size(), for_a_network)));
    }
    plan_.ordinary = plan_.launcher;
    plan_.ordinary.insert(plan_.ordinary.end(), cores.begin(), cores.end());
    // Every route waits for a controller, which must not starve where the devices leave no time over.
    const bool has_own = show_.nodes.size() > kFewNodes && cores.size() >= kFewestCoresToSpareOne;
    std::vector<os::Core> for_controllers{has_own ? take(1).front() : launcher.front()};
    plan_.booting.assign(cores.begin(), cores.end());
    if (!has_own) for_controllers.insert(for_controllers.end(), cores.begin(), cores.end());
    for_hosts_.assign(cores.begin(), cores.end());
    plan_.background = plan_.booting;
    for (NodeId node = 0; node < show_.nodes.size(); ++node) {
      const show::Role role = show_.nodes[node].role;
      if (role == show::Role::network_switch) continue;
      plan_.places[node].cores = role == show::Role::controller ? for_controllers : for_hosts_;
    }
  }

  /// The heaviest host first, each on the core that has least so far. The kernel then has no thread to move and no
  /// other core to interrupt, and one timer wakes many lanes.
  void pin_hosts(std::span<const os::Core> cores) {
    std::vector<NodeId> hosts;
    for (NodeId node = 0; node < show_.nodes.size(); ++node) {
      if (has_lanes_or_clock(show_.nodes[node])) hosts.push_back(node);
    }
    std::vector<double> loads(show_.nodes.size());
    for (const NodeId node : hosts) loads[node] = load_of_host(node);
    std::ranges::stable_sort(hosts, std::greater{}, [&](NodeId node) { return loads[node]; });
    for (const NodeId node : hosts) {
      CorePlan::Place& place = plan_.places[node];
      place.cores = {cores[take_lightest(cores, loads[node])]};
      // A standby seldom wakes, and then the kernel finds it an idle core.
      place.standby = for_hosts_;
      std::erase(place.standby, place.cores.front());
      // What a standby reads, its first lane must read again. On full cores that would leave less for every first lane.
      const bool reads_little = place.priority == kSendersPriority;
      place.standby_priority = reads_little ? place.priority : kControlPriority;
    }
  }

 private:
  double load_of_host(NodeId node) const {
    const double sending = sending_turns_per_second(show_, node);
    const double reading = kTurnsInEachLatency / seconds(show::latency_of(show_, show_.nodes[node]));
    return kCoresOfAnIdleHost + kSecondsForATurn * std::max(reading, sending) +
           kSecondsForAnInterrupt * std::max(0.0, sending - 1000) + kSecondsForAHostsFrame * frames_[node];
  }

  void pin_switches(std::vector<SwitchGroup> groups, std::span<const os::Core> cores) {
    const auto load_of = [&](const SwitchGroup& group) {
      double sum = 0;
      for (const NodeId node : group) sum += kCoresOfAnIdleSwitch + kSecondsForASwitchsFrame * frames_[node];
      return sum;
    };
    std::ranges::stable_sort(groups, std::greater{}, load_of);
    for (const SwitchGroup& group : groups) {
      const os::Core core = cores[take_lightest(cores, load_of(group))];
      for (const NodeId node : group) plan_.places[node].cores = {core};
    }
  }

  /// Returns a position in `cores`.
  std::size_t take_lightest(std::span<const os::Core> cores, double load) {
    const auto lightest = std::ranges::min_element(cores, {}, [this](os::Core core) { return loads_[core]; });
    loads_[*lightest] += load;
    return static_cast<std::size_t>(lightest - cores.begin());
  }

  const show::Show& show_;
  CorePlan& plan_;
  std::vector<double> frames_;
  std::vector<os::Core> for_hosts_;
  std::map<os::Core, double> loads_;
};

}  // namespace

CorePlan::Place CorePlan::place_to_boot(const show::Show& show, NodeId node) const {
  const Place& place = places[node];
  const show::Role role = show.nodes[node].role;
  const bool is_switch = role == show::Role::network_switch;
  if (place.priority == os::Priority::ordinary) return {is_switch ? place.cores : booting};
  if (is_switch) return {background, kBootsFirst};
  if (role == show::Role::controller) return {place.cores, kBootsFirst};
  return {booting, role == show::Role::device ? kLowestRealTime : kBootsFirst};
}

CorePlan share_all_cores(const show::Show& show, std::span<const os::Core> cores) {
  const std::vector<os::Core> all(cores.begin(), cores.end());
  return {std::vector(show.nodes.size(), CorePlan::Place{all}), all, all, all, all, all};
}

CorePlan plan_cores(const show::Show& show, std::span<const SwitchGroup> groups, std::span<const os::Core> cores,
                    bool may_run_in_real_time) {
  const double busy = show::census_of(show).busy_cores();
  const bool is_real_time = may_run_in_real_time && busy <= static_cast<double>(cores.size());
  const bool is_big = show.nodes.size() > kFewNodes;
  const bool is_hurried = is_real_time && !rig::Settings::is_relaxed(show);
  const bool is_divided = cores.size() >= kFewestCoresToDivide && (is_big || is_hurried);
  if (is_divided && !is_big) {
    const auto enough = std::max(kFewestCoresToDivide, static_cast<std::size_t>(busy * kMostCoresForEachBusyCore));
    cores = cores.last(std::min(cores.size(), enough));
  }
  CorePlan plan = share_all_cores(show, cores);
  Planner planner(show, plan);
  if (is_divided) planner.divide(groups, cores, cores.size() / kCoresForEachOfANetworks);
  if (!is_real_time) return plan;
  const std::vector<double> frames = frames_per_second(show);
  for (NodeId node = 0; node < show.nodes.size(); ++node)
    plan.places[node].priority = priority_of(show, node, frames[node]);
  if (!is_divided) return plan;
  plan.spare = plan.launcher.front();
  // Switches have little to do while hosts boot, and no lane can hold one up.
  plan.background.assign(cores.begin() + std::ssize(plan.launcher), cores.end());
  planner.pin_hosts(plan.booting);
  return plan;
}

std::vector<SwitchGroup> merge_groups(std::span<const SwitchGroup> groups, const std::set<NodeId>& alone,
                                      const CorePlan& plan) {
  std::vector<SwitchGroup> merged;
  std::map<os::Core, std::size_t> on_core;
  for (const SwitchGroup& group : groups) {
    const std::vector<os::Core>& cores = plan.places[group.front()].cores;
    const bool may_merge = cores != plan.all && cores.size() == 1 && !alone.contains(group.front());
    const std::size_t into =
        may_merge ? on_core.try_emplace(cores.front(), merged.size()).first->second : merged.size();
    if (into == merged.size()) merged.emplace_back();
    merged[into].insert(merged[into].end(), group.begin(), group.end());
  }
  return merged;
}

}  // namespace corvane::installed
