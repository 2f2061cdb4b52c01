#include "deploy/placement.hpp"

#include <algorithm>
#include <numeric>
#include <span>
#include <tuple>
#include <utility>

#include "deploy/capacity.hpp"
#include "deploy/tree.hpp"
#include "deploy/trunk_loads.hpp"
#include "show/names.hpp"

namespace corvane::deploy {
namespace {

using show::Role;

/// With more than so many voters, the show's order spreads them well enough.
constexpr int kFewVoters = 7;

/// Trunks that are no fuller than this leave room for any edit, and the zones are then left together.
constexpr double kEasyShare = 0.25;

/// The nodes' costs are the least that were measured, and a scene wakes them all at once. So a machine whose nodes take
/// this share of its cores is as strained as one whose trunks are full.
constexpr double kFullShareOfCores = 0.5;
constexpr int kMostPasses = 6;

bool is_installed(const show::Node& node) {
  return !node.removed && node.role != Role::network_switch && node.role != Role::wall_socket;
}

/// No machine may have two nodes with one duty, but for `device`.
Role duty_of(const show::Node& node) { return node.is_grandmaster() ? Role::grandmaster : node.role; }

class Placer {
 public:
  Placer(const show::Show& show, const show::Machines& machines)
      : show_(show),
        machines_(machines.list),
        near_(std::ranges::count(machines_, false, &show::Machine::is_remote)),
        costs_(cores_of_nodes(show)),
        placement_(machines_.size()) {
    for (NodeId node = 0; node < show.nodes.size(); ++node) {
      if (is_installed(show.nodes[node])) waiting_.push_back(node);
    }
  }

  template <class Belongs>
  void pin(Belongs belongs) {
    std::erase_if(waiting_, [&](NodeId node) {
      const auto home = std::ranges::find_if(
          machines_, [&](const show::Machine& machine) { return belongs(show_.nodes[node].name, machine); });
      if (home != machines_.end()) placement_[home - machines_.begin()].push_back(node);
      return home != machines_.end();
    });
  }

  void spread_the_vital() {
    const bool few_vote = std::ranges::count(show_.nodes, true, &show::Node::voter) <= kFewVoters;
    std::erase_if(waiting_, [&](NodeId id) {
      const show::Node& node = show_.nodes[id];
      const bool votes = node.voter && few_vote;
      if (duty_of(node) == Role::device && !node.keeper && !votes) return false;
      const auto crowding = [&](const std::vector<NodeId>& others) {
        std::tuple<int, int, std::size_t> alike{0, 0, others.size()};
        for (const NodeId each : others) {
          const show::Node& other = show_.nodes[each];
          std::get<0>(alike) += duty_of(node) != Role::device && duty_of(node) == duty_of(other) ? 1 : 0;
          std::get<1>(alike) += (votes && other.voter) || (node.keeper && other.keeper) ? 1 : 0;
        }
        return alike;
      };
      std::ranges::min_element(std::span(placement_).first(near_), {}, crowding)->push_back(id);
      return true;
    });
  }

  void fill() {
    double cost = cost_of(waiting_);
    double cores = 0;
    for (std::size_t machine = 0; machine < near_; ++machine) {
      cost += cost_of(placement_[machine]);
      cores += machines_[machine].cores;
    }
    auto next = waiting_.begin();
    double room = 0;
    for (std::size_t machine = 0; machine < near_; ++machine) {
      room += cost * machines_[machine].cores / cores - cost_of(placement_[machine]);
      const bool is_last = machine + 1 == near_;
      for (; next != waiting_.end() && (is_last || room >= costs_[*next] / 2); ++next) {
        placement_[machine].push_back(*next);
        room -= costs_[*next];
      }
    }
    filled_ = std::exchange(waiting_, {});
  }

  /// Moves the nodes that fill() placed, the busiest first, each to where it strains trunks and cores least.
  void shorten_paths(const show::Machines& machines) {
    TrunkLoads loads(show_, machines, placement_);
    std::vector<double> work;
    for (const std::vector<NodeId>& nodes : placement_) work.push_back(cost_of(nodes));
    std::erase_if(filled_, [&](NodeId node) { return !loads.has_streams(node); });
    std::ranges::stable_sort(filled_, std::greater(), [&](NodeId node) { return costs_[node]; });
    for (int pass = 0; pass < kMostPasses && loads.peak() > kEasyShare; ++pass) {
      for (const NodeId node : filled_) {
        const show::MachineId from = loads.home_of(node);
        work[from] -= costs_[node];
        const show::MachineId to = best_home(node, loads, work);
        loads.move(node, to);
        work[to] += costs_[node];
        if (to == from) continue;
        std::erase(placement_[from], node);
        placement_[to].push_back(node);
      }
    }
  }

  Result<Placement> finish() const {
    if (!waiting_.empty()) {
      return fail("no machine holds {0}; list one called \"{0}\", or name it in a machine's `holds`",
                  show_.nodes[waiting_.front()].name);
    }
    for (std::size_t machine = 0; machine < machines_.size(); ++machine) {
      if (const Result<> apart = check_apart(machines_[machine], placement_[machine]); !apart) {
        return tl::unexpected(apart.error());
      }
    }
    return placement_;
  }

 private:
  double cost_of(const std::vector<NodeId>& nodes) const {
    return std::accumulate(nodes.begin(), nodes.end(), 0.0, [&](double sum, NodeId it) { return sum + costs_[it]; });
  }

  /// `work` is without the node, which is left anywhere in `loads`.
  show::MachineId best_home(NodeId node, TrunkLoads& loads, const std::vector<double>& work) const {
    constexpr double kRounding = 1e-9;
    const auto strain_at = [&](show::MachineId machine) {
      const double full = kFullShareOfCores * machines_[machine].cores;
      return loads.strain() + strain_of((work[machine] + costs_[node]) / full) - strain_of(work[machine] / full);
    };
    show::MachineId best = loads.home_of(node);
    double least = strain_at(best);
    for (show::MachineId machine = 0; machine < near_; ++machine) {
      if (work[machine] + costs_[node] > machines_[machine].cores || !machines_[machine].card.empty()) continue;
      loads.move(node, machine);
      const double strain = strain_at(machine);
      if (strain >= least * (1 - kRounding)) continue;
      least = strain;
      best = machine;
    }
    return best;
  }

  Result<> check_apart(const show::Machine& machine, const std::vector<NodeId>& nodes) const {
    if (!machine.interfaces.red.empty() && nodes.size() > 1) {
      return fail("{} holds both {} and {}, but each node needs interfaces of its own", machine.name,
                  show_.nodes[nodes[0]].name, show_.nodes[nodes[1]].name);
    }
    std::map<Role, NodeId> first;
    for (const NodeId id : nodes) {
      const show::Node& node = show_.nodes[id];
      if (machine.is_remote && node.role == Role::controller)
        return fail("{} is remote, so the crew and etcd could not reach {} there; give that to another machine",
                    machine.name, node.name);
      for (const Role duty : {node.role, duty_of(node)}) {
        const NodeId other = first.try_emplace(duty, id).first->second;
        if (other == id) continue;
        const std::string both = fmt::format("{} and {}", show_.nodes[other].name, node.name);
        if (duty != Role::device) {
          return fail("{} would both be lost with {}; give each a machine of its own, with `holds`", both,
                      machine.name);
        }
        if (!machine.card.empty()) return fail("{} cannot share the card of {}", both, machine.name);
      }
    }
    return {};
  }

  const show::Show& show_;
  const std::vector<show::Machine>& machines_;
  std::size_t near_;  ///< the machines before the remote ones, which take only what they name
  std::vector<double> costs_;
  Placement placement_;
  std::vector<NodeId> waiting_;
  std::vector<NodeId> filled_;  ///< which nothing ties to their machines
};

Result<> check_machines(const show::Show& show, const show::Machines& machines) {
  for (const show::Machine& machine : machines.list) {
    if (machine.interfaces.red.empty() == (joining_of(machines) == Joining::interfaces)) {
      return fail("only one of {} and {} has `red` and `blue`; give them to every machine, or to none",
                  machines.list.front().name, machine.name);
    }
    if (machine.is_remote && joining_of(machines) != Joining::trunks)
      return fail("{} is remote, which needs trunks; take out `red` and `blue`", machine.name);
  }
  return show::check_holds(show, machines);
}

}  // namespace

Result<Placement> place(const show::Show& show, const show::Machines& machines, const Homes& earlier) {
  if (const Result<> known = check_machines(show, machines); !known) return tl::unexpected(known.error());
  Placer placer(show, machines);
  placer.pin([](const std::string& node, const show::Machine& it) { return show::matches_any(it.holds, node); });
  placer.pin([](const std::string& node, const show::Machine& it) { return it.name == node; });
  placer.pin([&](const std::string& node, const show::Machine& it) {
    return earlier.contains(node) && earlier.at(node) == it.name;
  });
  if (joining_of(machines) == Joining::interfaces) return placer.finish();
  placer.spread_the_vital();
  placer.fill();
  placer.shorten_paths(machines);
  Result<Placement> placement = placer.finish();
  if (!placement) return placement;
  return check_capacity(show, machines, *placement).map([&] { return std::move(*placement); });
}

}  // namespace corvane::deploy
