#include "assembly/layout.hpp"

#include <algorithm>

#include "show/tree.hpp"

namespace corvane::assembly {
namespace {

using Role = control::NodeLayout::Role;

Role role_of(const show::Node& node) {
  if (node.role == show::Role::controller) return Role::controller;
  if (node.role != show::Role::network_switch) return Role::device;
  return node.undescribed ? Role::network : Role::network_switch;
}

}  // namespace

std::vector<control::NodeLayout> layout_of(const show::Show& show) {
  std::vector<control::NodeLayout> layout(show.nodes.size());
  for (NodeId id = 0; id < show.nodes.size(); ++id) {
    const show::Node& node = show.nodes[id];
    if (node.removed || node.role == show::Role::wall_socket) continue;
    layout[id] = {node.uid, node.name, role_of(node), {}, node.labels.texts};
    for (const Leg leg : kLegs) {
      if (const auto link = show::uplink_of(show, id, leg))
        layout[id].above[leg] = show.nodes[show.links[*link].upper.node].uid;
    }
  }
  for (const show::Stream& stream : show.streams) {
    if (!stream.removed) layout[stream.sender].streams.push_back({stream.media.uid, stream.name});
  }
  std::erase_if(layout, [](const control::NodeLayout& node) { return node.uid == 0; });
  std::ranges::sort(layout, {}, &control::NodeLayout::uid);
  return layout;
}

}  // namespace corvane::assembly
