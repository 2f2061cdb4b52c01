#include "show/boxes.hpp"

#include <algorithm>

#include "show/added_block.hpp"
#include "show/box_names.hpp"
#include "show/names.hpp"
#include "show/revise.hpp"
#include "show/tree.hpp"

namespace corvane::show {
namespace {

Result<> check_unused(const Show& show, std::string_view box) {
  const auto boxes = box_names_of(show);
  for (NodeId id = 0; id < boxes.size(); ++id) {
    if (std::ranges::count(boxes[id], box) > 0)
      return fail("{} is in the show already, as {}", box, show.nodes[id].name);
  }
  return {};
}

}  // namespace

Result<Show> with_spare(const Show& running, std::string_view node, std::string_view spare) {
  Show file = without_removed(running);
  const std::optional<NodeId> place = find_node(file, node);
  if (!place) return fail("the show has no node named \"{}\"; {}", node, suggestion(node, names_of(file.nodes)));
  Node& replaced = file.nodes[*place];
  if (replaced.role != Role::device && replaced.role != Role::grandmaster) {
    return fail("only a device or a grandmaster can be replaced, and {} is neither", node);
  }
  return check_unused(file, spare).map([&] {
    replaced.box = spare;
    return std::move(file);
  });
}

void keep_running_spares(const Show& losing, const std::set<std::string>& boxes_in_reach, Show& kept) {
  const auto is_in_reach = [&](const std::string& box) { return boxes_in_reach.contains(box); };
  const auto boxes = box_names_of(kept);
  std::set<std::string> placed;
  for (NodeId id = 0; id < boxes.size(); ++id) {
    if (!kept.nodes[id].removed) placed.insert(boxes[id].begin(), boxes[id].end());
  }
  for (const Node& theirs : losing.nodes) {
    if (theirs.removed || !is_in_reach(theirs.box) || placed.contains(theirs.box)) continue;
    const auto own = std::ranges::find(kept.nodes, theirs.uid, &Node::uid);
    if (own == kept.nodes.end() || own->removed || !can_become(theirs, *own)) continue;
    if (std::ranges::any_of(boxes[own - kept.nodes.begin()], is_in_reach)) continue;
    if (!own->box.empty()) own->earlier_names.push_back(own->box);
    own->box = theirs.box;
    own->replacement = theirs.replacement;
  }
}

Result<Show> with_adopted(const Show& running, const Adoption& adoption) {
  if (const Result<> unused = check_unused(without_removed(running), adoption.box); !unused)
    return tl::unexpected(unused.error());
  const std::string& name = adoption.name.empty() ? adoption.box : adoption.name;
  if (name.find('{') != std::string::npos) return fail("a box can have only one name, and not a pattern");

  std::string block = adoption.is_grandmaster ? "\n[[grandmaster]]\n" : "\n[[device]]\n";
  const auto put = [&](std::string_view key, const std::string& text) {
    if (!text.empty()) block += fmt::format("{} = {}\n", key, in_quotes(text));
  };
  put("name", name);
  put("box", name == adoption.box ? "" : adoption.box);
  put("kind", adoption.kind);
  // The text lists each switch of a pair by itself.
  const std::string& pair = adoption.network_switch;
  put("red", adoption.red.empty() && !pair.empty() ? pair + "-red" : adoption.red);
  put("blue", adoption.blue.empty() && !pair.empty() ? pair + "-blue" : adoption.blue);
  if (adoption.outputs) block += fmt::format("outputs = {}\n", *adoption.outputs);

  return with_block(running, block);
}

}  // namespace corvane::show
