#include "show/voters.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <set>

#include "show/tree.hpp"
#include "timing/seat.hpp"

namespace corvane::show {
namespace {

std::vector<NodeId> nodes_where(const Show& show, auto passes) {
  std::vector<NodeId> found;
  for (NodeId id = 0; id < show.nodes.size(); ++id) {
    if (passes(show.nodes[id])) found.push_back(id);
  }
  return found;
}

std::vector<NodeId> nodes_of(const Show& show, Role role) {
  return nodes_where(show, [role](const Node& node) { return node.role == role && !node.removed; });
}

std::vector<NodeId> grandmasters_of(const Show& show) {
  return nodes_where(show, [](const Node& node) { return node.is_grandmaster() && !node.removed; });
}

/// Calls `visit` with each switch above `node`, from the nearest to the root.
void climb(const Show& show, NodeId node, Leg network, auto visit) {
  while (const auto link = uplink_of(show, node, network)) visit(node = show.links[*link].upper.node);
}

/// By device: how many trunks lie between it and all other devices, less a constant. The centre has the lowest.
std::vector<std::int64_t> remoteness_of(const Show& show, const std::vector<NodeId>& devices) {
  std::vector<std::int64_t> below(show.nodes.size());
  std::vector<std::int64_t> remoteness(show.nodes.size());
  for (const Leg leg : kLegs) {
    for (const NodeId device : devices) climb(show, device, leg, [&](NodeId above) { ++below[above]; });
    for (const NodeId device : devices)
      climb(show, device, leg, [&](NodeId above) { remoteness[device] += std::ssize(devices) - 2 * below[above]; });
  }
  return remoteness;
}

NodeId switch_of(const Show& show, NodeId host, Leg network) {
  return show.links[*uplink_of(show, host, network)].upper.node;
}

/// What shares its power with `host`: its zone, or else its switch.
std::string area_of(const Show& show, NodeId host) {
  const std::string& zone = show.nodes[host].zone;
  return zone.empty() ? show.nodes[switch_of(show, host, Leg::red)].name : zone;
}

/// A witness should fail apart from the grandmasters and from the other witness. It should be at the centre of the
/// plant, so that the larger side of a split keeps the lock. A console is best, as it is on whenever its stage is.
std::optional<NodeId> best_witness(const Show& show, bool Node::*is_chosen, std::optional<bool> Node::*in_file) {
  std::set<std::string> grandmaster_areas;
  std::set<NodeId> taken_switches;
  for (NodeId id = 0; id < show.nodes.size(); ++id) {
    const Node& node = show.nodes[id];
    if (node.removed) continue;
    if (node.is_grandmaster()) grandmaster_areas.insert(area_of(show, id));
    if (!node.is_grandmaster() && !(node.role == Role::device && node.*is_chosen)) continue;
    for (const Leg leg : kLegs) taken_switches.insert(switch_of(show, id, leg));
  }
  std::vector<NodeId> devices = nodes_of(show, Role::device);
  const std::vector<std::int64_t> remoteness = remoteness_of(show, devices);
  std::map<std::string, std::int64_t> area_remoteness;
  for (const NodeId id : devices) {
    std::int64_t& least = area_remoteness.try_emplace(area_of(show, id), remoteness[id]).first->second;
    least = std::min(least, remoteness[id]);
  }
  std::erase_if(devices, [&](NodeId id) { return show.nodes[id].*is_chosen || show.nodes[id].*in_file; });
  if (devices.empty()) return std::nullopt;
  return std::ranges::min(devices, {}, [&](NodeId id) {
    const std::string area = area_of(show, id);
    const bool shares_a_switch = taken_switches.contains(switch_of(show, id, Leg::red)) ||
                                 taken_switches.contains(switch_of(show, id, Leg::blue));
    return std::tuple(grandmaster_areas.contains(area), shares_a_switch, area_remoteness[area],
                      show.nodes[id].kind != DeviceKind::console, remoteness[id], show.nodes[id].name);
  });
}

/// Witnesses make the number of voters odd. They stay fewer than the other voters, so that no lock rests on them.
/// With one fewer than the grandmasters, any one grandmaster and the witnesses are a quorum.
void add_witnesses(Show& show) {
  const auto count = [&](bool devices) {
    return std::ranges::count_if(show.nodes, [&](const Node& node) {
      return node.voter && (node.role == Role::device && !node.may_lead) == devices;
    });
  };
  const std::int64_t others = count(false);
  const bool has_voting_switch =
      std::ranges::any_of(show.nodes, [](const Node& node) { return node.voter && node.role == Role::network_switch; });
  const std::int64_t wanted = others == 0 ? 1 : std::min(others - 1, has_voting_switch ? 1 + others % 2 : others);
  while (count(true) < wanted) {
    const std::optional<NodeId> witness = best_witness(show, &Node::voter, &Node::voter_in_file);
    if (!witness) return;
    show.nodes[*witness].voter = true;
  }
}

/// The switches whose names differ only in "-red" and "-blue".
std::map<std::string, std::vector<NodeId>> switch_pairs(const Show& show) {
  std::map<std::string, std::vector<NodeId>> pairs;
  for (const NodeId id : nodes_of(show, Role::network_switch)) {
    const Node& node = show.nodes[id];
    const std::string suffix = fmt::format("-{}", name(node.network));
    if (node.name.ends_with(suffix) && !node.undescribed)
      pairs[node.name.substr(0, node.name.size() - suffix.size())].push_back(id);
  }
  std::erase_if(pairs, [](const auto& pair) { return pair.second.size() < 2; });
  return pairs;
}

void list_voter_failures(const Show& show, std::vector<Failure>& failures) {
  const auto is_witness = [](const Node& node) { return node.role == Role::device && !node.may_lead && node.voter; };
  const std::vector<NodeId> witnesses = nodes_where(show, is_witness);
  const std::vector<NodeId> grandmasters = grandmasters_of(show);
  const auto add = [&](std::string name, std::vector<NodeId> nodes, NodeId also) {
    nodes.push_back(also);
    failures.push_back({std::move(name), std::move(nodes), {}});
  };
  failures.push_back({"every voting device is off", witnesses, {}});
  for (const NodeId id : grandmasters) {
    const std::string& name = show.nodes[id].name;
    add(name + " fails", {}, id);
    if (lock_loss(show, failures.back()).unlocked > 0) continue;
    add(name + " fails while every voting device is off", witnesses, id);
    for (const Leg leg : kLegs) {
      const auto on_leg = [leg](const Node& node) { return node.role == Role::network_switch && node.network == leg; };
      add(fmt::format("{} and the {} network fail", name, corvane::name(leg)), nodes_where(show, on_leg), id);
    }
    if (grandmasters.size() > 3) continue;
    for (const NodeId other : grandmasters) {
      if (other > id) add(fmt::format("{} and {} fail", name, show.nodes[other].name), {other}, id);
    }
  }
}

void list_plant_failures(const Show& show, std::vector<Failure>& failures) {
  std::map<std::string, std::vector<NodeId>> zones;
  for (NodeId id = 0; id < show.nodes.size(); ++id) {
    if (!show.nodes[id].zone.empty()) zones[show.nodes[id].zone].push_back(id);
  }
  for (auto& [zone, nodes] : zones) failures.push_back({"zone " + zone + " loses power", std::move(nodes), {}});
  for (const auto& [pair, switches] : switch_pairs(show)) {
    failures.push_back({"both " + pair + " switches fail", switches, {}});
    Failure cut{"both uplinks of " + pair + " are cut", {}, {}};
    for (const NodeId id : switches) {
      if (const auto link = uplink_of(show, id, show.nodes[id].network)) cut.links.push_back(*link);
    }
    failures.push_back(std::move(cut));
  }
}

}  // namespace

void choose_voters(Show& show, Voters rule) {
  for (Node& node : show.nodes)
    node.voter = node.voter_in_file.value_or(rule == Voters::few ? node.is_grandmaster() : node.role == Role::device);
  if (rule == Voters::few) add_witnesses(show);

  std::vector<NodeId> voters = nodes_where(show, [](const Node& node) { return node.voter; });
  // A file in which a voter is renamed gives the same seats as the file before it, as it gives the same uids.
  std::ranges::sort(voters, {}, [&](NodeId id) {
    const Node& node = show.nodes[id];
    return std::pair<std::string_view, std::string_view>(node.was.empty() ? node.name : node.was, node.name);
  });
  for (std::uint16_t seat = 0; const NodeId id : voters) show.nodes[id].seat = seat++;
}

std::uint16_t deciding_seats(const Show& show) {
  const auto first = std::ranges::count_if(show.nodes, [](const Node& it) { return it.voter && !it.is_added_voter; });
  const auto hides_boxes = [](const Node& it) { return it.role == Role::network_switch && it.forwards_ptp(); };
  const bool shows_copies =
      (!show.any_address || show.has_our_switches) && std::ranges::none_of(show.nodes, hides_boxes);
  return static_cast<std::uint16_t>(shows_copies ? first : std::min<std::ptrdiff_t>(first, timing::kMostHeldSeats));
}

Result<> check_voters_of_real_show(const Show& file) {
  const auto voters = std::ranges::count_if(file.nodes, &Node::voter);
  if (voters <= timing::kMostHeldSeats) return {};
  return fail("it has {} voters, and a new show on real gear can have {}; leave out `voters` and the `voter` lines",
              voters, timing::kMostHeldSeats);
}

void choose_keepers(Show& show) {
  const auto is_named = [](const Node& node) { return !node.removed && node.keeper_in_file == true; };
  const bool names_any = std::ranges::any_of(show.nodes, is_named);
  for (Node& node : show.nodes)
    node.keeper = names_any ? is_named(node) : node.keeper && !node.removed && !node.keeper_in_file;
  if (names_any) return;

  std::vector<NodeId> first = nodes_where(show, [](const Node& node) {
    return !node.removed && !node.keeper_in_file &&
           (node.is_grandmaster() || (node.role == Role::device && node.voter));
  });
  std::ranges::sort(first, {},
                    [&](NodeId id) { return std::pair(show.nodes[id].role == Role::device, show.nodes[id].name); });
  const std::ptrdiff_t wanted = grandmasters_of(show).size() < 3 ? 3 : 5;
  const auto lacks = [&] { return std::ranges::count_if(show.nodes, &Node::keeper) < wanted; };
  // Where every device votes, a vote does not mark a witness.
  for (const NodeId id : first)
    show.nodes[id].keeper |= lacks() && (show.nodes[id].is_grandmaster() || std::ssize(first) <= wanted);
  while (lacks()) {
    const std::optional<NodeId> witness = best_witness(show, &Node::keeper, &Node::keeper_in_file);
    if (!witness) return;
    show.nodes[*witness].keeper = true;
  }
}

std::vector<TimeReach> time_reach(const Show& show, const Failure& failure) {
  std::vector<bool> down(show.nodes.size());
  for (NodeId id = 0; id < down.size(); ++id) down[id] = show.nodes[id].removed || !keeps_time(show.nodes[id].role);
  for (const NodeId id : failure.nodes) down[id] = true;
  std::vector<bool> cut(show.links.size());
  for (const LinkId id : failure.links) cut[id] = true;

  std::vector<NodeId> parts(show.nodes.size());
  std::iota(parts.begin(), parts.end(), 0);
  const auto part_of = [&](NodeId node) {
    while (parts[node] != node) node = parts[node] = parts[parts[node]];
    return node;
  };
  std::vector<bool> cabled(show.nodes.size());
  for (LinkId id = 0; id < show.links.size(); ++id) {
    const Link& link = show.links[id];
    if (down[link.upper.node] || down[link.lower.node] || cut[id] || link.removed) continue;
    const NodeId part = part_of(link.upper.node);
    parts[part_of(link.lower.node)] = part;
    cabled[link.lower.node] = true;
  }

  std::vector<std::size_t> voters(show.nodes.size());
  std::vector<std::size_t> deciding(show.nodes.size());
  const std::size_t seats = deciding_seats(show);
  std::vector<bool> has_grandmaster(show.nodes.size());
  for (NodeId id = 0; id < parts.size(); ++id) {
    voters[part_of(id)] += show.nodes[id].voter;
    deciding[part_of(id)] += show.nodes[id].voter && show.nodes[id].seat < seats;
    if (show.nodes[id].is_grandmaster()) has_grandmaster[part_of(id)] = true;
  }
  std::vector<TimeReach> reach(show.nodes.size());
  for (NodeId id = 0; id < reach.size(); ++id)
    reach[id] = {part_of(id), cabled[id], has_grandmaster[part_of(id)], voters[part_of(id)],
                 2 * deciding[part_of(id)] > seats};
  return reach;
}

LockLoss lock_loss(const Show& show, const Failure& failure) {
  const std::vector<TimeReach> reach = time_reach(show, failure);
  const auto all_voters = static_cast<std::size_t>(std::ranges::count_if(show.nodes, &Node::voter));
  LockLoss loss;
  for (const NodeId id : nodes_of(show, Role::device)) {
    if (!reach[id].is_cabled) continue;
    ++loss.powered;
    loss.unlocked += !reach[id].has_grandmaster || 2 * reach[id].voters <= all_voters || !reach[id].is_sure;
  }
  return loss;
}

std::vector<AssessedFailure> failures_that_cost_the_lock(const Show& show) {
  std::vector<Failure> failures;
  list_voter_failures(show, failures);
  list_plant_failures(show, failures);
  std::vector<AssessedFailure> costly;
  for (const Failure& failure : failures) {
    const LockLoss loss = lock_loss(show, failure);
    if (loss.unlocked > 0) costly.push_back({failure.name, loss});
  }
  std::ranges::stable_sort(costly, std::greater{}, [](const AssessedFailure& each) { return each.loss.unlocked; });
  return costly;
}

}  // namespace corvane::show
