#include "show/identity.hpp"

#include <xxhash.h>

#include <algorithm>
#include <tuple>
#include <unordered_map>
#include <unordered_set>

#include "base/assert.hpp"
#include "media/packetiser.hpp"
#include "show/addresses.hpp"
#include "show/backups.hpp"
#include "show/card_inputs.hpp"
#include "show/feeds.hpp"

namespace corvane::show {
namespace {

Uid& uid_of(Node& node) { return node.uid; }
Uid& uid_of(Stream& stream) { return stream.media.uid; }

/// Where two want one uid, the renamed thing had the name first. Otherwise the alphabet decides, and never the list.
/// Two that have one `was` cannot tell which had the name first, so nothing gets its uid. Nor does a third
/// that has the name now get the uid that the second had.
template <class Thing>
void assign_uids(std::vector<Thing>& things, Uid show) {
  std::unordered_set<Uid> taken;
  std::vector<Thing*> lacking;
  for (Thing& thing : things) {
    taken.insert(uid_of(thing));
    if (uid_of(thing) == 0) lacking.push_back(&thing);
  }
  std::unordered_map<std::string_view, Uid> former_holders;
  for (const Thing* thing : lacking) {
    if (!thing->was.empty() && ++former_holders[thing->was] > 1) taken.insert(uid_from(thing->was, show));
  }
  std::ranges::sort(lacking, {},
                    [](const Thing* thing) { return std::tuple(thing->was.empty(), std::string_view(thing->name)); });
  for (Thing* thing : lacking) {
    Uid& uid = uid_of(*thing) = uid_from(thing->was.empty() ? thing->name : thing->was, show);
    const Uid first = thing->was.empty() ? std::max<Uid>(former_holders[thing->name], 1) : 1;
    for (Uid attempt = first; !taken.insert(uid).second; ++attempt) uid = uid_from(thing->name, show + attempt);
  }
}

GroupNumber group_of(const Stream& stream) { return number_of(stream.media.flows.red.group.address); }

void set_flows(Stream& stream, GroupNumber group, const Show& show) {
  stream.media.sender = show.nodes[stream.sender].uid;
  for (const Leg leg : kLegs) {
    stream.media.flows[leg] = flow_of(group, stream.sender, leg, show.groups.value_or(kUsualGroups));
    stream.media.flows[leg].source = address_in(show, stream.sender, leg);
  }
}

/// Those that can have their natural group go first, so that one collision moves only one stream.
void assign_groups(Show& show) {
  CORVANE_ASSERT(show.streams.size() <= kGroups);
  std::vector<bool> taken(kGroups);
  std::vector<Stream*> lacking;
  const auto take = [&](Stream& stream, GroupNumber group) {
    if (group >= kGroups || taken[group]) return false;
    taken[group] = true;
    set_flows(stream, group, show);
    return true;
  };
  for (Stream& stream : show.streams) {
    if (!take(stream, group_of(stream))) lacking.push_back(&stream);
  }
  std::ranges::sort(lacking, {}, [](const Stream* stream) { return stream->media.uid; });
  for (GroupNumber step = 0; !lacking.empty(); ++step) {
    std::erase_if(lacking,
                  [&](Stream* stream) { return take(*stream, (stream->media.uid % kGroups + step) % kGroups); });
  }
}

bool has_controller(const Show& show) { return std::ranges::count(show.nodes, Role::controller, &Node::role) > 0; }

/// In a show that has no controller, the name is the identity.
void salt_ssrcs(Show& show) {
  const std::vector<CardInputs> inputs = card_inputs_of(show);
  const std::uint32_t salted = has_controller(show) ? media::kSaltedBits : 0;
  for (std::size_t each = 0; each < inputs.size(); ++each) {
    Stream& stream = show.streams[each];
    stream.media.ssrc_salt =
        (uid_from(source_text(stream, inputs[each]), stream.media.birth) ^ stream.ssrc_offset) & salted;
  }
}

}  // namespace

Uid uid_from(std::string_view name, Uid scope) {
  const std::uint64_t digest = XXH3_64bits_withSeed(name.data(), name.size(), scope);
  return kLeastUid + static_cast<Uid>(digest % kGreatestUid);
}

void assign_identities(Show& show) {
  if (show.uid == 0) show.uid = uid_from(show.was.empty() ? show.name : show.was, 0);
  assign_uids(show.nodes, show.uid);
  assign_uids(show.streams, show.uid);
  assign_groups(show);
  salt_ssrcs(show);
  describe_routed_streams(show);
}

void assign_first_births(Show& show) {
  // A sum, so that the order of the file plays no part. No build may change these lines: they decide the SSRCs.
  std::uint64_t sum = show.uid;
  const auto add = [&](const std::string& line) { sum += XXH3_64bits(line.data(), line.size()); };
  const std::vector<CardInputs> inputs = card_inputs_of(show);
  for (const Stream& it : show.streams) {
    add(fmt::format("stream {} {} {} {} {}", it.name, it.media.birth, media::ssrc_of(it.media),
                    std::filesystem::path(it.wav_name).filename().string(), format_card_inputs(inputs[it.media.id])));
  }
  for (const auto& [receiver, route, foreign_backup, pins_delay, had_named_delay] : show.routes)
    add(fmt::format("route {} {} {} {} {}", route.stream.uid, route.first_channel, route.channels,
                    show.nodes[receiver].uid, route.output));
  const std::uint32_t birth = has_controller(show) ? birth_from(sum) : 0;
  for (Node& node : show.nodes) {
    if (!node.has_written_id && node.role == Role::device) node.birth = birth;
  }
  for (Stream& stream : show.streams) {
    if (!stream.has_written_id) stream.media.birth = birth;
  }
  assign_identities(show);
}

bool has_natural_group(const Stream& stream) { return group_of(stream) == stream.media.uid % kGroups; }

wire::Ipv4 address_in(const Show& show, NodeId node, Leg leg) {
  return show.any_address ? show.nodes[node].addresses[leg] : address_of(node, leg);
}

std::optional<NodeId> node_with_clock(const Show& show, timing::ClockIdentity clock) {
  const auto found = std::ranges::find(show.nodes, clock, [](const Node& node) { return identity_of(node); });
  if (found == show.nodes.end()) return std::nullopt;
  return static_cast<NodeId>(found - show.nodes.begin());
}

}  // namespace corvane::show
