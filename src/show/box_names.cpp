#include "show/box_names.hpp"

#include <algorithm>
#include <unordered_map>
#include <unordered_set>

namespace corvane::show {
namespace {

using Names = std::vector<std::string>;

/// Oldest first.
Names own_names_of(const Node& node) {
  Names names = node.earlier_names;
  if (!node.was.empty()) names.push_back(node.was);
  names.push_back(node.name);
  return names;
}

bool has(const Names& names, const std::string& name) { return std::ranges::count(names, name) > 0; }

}  // namespace

std::vector<Names> box_names_of(const Show& show) {
  std::vector<Names> all(show.nodes.size());
  std::unordered_set<std::string> taken;
  const auto claim = [&](bool removed, auto names_of) {
    for (std::size_t id = show.nodes.size(); id-- > 0;) {
      const Node& node = show.nodes[id];
      if (node.removed != removed) continue;
      // The box that a spare has replaced fills nothing.
      for (const std::string& name : names_of(node)) {
        if (taken.insert(name).second && (node.box.empty() || name == node.box)) all[id].push_back(name);
      }
    }
  };
  for (const bool removed : {false, true}) {
    claim(removed, [](const Node& it) { return it.box.empty() ? Names{} : Names{it.box}; });
    claim(removed, [](const Node& it) { return it.box_names; });
    claim(removed, [](const Node& it) { return it.box_names.empty() ? Names{it.name} : Names{}; });
    claim(removed, [](const Node& it) { return it.box_names.empty() ? own_names_of(it) : Names{}; });
  }
  return all;
}

Names every_name_of(const Node& node) {
  Names names = own_names_of(node);
  names.insert(names.end(), node.box_names.begin(), node.box_names.end());
  if (!node.box.empty()) names.push_back(node.box);
  return names;
}

std::vector<Names> port_names_of(const Show& show) {
  const std::vector<Names> boxes = box_names_of(show);
  std::vector<Names> all(show.nodes.size());
  std::unordered_set<std::string> taken;
  const auto claim = [&](auto names_of) {
    for (NodeId id = 0; id < show.nodes.size(); ++id) {
      if (show.nodes[id].removed) continue;
      for (const std::string& name : names_of(id)) {
        if (taken.insert(name).second) all[id].push_back(name);
      }
    }
  };
  claim([&](NodeId id) { return boxes[id]; });
  claim([&](NodeId id) { return Names{show.nodes[id].name}; });
  claim([&](NodeId id) { return every_name_of(show.nodes[id]); });
  return all;
}

void keep_box_names(const Show& current, Show& next) {
  const std::vector<Names> before = box_names_of(current);
  for (NodeId id = 0; id < next.nodes.size(); ++id) {
    Node& node = next.nodes[id];
    const auto has_had_its_name = [&](const Node& it) { return has(every_name_of(it), node.name); };
    if (id < before.size()) {
      const Node& old = current.nodes[id];
      node.box_names = old.box.empty() ? before[id] : old.box_names.empty() ? Names{old.name} : old.box_names;
      if (node.name != old.name && std::ranges::none_of(current.nodes, has_had_its_name))
        node.box_names.push_back(node.name);
    } else {
      node.box_names.clear();
      for (NodeId old = 0; old < before.size(); ++old) {
        if (next.nodes[old].removed && next.nodes[old].role == node.role && !before[old].empty() &&
            has_had_its_name(current.nodes[old]))
          node.box_names = before[old];
      }
      // The show may lack the apply that added it under its former name, which its box then has.
      for (const std::string& name : {node.was, node.name}) {
        const auto has_it = [&](const Node& it) { return !it.removed && has(it.box_names, name); };
        const auto has_had_it = [&](const Node& it) { return &it != &node && has(every_name_of(it), name); };
        if (name != node.name && (name.empty() || std::ranges::any_of(next.nodes, has_had_it))) continue;
        if (std::none_of(next.nodes.begin(), next.nodes.begin() + id + 1, has_it)) node.box_names.push_back(name);
      }
    }
    if (node.was.empty() && node.box_names == Names{node.name}) node.box_names.clear();
  }
}

Result<> check_box_names(const Show& current, const Show& next) {
  std::unordered_map<std::string_view, std::string_view> filled;
  const std::vector<Names> before = box_names_of(current);
  for (const bool has_key : {true, false}) {
    for (NodeId id = 0; id < next.nodes.size(); ++id) {
      const Node& node = next.nodes[id];
      if (node.removed || node.box.empty() == has_key || (!has_key && id < before.size() && before[id].empty()))
        continue;
      const std::string& box = has_key ? node.box : id < before.size() ? before[id].front() : node.name;
      if (const auto other = filled.find(box); other != filled.end())
        return fail("the box {} would be both {} and {}; give one of them another `box`", box, other->second,
                    node.name);
      if (has_key) filled[box] = node.name;
    }
  }
  return {};
}

void infer_box_names(Show& show) {
  std::unordered_set<std::string> taken;
  for (std::size_t age = 0, oldest = 1; age < oldest; ++age) {
    for (Node& node : show.nodes) {
      const Names names = own_names_of(node);
      oldest = std::max(oldest, names.size());
      if (node.removed || !node.box.empty() || age >= names.size()) continue;
      // A node that was added under a name has no other for its box.
      const auto is_only_so_named = [&](const Node& it) {
        return !it.removed && it.box.empty() && it.was.empty() && it.name == names[age];
      };
      if (!node.was.empty() && std::ranges::none_of(show.nodes, is_only_so_named) && taken.insert(names[age]).second)
        node.box_names.push_back(names[age]);
    }
  }
}

}  // namespace corvane::show
