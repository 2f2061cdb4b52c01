#include "show/revise.hpp"

#include <algorithm>
#include <functional>
#include <unordered_map>
#include <unordered_set>

#include "show/addresses.hpp"
#include "show/identity.hpp"
#include "show/tree.hpp"

namespace corvane::show {
namespace {

/// For each position in one list, the position in another.
using Positions = std::vector<std::uint32_t>;
constexpr std::uint32_t kUnmatched = ~std::uint32_t{};

bool can_become(const Node& old, const Node& next) { return old.role == next.role && old.network == next.network; }
bool can_become(const Stream& /*old*/, const Stream& /*next*/) { return true; }

/// Where each of the file's things goes in the next version.
template <class Thing>
Positions match(const std::vector<Thing>& current, const std::vector<Thing>& file) {
  std::unordered_map<std::string_view, std::uint32_t> unclaimed;
  for (std::uint32_t position = 0; position < current.size(); ++position) {
    if (!current[position].removed) unclaimed[current[position].name] = position;
  }
  Positions positions(file.size(), kUnmatched);
  const auto claim_by = [&](std::string Thing::*name, bool only_if_renamed_already) {
    for (std::size_t each = 0; each < file.size(); ++each) {
      const Thing& next = file[each];
      const auto found = unclaimed.find(next.*name);
      if (positions[each] != kUnmatched || found == unclaimed.end()) continue;
      const Thing& old = current[found->second];
      if (!can_become(old, next) || (only_if_renamed_already && (next.was.empty() || next.was != old.was))) continue;
      positions[each] = found->second;
      unclaimed.erase(found);
    }
  };
  // A `was` may stay in the file, and must not rename anything a second time.
  claim_by(&Thing::name, true);
  // Where two things say that they were one, the file does not say which it has become.
  std::unordered_set<std::string_view> former_names;
  for (std::size_t each = 0; each < file.size(); ++each) {
    if (positions[each] == kUnmatched && !former_names.insert(file[each].was).second) unclaimed.erase(file[each].was);
  }
  claim_by(&Thing::was, false);
  claim_by(&Thing::name, false);
  // A file from before a rename means the same box, which keeps its first name. A stream's old name may mean any sound.
  if constexpr (std::is_same_v<Thing, Node>) {
    std::unordered_map<Uid, std::uint32_t> by_uid;
    for (const auto& [name, position] : unclaimed) {
      if (!current[position].was.empty()) by_uid[current[position].uid] = position;
    }
    for (std::size_t each = 0; each < file.size(); ++each) {
      const auto found = by_uid.find(file[each].uid);
      if (positions[each] == kUnmatched && found != by_uid.end() && can_become(current[found->second], file[each]))
        positions[each] = found->second;
    }
  }

  auto end = static_cast<std::uint32_t>(current.size());
  for (std::uint32_t& position : positions) {
    if (position == kUnmatched) position = end++;
  }
  return positions;
}

template <class Thing>
std::vector<Thing> all_removed(std::vector<Thing> things) {
  for (Thing& thing : things) thing.removed = true;
  return things;
}

void revise_nodes(const Show& file, const Positions& positions, std::vector<Node>& nodes) {
  std::unordered_set<Uid> taken;
  for (const Node& node : nodes) taken.insert(node.uid);
  for (std::size_t each = 0; each < file.nodes.size(); ++each) {
    Node next = file.nodes[each];
    if (positions[each] < nodes.size()) {
      Node& old = nodes[positions[each]];
      next.uid = old.uid;
      next.was = old.name == next.name ? old.was : old.name;
      next.earlier_names = old.earlier_names;
      if (next.was != old.was && !old.was.empty()) next.earlier_names.push_back(old.was);
      // The crew's file may not know of a replacement, and must not undo it.
      if (next.box.empty()) next.box = old.box;
      if (next.box != old.box && !old.box.empty()) next.earlier_names.push_back(old.box);
      next.ports = old.ports;
      next.voter = old.voter;
      next.seat = old.seat;
      next.replacement = old.replacement;
      old = std::move(next);
      continue;
    }
    if (taken.contains(next.uid)) next.uid = 0;
    next.ports.assign(next.role == Role::network_switch ? 0 : 2, kUnmatched);
    next.voter = false;
    nodes.push_back(std::move(next));
  }
}

/// A host's ports are red and blue, and a switch's uplink is its first.
void plug_in(Show& show, Link link) {
  const auto id = static_cast<LinkId>(show.links.size());
  std::vector<LinkId>& lower = show.nodes[link.lower.node].ports;
  if (show.nodes[link.lower.node].role != Role::network_switch) {
    lower[port_of(link.network)] = id;
  } else if (!lower.empty() && show.links[lower.front()].lower.node == link.lower.node) {
    lower.front() = id;
  } else {
    for (const LinkId below : lower) ++show.links[below].upper.port;
    lower.insert(lower.begin(), id);
  }
  link.upper.port = static_cast<PortId>(show.nodes[link.upper.node].ports.size());
  show.nodes[link.upper.node].ports.push_back(id);
  show.links.push_back(std::move(link));
}

void revise_links(const Show& current, const Show& file, const Positions& nodes, Show& next) {
  for (Link link : file.links) {
    link.upper.node = nodes[link.upper.node];
    link.lower.node = nodes[link.lower.node];
    const bool existed = link.lower.node < current.nodes.size();
    const std::optional<LinkId> old = existed ? uplink_of(current, link.lower.node, link.network) : std::nullopt;
    if (old && current.links[*old].upper.node == link.upper.node) {
      link.upper.port = next.links[*old].upper.port;
      next.links[*old] = std::move(link);
    } else {
      plug_in(next, std::move(link));
    }
  }
}

void revise_streams(const Show& file, const Positions& positions, const Positions& nodes,
                    std::vector<Stream>& streams) {
  std::unordered_set<Uid> taken;
  for (const Stream& stream : streams) taken.insert(stream.media.uid);
  for (std::size_t each = 0; each < file.streams.size(); ++each) {
    Stream next = file.streams[each];
    next.sender = nodes[next.sender];
    next.media.id = positions[each];
    if (positions[each] < streams.size()) {
      Stream& old = streams[positions[each]];
      next.media.uid = old.media.uid;
      next.media.flows = old.media.flows;
      next.was = old.name == next.name ? old.was : old.name;
      old = std::move(next);
      continue;
    }
    if (taken.contains(next.media.uid)) next.media = {next.media.id, next.media.format};
    streams.push_back(std::move(next));
  }
}

void move_routes(const Positions& nodes, const Positions& streams, Show& show) {
  for (Route& route : show.routes) {
    route.receiver = nodes[route.receiver];
    route.media.stream.id = streams[route.media.stream.id];
  }
  for (ForeignRoute& foreign : show.foreign_routes) foreign.route.receiver = nodes[foreign.route.receiver];
  assign_identities(show);
}

template <class Thing>
Positions erase_removed(std::vector<Thing>& things) {
  Positions positions;
  std::uint32_t kept = 0;
  for (const Thing& thing : things) positions.push_back(thing.removed ? kUnmatched : kept++);
  std::erase_if(things, std::mem_fn(&Thing::removed));
  return positions;
}

/// A removed grandmaster stops, and keeps its seat. A removed device still votes, but may be taken away at any time.
Result<> check_quorum(const Show& current, const Show& next) {
  const auto still_votes = [](const Node& node) { return node.voter && !node.removed; };
  const auto left = std::ranges::count_if(next.nodes, still_votes);
  const auto seats = std::ranges::count_if(next.nodes, &Node::voter);
  if (2 * left > seats) return {};
  for (NodeId id = 0; id < current.nodes.size(); ++id) {
    if (!still_votes(current.nodes[id]) || !next.nodes[id].removed) continue;
    return fail(
        "this file leaves {1} of the show's {2} voters, too few for a lock; keep \"{0}\", or write was = \"{0}\" on "
        "the node that takes its place",
        current.nodes[id].name, left, seats);
  }
  return {};
}

/// A file need not know of a replacement, and so may give that spare another place.
Result<> check_boxes(const Show& show) {
  std::unordered_map<std::string_view, std::string_view> filled;
  for (const Node& node : show.nodes) {
    if (node.removed) continue;
    const auto [earlier, is_new] = filled.try_emplace(node.box.empty() ? node.name : node.box, node.name);
    if (!is_new) {
      return fail("the box {} would be both {} and {}; give one of them another `box`", earlier->first, earlier->second,
                  node.name);
    }
  }
  return {};
}

}  // namespace

Result<Show> revise(const Show& current, const Show& file) {
  if (file.uid != current.uid && file.name != current.name && file.was != current.name) {
    return fail("this file is of the show \"{0}\", and the plant runs \"{1}\"; to rename the show, write was = \"{1}\"",
                file.name, current.name);
  }
  if (file.start != current.start)
    return fail("`start` cannot change in a show that has begun; put back the one that `corvane route export` gives");
  Show next = file;
  next.uid = current.uid;
  next.was = current.name == file.name ? current.was : current.name;
  next.latency_change = current.latency_change;
  next.any_address = current.any_address;
  next.is_wall_clock_rehearsal = current.is_wall_clock_rehearsal;
  next.has_kernel_stamps = current.has_kernel_stamps;
  next.nodes = all_removed(current.nodes);
  next.links = all_removed(current.links);
  next.streams = all_removed(current.streams);

  const Positions nodes = match(current.nodes, file.nodes);
  const Positions streams = match(current.streams, file.streams);
  revise_nodes(file, nodes, next.nodes);
  revise_links(current, file, nodes, next);
  revise_streams(file, streams, nodes, next.streams);
  if (std::max(next.streams.size(), next.nodes.size()) > kGroups) {
    return fail("a show can have {} streams and as many nodes in all its life; start a new show", kGroups);
  }
  const auto still_votes = [](const Node& node) { return node.voter && !node.removed; };
  if (std::ranges::any_of(next.nodes, &Node::voter) && std::ranges::none_of(next.nodes, still_votes)) {
    const Node& voter = *std::ranges::find_if(next.nodes, &Node::voter);
    return fail(
        "this file removes every voter, so the plant could never lock again; keep \"{0}\", or write "
        "was = \"{0}\" on the node that takes its place",
        voter.name);
  }
  if (const Result<> enough = check_quorum(current, next); !enough) return tl::unexpected(enough.error());
  if (const Result<> apart = check_boxes(next); !apart) return tl::unexpected(apart.error());
  move_routes(nodes, streams, next);
  return next;
}

Show without_removed(const Show& show) {
  Show rest = show;
  const Positions nodes = erase_removed(rest.nodes);
  const Positions links = erase_removed(rest.links);
  const Positions streams = erase_removed(rest.streams);
  for (Link& link : rest.links) {
    link.upper.node = nodes[link.upper.node];
    link.lower.node = nodes[link.lower.node];
  }
  for (NodeId node = 0; node < rest.nodes.size(); ++node) {
    std::vector<LinkId>& ports = rest.nodes[node].ports;
    for (LinkId& link : ports) link = links[link];
    std::erase(ports, kUnmatched);
    for (PortId port = 0; port < ports.size(); ++port) {
      Link& link = rest.links[ports[port]];
      (link.upper.node == node ? link.upper : link.lower).port = port;
    }
  }
  for (Stream& stream : rest.streams) {
    stream.sender = nodes[stream.sender];
    stream.media.id = streams[stream.media.id];
  }
  move_routes(nodes, streams, rest);
  return rest;
}

}  // namespace corvane::show
