#include "show/revise.hpp"

#include <algorithm>
#include <set>
#include <unordered_set>
#include <utility>

#include "show/addresses.hpp"
#include "show/backups.hpp"
#include "show/box_names.hpp"
#include "show/card_inputs.hpp"
#include "show/guest_clocks.hpp"
#include "show/identity.hpp"
#include "show/labels.hpp"
#include "show/revision_checks.hpp"
#include "show/tree.hpp"
#include "show/voters.hpp"
#include "timing/settings.hpp"

namespace corvane::show {
namespace {

template <class Thing>
void note_rename(const Thing& old, Thing& next) {
  next.was = old.name == next.name ? old.was : old.name;
  if (!next.restored_was && old.name == next.name) next.restored_was = old.restored_was;
  if (next.restored_was == next.was) next.restored_was.reset();
}

template <class Thing>
std::vector<Thing> all_removed(std::vector<Thing> things) {
  for (Thing& thing : things) thing.removed = true;
  return things;
}

/// As an export from before the last replacement does. `box replace` edits the running show, and so knows its history.
bool names_a_former_box(const Node& in_file, const Node& old) {
  return !old.box.empty() && std::ranges::count(old.earlier_names, in_file.box) > 0 &&
         std::ranges::count(in_file.earlier_names, in_file.box) == 0;
}

/// Whether `box` is only a name of a renamed node that has no spare. The box that fills it may have any of its names.
bool names_the_node(const std::string& box, const Node& old) {
  return old.box.empty() && !old.was.empty() &&
         (old.box_names.empty() ? box == old.name
                                : box != old.box_names.front() && std::ranges::count(old.box_names, box) > 0);
}

/// Which of the file's nodes keep their present box, whatever the file says. The crew's file may not know of a
/// replacement, and must not undo it. But a file that swaps boxes back knows of it: that gives the node's present box
/// another place, and takes its former box from another node.
std::vector<bool> keep_their_boxes(const Show& file, const Positions& positions, const std::vector<Node>& nodes) {
  std::vector<bool> keeps(file.nodes.size());
  const auto is_released = [&](const std::string& box) {
    for (std::size_t each = 0; each < keeps.size(); ++each) {
      if (positions[each] < nodes.size() && nodes[positions[each]].box == box)
        return !keeps[each] && file.nodes[each].box != box;
    }
    return false;
  };
  for (bool is_settled = false; !std::exchange(is_settled, true);) {
    for (std::size_t each = 0; each < keeps.size(); ++each) {
      const Node& node = file.nodes[each];
      if (keeps[each] || positions[each] >= nodes.size()) continue;
      const Node& old = nodes[positions[each]];
      const auto swaps = [&] {
        return is_released(node.box) && std::ranges::count(file.nodes, old.box, &Node::box) > 0;
      };
      keeps[each] = node.box.empty() || (names_a_former_box(node, old) && !swaps());
      if (keeps[each]) is_settled = false;
    }
  }
  return keeps;
}

void revise_nodes(const std::vector<Node>& current, const Show& file, const Positions& positions, std::uint32_t birth,
                  std::vector<Node>& nodes) {
  const std::vector<bool> keeps_box = keep_their_boxes(file, positions, nodes);
  std::unordered_set<Uid> taken;
  for (const Node& node : nodes) taken.insert(node.uid);
  for (std::size_t each = 0; each < file.nodes.size(); ++each) {
    Node next = file.nodes[each];
    if (positions[each] < nodes.size()) {
      Node& old = nodes[positions[each]];
      next.uid = old.uid;
      next.birth = old.birth;
      next.placed = old.placed;
      next.keeper = old.keeper;
      note_rename(old, next);
      next.earlier_names = old.earlier_names;
      if (next.was != old.was && !old.was.empty()) next.earlier_names.push_back(old.was);
      if (keeps_box[each]) next.box = old.box;
      if (names_the_node(next.box, old)) {
        // From now on the line names a former box, should a spare take the place.
        if (std::ranges::count(next.earlier_names, next.box) == 0) next.earlier_names.push_back(next.box);
        next.box.clear();
      }
      if (next.box != old.box && !old.box.empty()) next.earlier_names.push_back(old.box);
      next.ports = old.ports;
      next.labels = merged(old.labels, next.labels, next.outputs);
      next.voter = old.voter;
      next.is_added_voter = old.is_added_voter;
      next.seat = old.seat;
      next.replacement = old.replacement;
      old = std::move(next);
      continue;
    }
    if (next.role == Role::device && (!next.has_written_id || taken.contains(next.uid))) next.birth = birth;
    // A change of `grandmaster` makes another device, but the same loudspeakers are on its outputs.
    for (const Node& old : current) {
      if (!old.removed && old.name == next.name && std::ranges::count(positions, &old - current.data()) == 0)
        next.labels = merged(old.labels, next.labels, next.outputs);
    }
    if (taken.contains(next.uid)) next.uid = 0;
    next.ports.assign(next.role == Role::network_switch ? 0 : 2, kUnmatched);
    next.voter = next.keeper = false;
    nodes.push_back(std::move(next));
  }
}

/// A file that was written for an earlier default must not take a show's clock away.
void keep_inherited_clocks(const Show& current, Show& next) {
  if (has_stock_election(next) && !has_stock_election(current)) return;
  for (std::size_t each = 0; each < current.nodes.size(); ++each) {
    const Node& old = current.nodes[each];
    Node& node = next.nodes[each];
    const bool is_unsaid = node.guest_clock == GuestClock::by_default && !node.refuse_clock;
    if (is_unsaid && old.guest_clock == GuestClock::inherited && !old.refuse_clock) node.guest_clock = old.guest_clock;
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

void revise_streams(const Show& file, const Positions& positions, const Positions& nodes, std::uint32_t birth,
                    std::vector<Stream>& streams) {
  std::unordered_set<Uid> taken;
  for (const Stream& stream : streams) taken.insert(stream.media.uid);
  for (std::size_t each = 0; each < file.streams.size(); ++each) {
    Stream next = file.streams[each];
    next.sender = nodes[next.sender];
    next.media.id = positions[each];
    const bool is_born_again = std::exchange(next.is_born_again, false);
    if (positions[each] < streams.size()) {
      Stream& old = streams[positions[each]];
      next.media.uid = old.media.uid;
      next.media.birth = is_born_again ? birth : old.media.birth;
      next.ssrc_offset = old.ssrc_offset;
      next.media.flows = old.media.flows;
      next.labels = merged(old.labels, next.labels, control::channels_of(next.media));
      note_rename(old, next);
      next.earlier_names = old.earlier_names;
      if (next.was != old.was && !old.was.empty() && std::ranges::count(next.earlier_names, old.was) == 0)
        next.earlier_names.push_back(old.was);
      old = std::move(next);
      continue;
    }
    if (taken.contains(next.media.uid)) next.media = {next.media.id, next.media.format};
    if (!next.has_written_id || next.media.uid == 0) next.media.birth = birth;
    streams.push_back(std::move(next));
  }
}

/// A stream that an export or a backup brings back has its chosen `group` again, which other makers' receivers go by.
void free_groups_of_returning_streams(const Show& current, const Show& file, const Positions& positions, Show& next) {
  for (std::size_t each = 0; each < file.streams.size(); ++each) {
    const Stream& stream = file.streams[each];
    if (positions[each] < current.streams.size() || !stream.has_written_id || has_natural_group(stream)) continue;
    for (const Stream& old : current.streams) {
      const bool was_it = old.removed && (old.name == stream.name || old.media.uid == stream.media.uid);
      if (!was_it || old.media.flows.red.group != stream.media.flows.red.group) continue;
      next.streams[old.media.id].media.flows = {};
      next.streams[positions[each]].media.flows = stream.media.flows;
    }
  }
}

void move_routes(const Positions& nodes, const Positions& streams, Show& show) {
  for (Route& route : show.routes) route.receiver = nodes[route.receiver];
  for_each_routed_stream(show, [&](media::Stream& stream) { stream.id = streams[stream.id]; });
  for (ForeignRoute& foreign : show.foreign_routes) foreign.route.receiver = nodes[foreign.route.receiver];
  assign_identities(show);
}

/// The same file must leave the crew's delays, though `current` may not have recorded which delays it names.
void keep_unrecorded_delays(const Show& current, Show& next) {
  const auto key_of = [](const Route& it) {
    return std::tuple(it.receiver, it.media.output, it.media.channels, it.media.delay_samples);
  };
  const auto has_own_delay = [](const Show& show, const Route& it) {
    return it.media.delay_samples != show.nodes[it.receiver].delay_samples;
  };
  std::set<decltype(key_of({}))> unrecorded;
  for (const Route& route : current.all_routes()) {
    if (route.had_named_delay || (!current.knows_named_delays && !route.pins_delay && !has_own_delay(current, route)))
      unrecorded.insert(key_of(route));
  }
  const auto keep = [&](Route& route) {
    const bool is_own = has_own_delay(next, route);
    route.had_named_delay |= unrecorded.contains(key_of(route)) && (route.pins_delay || is_own);
    route.pins_delay = route.had_named_delay ? is_own : route.pins_delay && !is_own;
  };
  for (Route& route : next.routes) keep(route);
  for (ForeignRoute& foreign : next.foreign_routes) keep(foreign.route);
}

template <class Thing>
Positions erase_removed(std::vector<Thing>& things) {
  Positions positions;
  std::uint32_t kept = 0;
  for (const Thing& thing : things) positions.push_back(thing.removed ? kUnmatched : kept++);
  std::erase_if(things, std::mem_fn(&Thing::removed));
  return positions;
}

void keep_kind_of_run(const Show& current, Show& next) {
  next.latency_change = current.latency_change;
  if (current.transport && (!next.transport || next.transport->changes <= current.transport->changes))
    next.transport = current.transport;
  next.any_address = current.any_address;
  next.has_our_switches = current.has_our_switches;
  next.is_wall_clock_rehearsal = current.is_wall_clock_rehearsal;
  next.has_kernel_stamps = current.has_kernel_stamps;
}

/// `matched` is what an apply would make of `next`, which lists its streams in another order.
void copy_card_inputs(const Show& matched, const Positions& streams, Show& next) {
  const std::vector<CardInputs> used = card_inputs_of(matched);
  for (std::size_t each = 0; each < streams.size(); ++each) {
    const Stream& same = matched.streams[streams[each]];
    copy_left_cards(same, next.streams[each]);
    next.streams[each].card_inputs = same.card_inputs.empty() ? used[streams[each]] : same.card_inputs;
  }
  keep_card_inputs(Show(next), next);  // lists none that are in order
}

/// Gives the show the file's voters, if some of its own cannot decide a lock.
void reset_voters(const Show& current, const Show& file, Show& next) {
  if (deciding_seats(current) == std::ranges::count_if(current.nodes, &Node::voter)) return;
  const Positions positions = match(current.nodes, file.nodes);
  for (Node& node : next.nodes) node.voter = node.is_added_voter = false;
  for (std::size_t each = 0; each < positions.size(); ++each) {
    next.nodes[positions[each]].voter = file.nodes[each].voter;
    next.nodes[positions[each]].seat = file.nodes[each].seat;
  }
  next.voters_in_file = file.voters_in_file;
}

/// For a file that no apply would take. Only the devices' uids, the boxes' places, the card inputs and the crew's
/// labels are carried over, as by an apply.
Result<Show> begin_from(const Show& current, const Show& file, std::uint32_t birth) {
  const Positions nodes = match(current.nodes, file.nodes);
  const Positions streams = match(current.streams, file.streams);
  Show matched = file;
  matched.nodes = all_removed(current.nodes);
  matched.streams = all_removed(current.streams);
  revise_nodes(current.nodes, file, nodes, birth, matched.nodes);
  keep_box_names(current, matched);
  revise_streams(file, streams, nodes, birth, matched.streams);
  keep_card_inputs(current, matched);

  Show next = file;
  keep_kind_of_run(current, next);
  for (std::size_t each = 0; each < nodes.size(); ++each) {
    Node& node = next.nodes[each];
    const Node& same = matched.nodes[nodes[each]];
    node.box = same.box;
    node.box_names = same.box_names;
    node.earlier_names = same.earlier_names;
    node.labels = same.labels;
    // A rack's table, which has its mutes and gains, goes by its uid. A node that loses its own gets another later.
    if (node.role != Role::device || nodes[each] >= current.nodes.size() || node.uid == same.uid) continue;
    if (const auto other = std::ranges::find(next.nodes, same.uid, &Node::uid); other != next.nodes.end())
      other->uid = 0;
    node.uid = same.uid;
  }
  if (check_card_inputs(matched)) copy_card_inputs(matched, streams, next);
  for (std::size_t each = 0; each < streams.size(); ++each)
    next.streams[each].labels = matched.streams[streams[each]].labels;
  return check_box_names(current, matched).map([&] { return std::move(next); });
}

}  // namespace

Result<Show> revise(const Show& current, const Show& file, std::uint32_t birth) {
  if (file.uid != current.uid && file.name != current.name && file.was != current.name) {
    return fail("this file is of the show \"{0}\", and the plant runs \"{1}\"; to rename the show, write was = \"{1}\"",
                file.name, current.name);
  }
  Show next = file;
  next.uid = current.uid;
  next.was = current.name == file.name ? current.was : current.name;
  keep_kind_of_run(current, next);
  if (!next.voters_in_file) next.voters_in_file = current.voters_in_file;
  next.nodes = all_removed(current.nodes);
  next.links = all_removed(current.links);
  next.streams = all_removed(current.streams);

  const Positions nodes = match(current.nodes, file.nodes);
  const Positions streams = match(current.streams, file.streams);
  revise_nodes(current.nodes, file, nodes, birth, next.nodes);
  keep_box_names(current, next);
  keep_inherited_clocks(current, next);
  revise_links(current, file, nodes, next);
  revise_streams(file, streams, nodes, birth, next.streams);
  free_groups_of_returning_streams(current, file, streams, next);
  if (std::max(next.streams.size(), next.nodes.size()) > kGroups) {
    return fail("a show can have {} streams and as many nodes in all its life; start a new show", kGroups);
  }
  if (const Result<> enough = check_quorum(current, next); !enough) return tl::unexpected(enough.error());
  if (const Result<> apart = check_box_names(current, next); !apart) return tl::unexpected(apart.error());
  keep_card_inputs(current, next);
  move_routes(nodes, streams, next);
  keep_unrecorded_delays(current, next);
  return check_revision(current, file, nodes, streams, next).map([&] {
    choose_keepers(next);
    return std::move(next);
  });
}

Result<Show> reset(const Show& current, const Show& file, std::uint32_t birth) {
  Result<Show> next = revise(current, file, birth);
  if (!next && file.uid != current.uid) return next;
  if (next) reset_voters(current, file, *next);
  if (!next) next = begin_from(current, file, birth);
  if (!next) return next;
  for (Node& node : next->nodes) {
    if (node.role == Role::device) node.birth = birth;
  }
  for (Stream& stream : next->streams) stream.media.birth = birth;
  assign_identities(*next);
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
