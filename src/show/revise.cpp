#include "show/revise.hpp"

#include <algorithm>
#include <array>
#include <functional>
#include <map>
#include <unordered_map>
#include <unordered_set>
#include <utility>

#include "show/addresses.hpp"
#include "show/backups.hpp"
#include "show/box_names.hpp"
#include "show/card_inputs.hpp"
#include "show/feeds.hpp"
#include "show/identity.hpp"
#include "show/labels.hpp"
#include "show/tree.hpp"
#include "show/voters.hpp"
#include "timing/settings.hpp"
#include "wire/address_text.hpp"

namespace corvane::show {
namespace {

/// For each position in one list, the position in another.
using Positions = std::vector<std::uint32_t>;
constexpr std::uint32_t kUnmatched = ~std::uint32_t{};

std::pair<Uid, std::uint32_t> id_of(const Node& node) { return {node.uid, node.birth}; }
std::pair<Uid, std::uint32_t> id_of(const Stream& stream) { return {stream.media.uid, stream.media.birth}; }

/// Where each of the file's things goes in the next version.
template <class Thing>
Positions match(const std::vector<Thing>& current, const std::vector<Thing>& file) {
  std::unordered_map<std::string_view, std::uint32_t> unclaimed;
  for (std::uint32_t position = 0; position < current.size(); ++position) {
    if (!current[position].removed) unclaimed[current[position].name] = position;
  }
  Positions positions(file.size(), kUnmatched);
  std::map<std::pair<Uid, std::uint32_t>, std::uint32_t> by_id;
  for (const auto& [name, position] : unclaimed) by_id[id_of(current[position])] = position;
  for (std::size_t each = 0; each < file.size(); ++each) {
    const auto found = by_id.find(id_of(file[each]));
    if (!file[each].has_written_id || found == by_id.end() || !can_become(current[found->second], file[each])) continue;
    unclaimed.erase(current[positions[each] = found->second].name);
  }
  const auto claim_by = [&](std::string Thing::*name, bool only_if_renamed_already) {
    for (std::size_t each = 0; each < file.size(); ++each) {
      const Thing& next = file[each];
      const auto found = unclaimed.find(next.*name);
      if (positions[each] != kUnmatched || found == unclaimed.end()) continue;
      const Thing& old = current[found->second];
      const bool is_used =
          !next.was.empty() && next.restored_was.value_or(next.was) == old.restored_was.value_or(old.was);
      if (!can_become(old, next) || (only_if_renamed_already && !is_used)) continue;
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
    // A controller speaks under the uid of its own file, so one that is put back must be the same node again.
    for (std::uint32_t position = 0; position < current.size(); ++position) {
      const Node& node = current[position];
      if (node.removed && node.role == Role::controller) by_uid[node.uid] = position;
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
    if (positions[each] < streams.size()) {
      Stream& old = streams[positions[each]];
      next.media.uid = old.media.uid;
      next.media.birth = old.media.birth;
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

/// A show keeps its voters for life. A file that is silent about them leaves them as they are.
Result<> check_votes(const Show& current, const Show& file, const Positions& positions, const Show& next) {
  const bool has_new_rule = file.voters_in_file && file.voters_in_file != current.voters_in_file;
  for (std::size_t each = 0; each < file.nodes.size(); ++each) {
    const Node& node = file.nodes[each];
    const Node* old = positions[each] < current.nodes.size() ? &current.nodes[positions[each]] : nullptr;
    const bool votes = next.nodes[positions[each]].voter;
    if (node.voter == votes) continue;
    if (!node.voter_in_file) {
      if (!has_new_rule || !votes) continue;
      return fail("`voters` would take the vote from \"{}\", and a show keeps its voters for life; leave `voters` out",
                  node.name);
    }
    if (old && old->voter_in_file == node.voter_in_file) continue;
    return fail("\"{}\" cannot {} a vote, as a show keeps its voters for life; leave its `voter` out", node.name,
                votes ? "lose" : "gain");
  }
  return {};
}

/// Whether a file's uid comes from an `id`, and not from the names. See assign_identities().
bool is_written(Uid uid, const std::string& name, const std::string& was, Uid scope) {
  constexpr Uid kMostAttempts = 4;
  for (Uid attempt = 1; attempt <= kMostAttempts; ++attempt) {
    if (uid == uid_from(name, scope + attempt)) return false;
  }
  return uid != uid_from(was.empty() ? name : was, scope);
}

Uid uid_of(const Node& node) { return node.uid; }
Uid uid_of(const Stream& stream) { return stream.media.uid; }

/// An old export may give a thing the `id` that it had before it was removed and added again.
template <class Thing>
Result<> check_ids(const std::vector<Thing>& current, const std::vector<Thing>& file, const Positions& positions,
                   Uid scope) {
  for (std::size_t each = 0; each < file.size(); ++each) {
    const Thing& thing = file[each];
    const Uid uid = uid_of(thing);
    if (positions[each] >= current.size() || uid == uid_of(current[positions[each]])) continue;
    const auto had_it = [uid](const Thing& it) { return it.removed && uid_of(it) == uid; };
    if (!is_written(uid, thing.name, thing.was, scope) || std::ranges::any_of(current, had_it)) continue;
    return fail("the `id` of \"{}\" cannot change; write id = {:#010x}, or add it again under a new name", thing.name,
                uid_of(current[positions[each]]));
  }
  return {};
}

/// An old file's `was` has been used once. If that name has gone to another thing since, the line may mean either.
template <class Thing>
Result<> check_renames(const std::vector<Thing>& current, const std::vector<Thing>& file, const Positions& positions) {
  for (std::size_t each = 0; each < file.size(); ++each) {
    const Thing& thing = file[each];
    if (positions[each] >= current.size()) continue;
    const Thing& taken = current[positions[each]];
    if (taken.name != thing.was || taken.name == thing.name || uid_of(taken) == uid_of(thing)) continue;
    const auto first = std::ranges::find(current, uid_of(thing), [](const Thing& it) { return uid_of(it); });
    if (first == current.end() ||
        std::ranges::count(positions, static_cast<std::uint32_t>(first - current.begin())) > 0)
      continue;
    if (first->name != thing.name && first->was != thing.name &&
        std::ranges::count(first->earlier_names, thing.name) == 0)
      continue;
    const std::string to_go_back =
        first->removed ? "leave its `was` out" : fmt::format("write was = \"{}\"", first->name);
    return fail(
        "\"{0}\" was made from an earlier \"{1}\", and this file would rename the present one; if you mean that, write "
        "id = {2:#010x} for \"{0}\", or else {3}",
        thing.name, thing.was, uid_of(taken), to_go_back);
  }
  return {};
}

/// A file from before two nodes passed a name between them reads like one that has lost its `was` lines.
Result<> check_passed_names(const Show& current, const Show& file, const Positions& positions) {
  const auto live_with = [&](Uid uid) {
    return std::ranges::find_if(current.nodes, [&](const Node& it) { return !it.removed && it.uid == uid; });
  };
  for (std::size_t each = 0; each < file.nodes.size(); ++each) {
    const Node& node = file.nodes[each];
    if (!node.was.empty() || positions[each] >= current.nodes.size()) continue;
    const Node& taken = current.nodes[positions[each]];
    const auto first = live_with(node.uid);
    if (taken.uid == node.uid || first == current.nodes.end()) continue;
    // A file that has the other under a name of its own knows of the rename.
    const auto kept = std::ranges::find(positions, static_cast<std::uint32_t>(first - current.nodes.begin()));
    if (kept != positions.end()) {
      const Uid its = file.nodes[static_cast<std::size_t>(kept - positions.begin())].uid;
      if (its == first->uid || live_with(its) == current.nodes.end()) continue;
    }
    return fail(
        "this file may be from before \"{0}\" was renamed \"{1}\"; if it means today's \"{0}\", write id = {2:#010x} "
        "for that, or else first give that a name which is not in use",
        node.name, first->name, taken.uid);
  }
  return {};
}

/// Other makers' receivers go by a stream's `group`, so the stream must have the one that the file says.
Result<> check_groups(const Show& file, const Positions& positions, const Show& next) {
  const auto group_of = [](const Stream& stream) { return stream.media.flows.red.group.address; };
  for (std::size_t each = 0; each < file.streams.size(); ++each) {
    const Stream& stream = file.streams[each];
    const wire::Ipv4 given = group_of(next.streams[positions[each]]);
    if (given == group_of(stream) || has_natural_group(stream)) continue;
    const auto has_its_natural_group = [&](const Stream& other) {
      return number_of(group_of(other)) == stream.media.uid % kGroups;
    };
    if (std::ranges::any_of(file.streams, has_its_natural_group)) continue;
    return fail(
        "\"{}\" would have the `group` {} and not {}, as a stream keeps its group and none is used twice; write that "
        "one, or add a stream with a new name and a new group",
        stream.name, wire::dotted(given), wire::dotted(group_of(stream)));
  }
  return {};
}

/// Refuses an edit of a key that no apply changes.
Result<> check_lasting_keys(const Show& current, const Show& file, const Positions& nodes, const Positions& streams) {
  if (file.start != current.start)
    return fail("`start` cannot change in a show that has begun; put back the one that `corvane route export` gives");
  if (file.groups != current.groups)
    return fail("other `groups` would move every stream; put them back, or use `corvane show reset` between shows");
  if (file.uid != current.uid && is_written(file.uid, file.name, file.was, 0))
    return fail("the `id` of a show cannot change; write id = {:#010x}", current.uid);
  // An empty store that started from such a file would found another show.
  if (file.uid != current.uid) {
    return fail("this file has lost the show's identity, which a new store would need; write id = {:#010x} at its top",
                current.uid);
  }
  return check_ids(current.nodes, file.nodes, nodes, file.uid).and_then([&] {
    return check_ids(current.streams, file.streams, streams, file.uid);
  });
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

template <class Thing>
bool reuses_a_name(const std::vector<Thing>& current, const std::vector<Thing>& next) {
  std::unordered_multimap<std::string_view, const Thing*> holders;
  for (const Thing& thing : current) {
    for (const std::string* name : {&thing.name, &thing.was}) holders.emplace(*name, &thing);
    for (const std::string& name : thing.earlier_names) holders.emplace(name, &thing);
  }
  return std::ranges::any_of(next, [&](const Thing& thing) {
    const auto [first, last] = holders.equal_range(thing.name);
    const auto is_another = [&](const auto& it) { return id_of(*it.second) != id_of(thing); };
    const auto has_it_already = [&](const auto& it) { return !is_another(it) && it.second->name == thing.name; };
    return !thing.removed && std::any_of(first, last, is_another) && std::none_of(first, last, has_it_already);
  });
}

}  // namespace

bool can_become(const Node& old, const Node& next) {
  return old.role == next.role && old.may_lead == next.may_lead && old.network == next.network;
}
bool can_become(const Stream& /*old*/, const Stream& /*next*/) { return true; }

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
  revise_links(current, file, nodes, next);
  revise_streams(file, streams, nodes, birth, next.streams);
  free_groups_of_returning_streams(current, file, streams, next);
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
  if (const Result<> apart = check_box_names(current, next); !apart) return tl::unexpected(apart.error());
  keep_card_inputs(current, next);
  move_routes(nodes, streams, next);
  return check_lasting_keys(current, file, nodes, streams)
      .and_then([&] { return check_renames(current.nodes, file.nodes, nodes); })
      .and_then([&] { return check_renames(current.streams, file.streams, streams); })
      .and_then([&] { return check_passed_names(current, file, nodes); })
      .and_then([&] { return check_card_inputs(next); })
      .and_then([&] { return check_feeds(next); })
      .and_then([&] { return check_votes(current, file, nodes, next); })
      .and_then([&] { return check_groups(file, streams, next); })
      .map([&] {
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

bool reuses_a_name(const Show& current, const Show& next) {
  return reuses_a_name(current.nodes, next.nodes) || reuses_a_name(current.streams, next.streams);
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
