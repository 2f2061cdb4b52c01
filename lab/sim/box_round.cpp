#include "sim/box_round.hpp"

#include <algorithm>
#include <set>

#include "show/box_names.hpp"
#include "show/document.hpp"
#include "show/revise.hpp"

namespace corvane::worlds::sim {
namespace {

/// A node that was removed and added again has a uid that no file foresaw.
std::optional<NodeId> cables_of(const show::Node& node, const show::Show& hardware, const show::Inventory& inventory) {
  if (const std::optional<NodeId> cables = inventory.node_with(node.uid, hardware)) return cables;
  for (const show::Inventory::File& file : inventory.files) {
    const auto named = std::ranges::find(file.show.nodes, node.name, &show::Node::name);
    if (named != file.show.nodes.end()) return inventory.node_with(named->uid, hardware);
  }
  return std::nullopt;
}

}  // namespace

std::vector<std::string> AdviceToFollow::in_next_round(std::vector<std::string> replies) {
  std::erase_if(replies, [&](const std::string& it) { return std::ranges::count(of_third_round_, it) > 0; });
  if (++rounds_ == 3) of_third_round_ = replies;
  return replies;
}

bool lacks_the_spares_votes(const control::ControllerApi& leader) {
  return !leader.strangers().empty() && std::ranges::any_of(leader.devices(), [](const control::ListedDevice& it) {
    return it.health && it.health->clock.reason == timing::Reason::no_majority;
  });
}

BoxRound check_boxes(const control::ControllerApi& leader, const std::vector<std::string>& replies,
                     const VirtualPlant& plant, const show::Show& hardware, const show::Inventory& inventory,
                     Duration time_left) {
  show::Show running = show::from_document(leader.show()->document).value();
  std::set<std::string> powered;
  for (NodeId node = 0; node < hardware.nodes.size(); ++node) powered.insert(plant.box_on(node));
  const std::vector<control::Stranger> free = leader.strangers();
  const std::vector<std::vector<std::string>> boxes = box_names_of(running);

  const auto is_advised = [&](std::string_view words) {
    return std::ranges::any_of(replies, [&](const std::string& it) { return it.find(words) != std::string::npos; });
  };
  std::set<std::string> reached;
  for (const control::ListedDevice& device : leader.devices()) {
    if (device.reachable.red || device.reachable.blue) reached.insert(device.name);
  }

  BoxRound round;
  std::vector<std::string>& off = round.switched_off;
  bool replaces = false;
  for (NodeId id = 0; id < running.nodes.size(); ++id) {
    show::Node& node = running.nodes[id];
    const auto has_power = [&](const std::string& box) { return powered.contains(box); };
    // A removed node's name may be another's now.
    const bool is_reached = !node.removed && reached.contains(node.name);
    if (node.role != show::Role::device || is_reached || std::ranges::any_of(boxes[id], has_power)) continue;
    if (is_advised("--switched-off")) off.push_back(node.name);
    const std::optional<NodeId> cables = cables_of(node, hardware, inventory);
    if (node.removed || !cables) continue;
    const std::string box = plant.box_on(*cables);
    if (box.empty()) round.missing.push_back(*cables);
    const bool is_needed = is_advised("`corvane box replace NODE SPARE`") || (replies.empty() && node.votes());
    if (!is_needed || std::ranges::count(free, box, &control::Stranger::name) == 0) continue;
    node.box = box;
    replaces = true;
  }
  if (is_advised("`corvane show keep`")) {
    round.actions.emplace_back(
        control::ApplyShow{.may_remove = {"*"}, .switched_off = off, .kind = control::ApplyShow::Kind::keep});
  } else if (replaces || !off.empty()) {
    round.actions.emplace_back(control::ApplyShow{
        .file = to_document(without_removed(running)), .purpose = "check the boxes", .switched_off = off});
  }
  for (const control::ArmedChange& change : leader.armed()) {
    if (const auto time = leader.show_time(); time && media::time_of(change.at) > *time + time_left)
      round.actions.emplace_back(control::Withdraw{change.id});
  }
  return round;
}

}  // namespace corvane::worlds::sim
