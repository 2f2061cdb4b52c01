#include "scenario/inventory.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <unordered_set>

#include "media/packetiser.hpp"
#include "show/export.hpp"
#include "show/identity.hpp"
#include "show/revise.hpp"
#include "show/tree.hpp"
#include "show/voters.hpp"

namespace corvane::show {
namespace {

constexpr NodeId kNew = ~NodeId{};

template <class Named>
std::string unused_name(const std::vector<Named>& all, const std::string& wanted) {
  std::string name = wanted;
  for (int number = 2; std::ranges::count(all, name, &Named::name) > 0; ++number) {
    name = fmt::format("{}-{}", wanted, number);
  }
  return name;
}

/// A node's position in one file is not its position in another, so no address may follow from it.
Show with_any_address(Show show) {
  show.has_our_switches |= !show.any_address && !check_voters_of_real_show(show);
  show.any_address = true;
  assign_identities(show);
  return show;
}

std::set<std::string> streams_and_routes(const Show& show) {
  std::set<std::string> lines;
  for (const Stream& it : show.streams) lines.insert(fmt::format("{} {}", it.name, media::ssrc_of(it.media)));
  for (const Route& it : show.routes) {
    lines.insert(fmt::format("{} {} {} {} {}", show.streams[it.media.stream.id].name, it.media.first_channel,
                             it.media.channels, show.nodes[it.receiver].name, it.media.output));
  }
  return lines;
}

}  // namespace

std::optional<std::uint32_t> Inventory::find(const std::filesystem::path& path) const {
  const auto found = std::ranges::find(files, path, &File::path);
  return found == files.end() ? std::nullopt : std::optional(static_cast<std::uint32_t>(found - files.begin()));
}

std::optional<NodeId> Inventory::node_with(Uid uid, const Show& hardware) const {
  if (const auto alias = std::ranges::find(aliases, uid, &Alias::uid); alias != aliases.end()) return alias->node;
  const auto found = std::ranges::find(hardware.nodes, uid, &Node::uid);
  return found == hardware.nodes.end() ? std::nullopt
                                       : std::optional(static_cast<NodeId>(found - hardware.nodes.begin()));
}

const Node* Inventory::node_in(const Show& file, NodeId node, const Show& hardware) const {
  std::vector<Uid> uids{hardware.nodes[node].uid};
  for (const Alias& alias : aliases) {
    if (alias.node == node) uids.push_back(alias.uid);
  }
  const auto found = std::ranges::find_if(
      file.nodes, [&](const Node& each) { return !each.removed && std::ranges::count(uids, each.uid) > 0; });
  return found == file.nodes.end() ? nullptr : &*found;
}

std::uint32_t Inventory::first_file_with(NodeId node, const Show& hardware) const {
  std::uint32_t file = 0;
  while (file + 1 < files.size() && !node_in(files[file].show, node, hardware)) ++file;
  return file;
}

InventoryBuilder::InventoryBuilder(const Show& first) : hardware_(with_any_address(first)), running_{hardware_} {
  inventory_.files.push_back({{}, hardware_});
  for (const Node& node : first.nodes) latest_names_.push_back(node.name);
}

Result<> InventoryBuilder::add_applied(const std::filesystem::path& path, Show file) {
  // A file of another show is refused, and changes nothing.
  const Result<Show> next = revise(running_.back(), file);
  running_.push_back(next.value_or(running_.back()));
  if (Result<> added = next ? add_hardware(without_removed(*next)) : Result<>{}; !added) return added;
  return add_booted(path, std::move(file));
}

Result<> InventoryBuilder::add_booted(const std::filesystem::path& path, Show file,
                                      std::optional<std::size_t> applies) {
  if (inventory_.find(path)) return {};
  Inventory::File& added = inventory_.files.emplace_back(Inventory::File{path, with_any_address(std::move(file))});
  return add_hardware(added.show).map([&] {
    // Other keys, such as the venue, do not change what the first file's streams mean.
    if (streams_and_routes(added.show) == streams_and_routes(inventory_.files.front().show)) return;
    added.meanings = add_meanings(added.show, running_.at(applies.value_or(running_.size() - 1)));
  });
}

/// A file means what it would mean if it were applied.
std::vector<Meaning> InventoryBuilder::add_meanings(const Show& file, const Show& written_for) {
  const Result<Show> applied = revise(written_for, file).map(without_removed);
  if (!applied) return {};
  const auto number_of = [&](const Stream& stream) {
    const auto ssrc = [](const Stream& it) { return media::ssrc_of(it.media); };
    return static_cast<StreamId>(std::ranges::find(hardware_.streams, ssrc(stream), ssrc) - hardware_.streams.begin());
  };
  std::vector<Meaning> meanings;
  for (const Stream& stream : file.streams) {
    const auto owner = std::ranges::find(applied->streams, stream.media.uid, [](auto& it) { return it.media.uid; });
    if (owner == applied->streams.end() || owner->name == stream.name) continue;
    if (meanings.empty() && !add_hardware(*applied)) return {};
    meanings.push_back(
        {number_of(stream), number_of(*std::ranges::find(applied->streams, stream.name, &Stream::name))});
  }
  return meanings;
}

Result<> InventoryBuilder::add_hardware(const Show& file) {
  const auto first_new = static_cast<NodeId>(hardware_.nodes.size());
  const std::vector<NodeId> nodes = add_nodes(file);
  add_streams(file, nodes);
  return add_links(file, nodes, first_new);
}

/// A node is the box that has its uid, or else the box of that name if the file has no other use for it.
std::vector<NodeId> InventoryBuilder::add_nodes(const Show& file) {
  std::vector<NodeId> nodes;
  for (const Node& node : file.nodes) nodes.push_back(inventory_.node_with(node.uid, hardware_).value_or(kNew));
  for (std::size_t each = 0; each < nodes.size(); ++each) {
    const Node& node = file.nodes[each];
    for (NodeId box = 0; box < hardware_.nodes.size() && nodes[each] == kNew; ++box) {
      const auto has_name = [&](const std::string& name) {
        return latest_names_[box] == name || hardware_.nodes[box].name == name;
      };
      // A switch that a reset has dropped stays on its cables, though a later file brings it back under a new name.
      const bool named = has_name(node.name) || (node.role == Role::network_switch && has_name(node.was));
      if (!named || hardware_.nodes[box].role != node.role || std::ranges::count(nodes, box) > 0) continue;
      inventory_.aliases.push_back({node.uid, box});
      nodes[each] = box;
    }
    if (nodes[each] == kNew) {
      nodes[each] = static_cast<NodeId>(hardware_.nodes.size());
      Node box = node;
      box.name = unused_name(hardware_.nodes, node.name);
      box.ports.clear();
      box.voter = false;
      hardware_.nodes.push_back(std::move(box));
      latest_names_.emplace_back();
    }
    latest_names_[nodes[each]] = node.name;
    hardware_.nodes[nodes[each]].outputs = std::max(hardware_.nodes[nodes[each]].outputs, node.outputs);
  }
  return nodes;
}

Result<> InventoryBuilder::add_links(const Show& file, const std::vector<NodeId>& nodes, NodeId first_new) {
  const auto first_link = static_cast<LinkId>(hardware_.links.size());
  for (Link link : file.links) {
    link.upper.node = nodes[link.upper.node];
    link.lower.node = nodes[link.lower.node];
    Node& lower = hardware_.nodes[link.lower.node];
    if (link.lower.node < first_new) {
      const std::optional<LinkId> laid = uplink_of(hardware_, link.lower.node, link.network);
      if (file.uid != hardware_.uid || (laid && hardware_.links[*laid].upper.node == link.upper.node)) continue;
      return fail("it moves {} to another switch, and a rehearsal cannot move a cable; use a new name for it there",
                  lower.name);
    }
    link.name = lower.name + link.name.substr(link.name.rfind('.'));
    link.lower.port = static_cast<PortId>(lower.ports.size());
    lower.ports.push_back(static_cast<LinkId>(hardware_.links.size()));
    hardware_.links.push_back(std::move(link));
  }
  // Afterwards, because a switch's uplink is its port 0.
  for (LinkId link = first_link; link < hardware_.links.size(); ++link) {
    LinkEnd& upper = hardware_.links[link].upper;
    upper.port = static_cast<PortId>(hardware_.nodes[upper.node].ports.size());
    hardware_.nodes[upper.node].ports.push_back(link);
  }
  for (NodeId node = first_new; node < hardware_.nodes.size(); ++node) {
    const Node& box = hardware_.nodes[node];
    if (box.role == Role::network_switch && !uplink_of(hardware_, node, box.network)) {
      return fail("it has a root switch, {}, that the plant lacks; a rehearsal cannot move a cable", box.name);
    }
  }
  return {};
}

void InventoryBuilder::add_streams(const Show& file, const std::vector<NodeId>& nodes) {
  std::unordered_set<std::uint32_t> listed;
  for (const Stream& stream : hardware_.streams) listed.insert(media::ssrc_of(stream.media));
  for (Stream stream : file.streams) {
    if (listed.contains(media::ssrc_of(stream.media))) continue;
    stream.name = unused_name(hardware_.streams, stream.name);
    stream.sender = nodes[stream.sender];
    stream.media.id = static_cast<StreamId>(hardware_.streams.size());
    hardware_.streams.push_back(std::move(stream));
  }
}

}  // namespace corvane::show
