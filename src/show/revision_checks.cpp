#include "show/revision_checks.hpp"

#include <algorithm>

#include "show/addresses.hpp"
#include "show/card_inputs.hpp"
#include "show/feeds.hpp"
#include "show/identity.hpp"
#include "wire/address_text.hpp"

namespace corvane::show {
namespace {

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
    const auto first = taken.uid == node.uid ? current.nodes.end() : live_with(node.uid);
    if (first == current.nodes.end()) continue;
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

}  // namespace

/// A removed grandmaster stops, and keeps its seat. A removed device still votes, but may be taken away at any time.
Result<> check_quorum(const Show& current, const Show& next) {
  const auto still_votes = [](const Node& node) { return node.voter && !node.removed; };
  if (std::ranges::any_of(next.nodes, &Node::voter) && std::ranges::none_of(next.nodes, still_votes)) {
    const Node& voter = *std::ranges::find_if(next.nodes, &Node::voter);
    return fail(
        "this file removes every voter, so the plant could never lock again; keep \"{0}\", or write "
        "was = \"{0}\" on the node that takes its place",
        voter.name);
  }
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

Result<> check_revision(const Show& current, const Show& file, const Positions& nodes, const Positions& streams,
                        const Show& next) {
  return check_lasting_keys(current, file, nodes, streams)
      .and_then([&] { return check_renames(current.nodes, file.nodes, nodes); })
      .and_then([&] { return check_renames(current.streams, file.streams, streams); })
      .and_then([&] { return check_passed_names(current, file, nodes); })
      .and_then([&] { return check_card_inputs(next); })
      .and_then([&] { return check_feeds(next); })
      .and_then([&] { return check_votes(current, file, nodes, next); })
      .and_then([&] { return check_groups(file, streams, next); });
}

}  // namespace corvane::show
