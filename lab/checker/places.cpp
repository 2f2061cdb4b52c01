#include "checker/places.hpp"

namespace corvane::checker {
namespace {

std::optional<evidence::NameKey> box_on(const CheckContext& hearing, NodeId cables, TrueTime at) {
  std::optional<evidence::NameKey> box;
  const auto& first = hearing.versions.at(evidence::kFirstShow).nodes;
  if (first.contains(cables)) box = first.at(cables).name;
  for (const auto& [when, boot] : hearing.versions.boots_of(cables)) {
    if (when <= at && boot.kind == evidence::BootKind::spare) box = boot.key;
  }
  return box;
}

bool has_a_box_line(const CheckContext& hearing, const ShowVersion& version, NodeId place) {
  return hearing.is_device(place) && version.nodes.contains(place) &&
         version.nodes.at(place).name != version.node_names.at(place);
}

}  // namespace

std::optional<NodeId> other_place_of(const CheckContext& hearing, const ShowVersion& version, NodeId cables,
                                     TrueTime at) {
  const std::optional<evidence::NameKey> box = hearing.is_device(cables) ? box_on(hearing, cables, at) : std::nullopt;
  if (!box || (version.nodes.contains(cables) && version.nodes.at(cables).name == box)) return std::nullopt;
  for (const auto& [place, member] : version.nodes) {
    if (member.name == box && has_a_box_line(hearing, version, place)) return place;
  }
  return std::nullopt;
}

NodeId cables_of(const CheckContext& hearing, const ShowVersion& version, NodeId place, TrueTime at) {
  if (!has_a_box_line(hearing, version, place)) return place;
  const auto has_its_box = [&](NodeId cables) { return box_on(hearing, cables, at) == version.nodes.at(place).name; };
  for (NodeId cables = 0; cables < hearing.node_count() && !has_its_box(place); ++cables) {
    if (has_its_box(cables) && other_place_of(hearing, version, cables, at) == place) return cables;
  }
  return place;
}

NodeId cables_of(const CheckContext& hearing, NodeId place, TrueTime at) {
  evidence::NameKey show = evidence::kFirstShow;
  for (const Request* apply : hearing.requests.applies()) {
    if (apply->accepted <= at) show = apply->head.scene;
  }
  return cables_of(hearing, hearing.versions.at(show), place, at);
}

}  // namespace corvane::checker
