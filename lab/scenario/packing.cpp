#include "scenario/packing.hpp"

#include <algorithm>
#include <numeric>

#include "base/random.hpp"
#include "scenario/flows.hpp"
#include "show/names.hpp"
#include "show/tree.hpp"

namespace corvane::show {
namespace {

/// Small enough to even out a machine, and big enough that a row of amplifiers shares one copy of its feed.
constexpr double kCoresInABunch = 0.3;
constexpr double kMostOfAMachineInABunch = 0.15;

constexpr std::size_t kMovesForEachBunch = 3000;
constexpr double kFirstTolerance = 0.05;  ///< of a machine's mean strain: how much worse a move may make things
constexpr double kBrokenRule = 1e9;

/// Nodes that move together: a switch, a grandmaster, a controller, or some devices on one pair of switches.
struct Bunch {
  struct Tie {
    std::size_t other;
    Flow out, in;
  };

  const Node* first = nullptr;
  std::optional<MachineId> held;
  double cores = 0;
  double voters = 0;
  std::vector<Tie> ties;
  MachineId machine = 0;
};

struct Burden {
  double cores = 0;
  double voters = 0;
  double bits_out = 0;
  double bits_in = 0;
  int grandmasters = 0;
  int controllers = 0;
};

std::optional<MachineId> holder_of(const Node& node, const Machines& machines) {
  for (MachineId id = 0; id < machines.list.size(); ++id) {
    if (matches_any(machines.list[id].holds, node.name)) return id;
  }
  return std::nullopt;
}

class Packing {
 public:
  Packing(const Show& show, const Machines& machines)
      : show_(show), machines_(machines), bunch_of_(show.nodes.size()), burdens_(machines.list.size()) {
    gather();
    tie();
    colour();
    for (const Leg leg : kLegs) deal(leg);
    for (const Bunch& bunch : bunches_) weigh(bunch, 1, 0.5);
  }

  /// Threshold accepting, in plain arithmetic so that every machine comes to the same end.
  void improve() {
    Random random(bunches_.size());
    const std::size_t moves = kMovesForEachBunch * bunches_.size();
    double mean = 0;
    for (std::size_t move = 0; move < moves; ++move) {
      if (move % bunches_.size() == 0) mean = mean_strain();
      Bunch& bunch = bunches_[random.below(bunches_.size())];
      const bool to_a_neighbour = !bunch.ties.empty() && random.chance(0.5);
      const auto to = to_a_neighbour ? bunches_[bunch.ties[random.below(bunch.ties.size())].other].machine
                                     : static_cast<MachineId>(random.below(burdens_.size()));
      const double left = 1 - static_cast<double>(move) / static_cast<double>(moves);
      if (to != bunch.machine && may_go(bunch, to)) try_move(bunch, to, kFirstTolerance * mean * left * left * left);
    }
  }

  Placement placement() const {
    Placement placement;
    for (const std::size_t bunch : bunch_of_) placement.push_back(bunches_[bunch].machine);
    return placement;
  }

 private:
  NodeId switch_of(NodeId host, Leg leg) const { return show_.links[*uplink_of(show_, host, leg)].upper.node; }

  void gather() {
    const std::vector<double> cores = cores_of_nodes(show_);
    const double share = std::accumulate(cores.begin(), cores.end(), 0.0) / static_cast<double>(burdens_.size());
    const double most = std::min(kCoresInABunch, kMostOfAMachineInABunch * share);
    std::map<std::tuple<NodeId, NodeId, std::optional<MachineId>>, std::size_t> open;
    for (NodeId id = 0; id < show_.nodes.size(); ++id) {
      const Node& node = show_.nodes[id];
      const std::optional<MachineId> held = holder_of(node, machines_);
      std::size_t& bunch = bunch_of_[id] = bunches_.size();
      if (node.role == Role::device) {
        std::size_t& last =
            open.try_emplace({switch_of(id, Leg::red), switch_of(id, Leg::blue), held}, bunch).first->second;
        if (last < bunch && bunches_[last].cores + cores[id] > most) last = bunch;
        bunch = last;
      }
      if (bunch == bunches_.size()) bunches_.push_back({&node, held});
      bunches_[bunch].cores += cores[id];
      bunches_[bunch].voters += node.votes();
      voters_ += node.votes();
    }
  }

  void tie() {
    const Flows flows = flows_between(show_, bunch_of_);
    for (const auto& [ends, flow] : flows) {
      bunches_[ends.first].ties.push_back({ends.second, flow, flows.at({ends.second, ends.first})});
    }
  }

  /// A machine with switches of both networks would take both copies of some stream with it.
  void colour() {
    std::vector<std::optional<Leg>> given(burdens_.size());
    for (const Bunch& bunch : bunches_) {
      if (bunch.held && bunch.first->role == Role::network_switch) given[*bunch.held] = bunch.first->network;
    }
    for (MachineId id = 0; id < given.size(); ++id) {
      if (given[id]) cores_[*given[id]] += machines_.list[id].cores;
    }
    for (MachineId id = 0; id < given.size(); ++id) {
      colours_.push_back(given[id].value_or(cores_.blue < cores_.red ? Leg::blue : Leg::red));
      if (!given[id]) cores_[colours_.back()] += machines_.list[id].cores;
    }
  }

  /// A first placement: a network's switches, with every other bunch of hosts, go to its machines in the tree's order.
  void deal(Leg leg) {
    std::vector<std::pair<std::vector<NodeId>, Bunch*>> order;
    double total = 0;
    for (std::size_t index = 0; index < bunches_.size(); ++index) {
      Bunch& bunch = bunches_[index];
      if ((bunch.first->role == Role::network_switch ? bunch.first->network : leg_of(index % 2)) != leg) continue;
      std::vector<NodeId> path{static_cast<NodeId>(bunch.first - show_.nodes.data())};
      while (const auto link = uplink_of(show_, path.front(), leg))
        path.insert(path.begin(), show_.links[*link].upper.node);
      order.emplace_back(std::move(path), &bunch);
      total += bunch.cores;
    }
    std::ranges::sort(order);
    MachineId machine = 0;
    double room = 0;
    for (MachineId next = 0; const auto& [path, bunch] : order) {
      for (; room <= 0 && next < colours_.size(); ++next) {
        if (colours_[next] == leg) room += total * machines_.list[machine = next].cores / cores_[leg];
      }
      bunch->machine = bunch->held.value_or(machine);
      room -= bunch->cores;
    }
  }

  bool may_go(const Bunch& bunch, MachineId to) const {
    return !bunch.held && (bunch.first->role != Role::network_switch || colours_[to] == bunch.first->network);
  }

  /// Adds a bunch to the burdens, or takes it off. When all are added, each tie comes up twice, and so counts half.
  void weigh(const Bunch& bunch, int sign, double tie_share = 1) {
    Burden& here = burdens_[bunch.machine];
    here.cores += sign * bunch.cores;
    here.voters += sign * bunch.voters;
    here.grandmasters += sign * (bunch.first->role == Role::grandmaster);
    here.controllers += sign * (bunch.first->role == Role::controller);
    for (const auto& [other, out, in] : bunch.ties) {
      Burden& there = burdens_[bunches_[other].machine];
      if (&there == &here) continue;
      const double share = sign * tie_share;
      const double cores = share * crossing_cores(machines_, out.bits + in.bits, out.copies + in.copies);
      here.cores += cores, here.bits_out += share * out.bits, here.bits_in += share * in.bits;
      there.cores += cores, there.bits_out += share * in.bits, there.bits_in += share * out.bits;
    }
  }

  /// It rises steeply with the use of cores and of bandwidth, so the busiest machine counts for most.
  double use(MachineId id) const {
    const auto steep = [](double share) { return share * share * share * share; };
    const Machine& machine = machines_.list[id];
    const auto bandwidth = static_cast<double>(machine.bits_per_second);
    return steep(burdens_[id].cores / machine.cores) + steep(burdens_[id].bits_out / bandwidth) +
           steep(burdens_[id].bits_in / bandwidth);
  }

  double broken_rules(MachineId id) const {
    const Burden& burden = burdens_[id];
    return burden.grandmasters * burden.grandmasters + burden.controllers * burden.controllers +
           std::max(0.0, 2 * burden.voters + 1 - voters_);
  }

  double mean_strain() const {
    double sum = 0;
    for (MachineId id = 0; id < burdens_.size(); ++id) sum += use(id);
    return sum / static_cast<double>(burdens_.size());
  }

  void try_move(Bunch& bunch, MachineId to, double tolerance) {
    const MachineId from = bunch.machine;
    const auto move = [&](MachineId machine) {
      weigh(bunch, -1);
      bunch.machine = machine;
      weigh(bunch, 1);
    };
    const double rules_before = broken_rules(from) + broken_rules(to);
    const double use_before = use(from) + use(to);
    move(to);
    const double rules = broken_rules(from) + broken_rules(to) - rules_before;
    if (kBrokenRule * rules + (use(from) + use(to) - use_before) > tolerance) move(from);
  }

  const Show& show_;
  const Machines& machines_;
  std::vector<std::size_t> bunch_of_;
  std::vector<Bunch> bunches_;
  std::vector<Burden> burdens_;
  std::vector<Leg> colours_;
  PerLeg<double> cores_;
  double voters_ = 0;
};

}  // namespace

Placement pack(const Show& show, const Machines& machines) {
  Packing packing(show, machines);
  packing.improve();
  return packing.placement();
}

}  // namespace corvane::show
