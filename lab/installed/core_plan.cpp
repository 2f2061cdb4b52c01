#include "installed/core_plan.hpp"

#include <algorithm>

#include "installed/switch_groups.hpp"
#include "show/census.hpp"

namespace corvane::installed {
namespace {

constexpr std::size_t kFewestCoresToDivide = 8;
constexpr std::size_t kCoresForEachOfTheLaunchers = 16;
constexpr std::size_t kCoresForEachOfANetworks = 8;

/// Only their ratio matters. See journal/installed-rehearsal.md.
constexpr double kCoresOfAnIdleHost = 0.012;
constexpr double kSecondsForAHostsFrame = 0.8e-6;

/// A controller has no deadline, and a big scene keeps it busy for longer than a device beside it could wait.
os::Priority priority_of(show::Role role) {
  if (role == show::Role::controller) return os::Priority::conductor;
  return role == show::Role::network_switch ? os::Priority::network_switch : os::Priority::host;
}

/// The heaviest process first, each on the core that has least so far.
void place_network(const show::Show& show, std::vector<SwitchGroup> groups, std::span<const os::Core> cores,
                   CorePlan& plan) {
  const std::vector<double> frames = frames_per_second(show);
  const auto load_of = [&](const SwitchGroup& group) {
    double sum = 0;
    for (const NodeId node : group) sum += frames[node];
    return sum;
  };
  std::ranges::stable_sort(groups, std::greater{}, load_of);
  std::vector<double> loads(cores.size());
  for (const SwitchGroup& group : groups) {
    const auto lightest = std::ranges::min_element(loads);
    *lightest += load_of(group) + 1;
    for (const NodeId node : group) plan.places[node].cores = {cores[lightest - loads.begin()]};
  }
}

/// The heaviest host first, each on the core that has least so far. The kernel then has no thread to move and no other
/// core to interrupt, and one timer wakes many lanes.
void pin_hosts(const show::Show& show, CorePlan& plan) {
  const std::vector<double> frames = frames_per_second(show);
  std::vector<NodeId> hosts;
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    if (show.nodes[node].role == show::Role::device || show.nodes[node].role == show::Role::grandmaster)
      hosts.push_back(node);
  }
  std::ranges::stable_sort(hosts, std::greater{}, [&](NodeId node) { return frames[node]; });
  const std::size_t count = plan.booting.size();
  std::vector<double> loads(count);
  std::vector<std::size_t> tenants(count);
  for (const NodeId node : hosts) {
    const auto own = static_cast<std::size_t>(std::ranges::min_element(loads) - loads.begin());
    loads[own] += kCoresOfAnIdleHost + kSecondsForAHostsFrame * frames[node];
    // One core's standbys are spread over all the others.
    const std::size_t other = (own + 1 + tenants[own]++ % (count - 1)) % count;
    plan.places[node].cores = {plan.booting[own]};
    plan.places[node].standby = {plan.booting[other]};
  }
}

void divide_cores(const show::Show& show, std::span<const SwitchGroup> groups, std::span<const os::Core> cores,
                  CorePlan& plan) {
  const std::size_t all = cores.size();
  const auto take = [&](std::size_t count) { return std::exchange(cores, cores.subspan(count)).first(count); };
  const std::span<const os::Core> launcher = take(std::max<std::size_t>(1, all / kCoresForEachOfTheLaunchers));
  plan.launcher.assign(launcher.begin(), launcher.end());
  for (const Leg leg : kLegs) {
    std::vector<SwitchGroup> own;
    std::ranges::copy_if(groups, std::back_inserter(own),
                         [&](const SwitchGroup& group) { return show.nodes[group.front()].network == leg; });
    place_network(show, own, take(std::min(own.size(), all / kCoresForEachOfANetworks)), plan);
  }
  plan.booting.assign(cores.begin(), cores.end());
  plan.background = plan.booting;
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    if (show.nodes[node].role != show::Role::network_switch) plan.places[node].cores = plan.booting;
    // Every route waits for a controller, which must not starve where the devices leave no time over.
    if (show.nodes[node].role == show::Role::controller)
      std::ranges::copy(plan.launcher, std::back_inserter(plan.places[node].cores));
  }
}

}  // namespace

CorePlan::Place CorePlan::place_to_boot(const show::Show& show, NodeId node) const {
  const Place& place = places[node];
  if (show.nodes[node].role == show::Role::network_switch) return place;
  const bool gives_way = show.nodes[node].role == show::Role::device && place.priority != os::Priority::ordinary;
  return {booting, gives_way ? kLowestRealTime : place.priority};
}

CorePlan share_all_cores(const show::Show& show, std::span<const os::Core> cores) {
  const std::vector<os::Core> all(cores.begin(), cores.end());
  return {std::vector(show.nodes.size(), CorePlan::Place{all}), all, all, all};
}

CorePlan plan_cores(const show::Show& show, std::span<const SwitchGroup> groups, std::span<const os::Core> cores,
                    bool may_run_in_real_time) {
  CorePlan plan = share_all_cores(show, cores);
  // A smaller plant leaves most cores idle, and does best where the scheduler may choose any of them.
  const bool is_divided = show.nodes.size() > kFewNodes && cores.size() >= kFewestCoresToDivide;
  if (is_divided) divide_cores(show, groups, cores, plan);
  if (!may_run_in_real_time || show::census_of(show).busy_cores() > static_cast<double>(cores.size())) return plan;
  for (NodeId node = 0; node < show.nodes.size(); ++node)
    plan.places[node].priority = priority_of(show.nodes[node].role);
  if (!is_divided) return plan;
  pin_hosts(show, plan);
  // Ordinary threads cannot hold up a switch, and would starve among the devices that boot.
  plan.background.assign(cores.begin() + std::ssize(plan.launcher), cores.end());
  return plan;
}

}  // namespace corvane::installed
