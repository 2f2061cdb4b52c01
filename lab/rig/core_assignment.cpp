#include "rig/core_assignment.hpp"

#include <algorithm>
#include <set>

#include "rig/demand.hpp"
#include "rig/timetable.hpp"
#include "show/census.hpp"

namespace corvane::rig {
namespace {

constexpr std::size_t kCoresForEachBackstageCore = 8;
constexpr std::size_t kFewestCoresToDivide = 4;

/// Enough to catch up quickly after a stall. Every core beyond that is one more that the host can take away.
constexpr double kMostCoresForEachBusyCore = 4;

/// What a node costs, measured on the slower of two kinds of machine (journal/rig-tail.md).
/// Over sockets a switch copies every byte four times, and costs what a host does (journal/cold-turns.md).
struct Costs {
  double turn_s;
  double packet_s;
};
constexpr Costs kHostCosts{30e-6, 0.65e-6};
constexpr Costs kSwitchCosts{45e-6, 0.65e-6};
constexpr Costs kSwitchCostsWithFrameRefs{45e-6, 0.22e-6};

/// A stall leaves a backlog of packets but not of turns, so a core must have room for its packets twice over.
constexpr double kCatchUpSpeed = 2;

constexpr std::size_t kNodesOfABigPlant = 200;

/// Nodes that share a set of cores.
struct Section {
  std::vector<NodeId> nodes;
  double demand = 0;
  std::size_t cores = 1;

  double crowding() const { return demand / static_cast<double>(cores); }
};

/// The cores that each node takes while it catches up.
std::vector<Demand> demands_in_a_backlog(const show::Show& show, const Settings& settings) {
  std::vector<Demand> demands = demands_of(show);
  const std::vector<Timetable> timetables = timetables_of(show, settings);
  const bool frame_refs = settings.cables == CableKind::memory && settings.frame_refs;
  const Costs& of_a_switch = frame_refs ? kSwitchCostsWithFrameRefs : kSwitchCosts;
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    const Costs& costs = show.nodes[node].role == show::Role::network_switch ? of_a_switch : kHostCosts;
    demands[node].cores = costs.turn_s * timetables[node].turns_per_second() +
                          kCatchUpSpeed * costs.packet_s * demands[node].packets_per_second;
  }
  return demands;
}

std::size_t backstage_cores(std::size_t cores, double busy) {
  const auto enough = std::max(kFewestCoresToDivide, static_cast<std::size_t>(busy * kMostCoresForEachBusyCore + 1));
  return std::max(cores / kCoresForEachBackstageCore, cores - std::min(cores, enough));
}

std::vector<Section> sections_of(const show::Show& show, std::span<const Demand> demands, std::size_t cores,
                                 bool divided) {
  std::vector<Section> sections(divided ? 3 : 1);
  for (NodeId id = 0; id < show.nodes.size(); ++id) {
    const show::Node& node = show.nodes[id];
    const bool apart = sections.size() > 1 && node.role == show::Role::network_switch;
    Section& section = sections[apart ? 1 + port_of(node.network) : 0];
    section.nodes.push_back(id);
    section.demand += demands[id].cores;
  }
  for (std::size_t given = sections.size(); given < cores; ++given) {
    ++std::ranges::max_element(sections, {}, &Section::crowding)->cores;
  }
  return sections;
}

/// The heaviest node first, each on the core that has least so far.
void seat_section(Section section, std::span<const os::Core> cores, std::span<const Demand> demands,
                  CoreAssignment& seating) {
  std::ranges::stable_sort(section.nodes, std::greater{}, [&](NodeId node) { return demands[node].cores; });
  std::vector<double> loads(cores.size());
  for (const NodeId node : section.nodes) {
    const auto lightest = std::ranges::min_element(loads);
    *lightest += demands[node].cores;
    seating.seats[node].cores = {cores[static_cast<std::size_t>(lightest - loads.begin())]};
    seating.seats[node].load = demands[node].cores;
    if (cores.size() > 1) seating.seats[node].refuge.assign(cores.begin(), cores.end());
  }
}

/// `switches` come first only where they share cores with hosts by plan. A guest on their core would starve.
void give_priorities(const show::Show& show, os::Priority switches, CoreAssignment& seating) {
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    const bool is_switch = show.nodes[node].role == show::Role::network_switch;
    seating.seats[node].priority = is_switch ? switches : os::Priority::host;
    // It has no deadline, and a big scene keeps it busy for longer than a device beside it could wait.
    if (show.nodes[node].role == show::Role::controller) seating.seats[node] = {seating.backstage};
  }
}

}  // namespace

std::vector<os::Core> CoreAssignment::stage() const {
  std::set<os::Core> cores;
  for (const Seat& seat : seats) {
    if (seat.priority != os::Priority::ordinary) cores.insert(seat.cores.begin(), seat.cores.end());
  }
  return cores.empty() ? backstage : std::vector(cores.begin(), cores.end());
}

CoreAssignment seat_anywhere(const show::Show& show, std::span<const os::Core> cores) {
  const std::vector<os::Core> anywhere(cores.begin(), cores.end());
  return {std::vector(show.nodes.size(), Seat{anywhere}), anywhere};
}

CoreAssignment seat_nodes(const show::Show& show, std::span<const os::Core> cores, const Settings& settings) {
  CoreAssignment seating = seat_anywhere(show, cores);
  const double busy = show::census_of(show).busy_cores();
  if (busy > static_cast<double>(cores.size())) return seating;

  const std::size_t kept = backstage_cores(cores.size(), busy);
  if (kept > 0) {
    seating.backstage.resize(kept);
    cores = cores.subspan(kept);
  }
  const std::vector<Demand> demands = demands_in_a_backlog(show, settings);
  // In a chain, senders, switches and receivers are busy one after another, so each can have all the cores.
  const bool mixed = settings.schedule == Schedule::chain;
  const bool apart = cores.size() >= kFewestCoresToDivide;
  for (const Section& section : sections_of(show, demands, cores.size(), apart && !mixed)) {
    seat_section(section, cores.first(section.cores), demands, seating);
    cores = cores.subspan(section.cores);
  }
  give_priorities(show, apart || mixed ? os::Priority::host : os::Priority::network_switch, seating);
  // At the start every route waits for a controller, which in a big plant has half a second of work to do.
  for (NodeId node = 0; node < show.nodes.size() && kept > 1 && show.nodes.size() >= kNodesOfABigPlant; ++node) {
    seating.seats[node].is_first_backstage = show.nodes[node].role == show::Role::controller;
  }
  return seating;
}

CoreAssignment seat_together(const show::Show& show, std::span<const NodeId> nodes, std::span<const os::Core> cores) {
  CoreAssignment seating = seat_anywhere(show, cores);
  const std::vector<Demand> demands = demands_of(show);
  Section all{{nodes.begin(), nodes.end()}};
  for (const NodeId node : nodes) all.demand += demands[node].cores;
  if (all.demand > static_cast<double>(cores.size())) return seating;
  seat_section(all, cores, demands, seating);
  give_priorities(show, os::Priority::network_switch, seating);
  return seating;
}

}  // namespace corvane::rig
