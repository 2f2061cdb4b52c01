#include "checker/places.hpp"

namespace corvane::checker {
namespace {

std::optional<evidence::NameKey> box_on(const CheckContext& context, NodeId cables, TrueTime at) {
  std::optional<evidence::NameKey> box = control::key_of(context.name(cables));
  // An earlier run may have left another box on these cables.
  if (const auto said = context.said_runs.find(cables); said != context.said_runs.end())
    box = said->second.begin()->second.box;
  for (const auto& [when, boot] : context.versions.boots_of(cables)) {
    if (when <= at && boot.kind == evidence::BootKind::spare) box = boot.key;
  }
  return box;
}

bool has_a_box_line(const CheckContext& context, const ShowVersion& version, NodeId place) {
  return context.is_device(place) && version.nodes.contains(place) &&
         version.nodes.at(place).name != version.node_names.at(place);
}

}  // namespace

std::optional<NodeId> other_place_of(const CheckContext& context, const ShowVersion& version, NodeId cables,
                                     TrueTime at) {
  const std::optional<evidence::NameKey> box = context.is_device(cables) ? box_on(context, cables, at) : std::nullopt;
  if (!box || (version.nodes.contains(cables) && version.nodes.at(cables).name == box)) return std::nullopt;
  for (const auto& [place, member] : version.nodes) {
    if (member.name == box && has_a_box_line(context, version, place)) return place;
  }
  return std::nullopt;
}

NodeId cables_of(const CheckContext& context, const ShowVersion& version, NodeId place, TrueTime at) {
  if (!has_a_box_line(context, version, place)) return place;
  const auto has_its_box = [&](NodeId cables) { return box_on(context, cables, at) == version.nodes.at(place).name; };
  for (NodeId cables = 0; cables < context.node_count() && !has_its_box(place); ++cables) {
    if (has_its_box(cables) && other_place_of(context, version, cables, at) == place) return cables;
  }
  return place;
}

NodeId cables_of(const CheckContext& context, NodeId place, TrueTime at) {
  return cables_of(context, context.versions.at(context.lineage.show_of(context.lineage.latest_at(at))), place, at);
}

std::optional<NodeId> place_of(const CheckContext& context, const Run& run, NodeId cables, TrueTime at) {
  if (context.versions.empty()) return cables;
  const bool is_spare = context.versions.boot_at(cables, at).kind == evidence::BootKind::spare;
  if (run.is_of_another_show || (is_spare && run.version == 0)) return std::nullopt;
  const ShowVersion& version = context.versions.at(run.show);
  if (const std::optional<NodeId> other = other_place_of(context, version, cables, at)) return other;
  return cables_of(context, version, cables, at) == cables ? std::optional(cables) : std::nullopt;
}

}  // namespace corvane::checker
