// Reads the nodes of a show, and cables them into one tree for each network.
#include "show/file/defaults.hpp"
#include "show/file/draft.hpp"
#include "show/file/limits.hpp"
#include "show/file/node_keys.hpp"
#include "show/tree.hpp"

namespace corvane::show::file {
namespace {

/// PTP drops an Announce that has passed this many clocks (IEEE 1588, 9.3.2.5).
constexpr std::size_t kLongestChain = 255;

using Defaults = Part::Defaults;

void read_node_and_link(Table& table, Defaults& settings) {
  read_node_keys(table, settings.node);
  table.within("link", [&](Table& link) { read_link_keys(link, settings.link); });
}

/// [defaults.all] comes first, and the narrower tables build on it.
void read_defaults(Table& table, std::unordered_map<std::string_view, Defaults>& defaults) {
  table.within("all", [&](Table& all) {
    for (auto& [sort, each] : defaults) {
      read_oscillator_keys(all, each.node.oscillator);
      all.within("link", [&link = each.link](Table& keys) { read_link_keys(keys, link); });
    }
  });
  for (const auto& role : kRoleWords) {
    table.within(role.name, [&](Table& keys) {
      for (auto& [sort, each] : defaults) {
        if (each.node.role == role.meaning) read_node_and_link(keys, each);
      }
    });
  }
  for (const auto& kind : kKindWords) {
    table.within(kind.name, [&](Table& keys) { read_node_and_link(keys, defaults[kind.name]); });
  }
}

/// The nodes of one block that are on one network, waiting until every switch is known.
struct Uncabled {
  Leg network = Leg::red;
  Place place;
  std::optional<Value> above;          ///< the switches that they are dealt over; none for a root
  std::vector<Link> links;             ///< one for each, with only its lower node filled in
  const Part::Uplink* site = nullptr;  ///< what a root hangs from, if it is a site's
};

class PlantReader {
 public:
  PlantReader(std::span<Part> parts, Draft& draft) : parts_(parts), draft_(draft), show_(draft.show) {}

  void read() {
    if (std::ranges::none_of(parts_, &Part::has_switches)) add_undescribed_networks();
    for (const auto& role : kRoleWords) read_blocks(role.meaning);
    for (const Uncabled& group : uncabled_) cable(group);
    number_links();
    for (Link& link : show_.links) plug(link.lower, link);  // first, because a switch's uplink is its port 0
    for (Link& link : show_.links) plug(link.upper, link);
    for (const Leg leg : kLegs) check_tree(leg);
    for (Node& node : show_.nodes) inherit_zone(node);
    adjust_links();
  }

 private:
  /// One switch stands for each whole network, and every host plugs into it.
  void add_undescribed_networks() {
    const Part& own = parts_.back();
    undescribed_.emplace();
    for (const Leg leg : kLegs) {
      Node node = own.defaults.at("switch").node;
      node.name = fmt::format("network-{}", name(leg));
      node.network = leg;
      node.undescribed = true;
      (*undescribed_)[leg] = add_node(node, own.place);
      roots_[leg].emplace_back((*undescribed_)[leg], own.place);
    }
  }

  /// Nodes are numbered role by role, whichever site they are in.
  void read_blocks(Role wanted) {
    for (Part& part : parts_) {
      for (auto& [role, block] : part.nodes) {
        if (role == wanted) read_block(part, role, block);
      }
    }
  }

  void read_block(const Part& part, Role role, Table& block) {
    const bool is_switch = role == Role::network_switch;
    const std::vector<std::string> names = names_defined(block);
    const std::vector<std::string> former = former_names(block, names.size());
    std::optional<Leg> only;
    if (is_switch) block.read("network", only, kLegWords);
    std::vector<std::string> zones{""};
    block.read("zone", zones);
    const auto both = block.find(is_switch ? "uplink" : "switch");

    std::vector<Uncabled> groups;
    for (const Leg leg : kLegs) {
      const auto own = block.find(name(leg));
      if (only.value_or(leg) == leg) {
        groups.push_back({leg, block, own ? own : both, {}, part.uplink ? &*part.uplink : nullptr});
        if (!is_switch && !undescribed_ && !groups.back().above)
          block.need(block.find(name(other(leg))) ? name(leg) : "switch");
      } else if (own) {
        own->reject("this cable would join red to blue; name a switch of its own network with `uplink`");
      }
    }
    for (std::size_t member = 0; member < names.size(); ++member) {
      Defaults settings = read_member(part, role, block, member);
      settings.node.name = names[member];
      settings.node.was = former[member];
      if (groups.size() == 1 || !is_switch)
        settings.node.has_written_id = read_id(block, draft_.node_uids, settings.node.uid, settings.node.birth);
      settings.node.zone = dealt(zones, member, names.size());
      is_switch ? add_switches(settings, groups, block) : add_host(settings, groups, block);
    }
    block.finish();
    std::ranges::move(groups, std::back_inserter(uncabled_));
  }

  static Defaults read_member(const Part& part, Role role, Table& block, std::size_t member) {
    block.speak_for(member);
    Defaults settings =
        part.defaults.at(role == Role::device ? word_for(block.need("kind").choice(kKindWords), kKindWords)
                                              : word_for(role, kRoleWords));
    read_node_and_link(block, settings);
    return settings;
  }

  /// A block that names no network makes a pair, NAME-red and NAME-blue, and NAME then stands for either.
  void add_switches(const Defaults& settings, std::vector<Uncabled>& groups, const Place& place) {
    for (Uncabled& group : groups) {
      Node node = settings.node;
      node.network = group.network;
      if (groups.size() > 1) node.name += fmt::format("-{}", name(group.network));
      if (groups.size() > 1 && !node.was.empty()) node.was += fmt::format("-{}", name(group.network));
      if (node.name.size() > kLongestName)
        place.reject("\"{}\" is too long; use up to {} letters", node.name, kLongestName);
      const NodeId id = add_node(node, place);
      if (groups.size() > 1) switches_[group.network].add(settings.node.name, id, place);
      switches_[group.network].add(node.name, id, place);
      group.links.emplace_back(settings.link).lower.node = id;
    }
  }

  void add_host(const Defaults& settings, std::vector<Uncabled>& groups, const Place& place) {
    const NodeId id = add_node(settings.node, place);
    if (settings.node.role == Role::wall_socket && settings.node.name.size() > 10) {
      place.reject("\"{}-blue\" is too long for an interface; give the socket a name of 10 letters at most",
                   settings.node.name);
    }
    if (settings.node.role == Role::device) draft_.devices.add(settings.node.name, id, place);
    for (Uncabled& group : groups) group.links.emplace_back(settings.link).lower.node = id;
  }

  NodeId add_node(const Node& node, const Place& place) {
    const auto id = static_cast<NodeId>(show_.nodes.size());
    if (id == kMostNodes) place.reject("a show can have {} nodes at most; split it", kMostNodes);
    nodes_.add(node.name, id, place);
    show_.nodes.push_back(node);
    return id;
  }

  void cable(const Uncabled& group) {
    if (!group.above) {
      for (const Link& link : group.links) {
        undescribed_ ? lay(link, group.network, (*undescribed_)[group.network], group.place)
                     : cable_root(group, link.lower.node);
      }
      return;
    }
    const std::vector<NodeId> above = switches_named(*group.above, group.network);
    for (std::size_t member = 0; member < group.links.size(); ++member) {
      lay(group.links[member], group.network, dealt(above, member, group.links.size()), *group.above);
    }
  }

  void cable_root(const Uncabled& group, NodeId root) {
    if (!group.site) {
      roots_[group.network].emplace_back(root, group.place);
      return;
    }
    const auto& [above, member, members, cable] = *group.site;
    Link link = cable;
    link.lower.node = root;
    lay(link, group.network, dealt(switches_named(above, group.network), member, members), above);
  }

  void lay(Link link, Leg network, NodeId upper, const Place& place) {
    const Node& lower = show_.nodes[link.lower.node];
    link.name = fmt::format("{}.{}", lower.name, lower.role == Role::network_switch ? "up" : name(network));
    link.network = network;
    link.upper.node = upper;
    cabled_.emplace_back(std::move(link), place);
  }

  /// By their lower nodes, red before blue, so that ids do not depend on how the file groups its nodes into blocks.
  void number_links() {
    std::ranges::stable_sort(cabled_, {}, [](const auto& each) { return each.first.lower.node; });
    for (auto& [link, place] : cabled_) {
      show_.links.push_back(std::move(link));
      draft_.link_places.push_back(place);
    }
  }

  std::vector<NodeId> switches_named(const Value& names, Leg network) const {
    for (const std::string& each : names.names()) {
      if (switches_[network].knows(each) || !switches_[other(network)].knows(each)) continue;
      names.reject("\"{}\" is a {} switch, so this {} cable would join red to blue; name a {} switch", each,
                   name(other(network)), name(network), name(network));
    }
    return switches_[network].select(names);
  }

  void plug(LinkEnd& end, const Link& link) {
    std::vector<LinkId>& ports = show_.nodes[end.node].ports;
    end.port = static_cast<PortId>(ports.size());
    ports.push_back(static_cast<LinkId>(&link - show_.links.data()));
  }

  void check_tree(Leg network) const {
    for (NodeId node = 0; node < show_.nodes.size(); ++node) {
      if (show_.nodes[node].role == Role::network_switch) check_reaches_root(node, network);
    }
    const auto& roots = roots_[network];
    if (roots.empty()) parts_.back().place.reject("the {} network has no switch; add a [[switch]]", name(network));
    if (roots.size() > 1) {
      roots[1].second.reject("the {} network has two roots, \"{}\" and \"{}\"; give one an `uplink`", name(network),
                             show_.nodes[roots[0].first].name, show_.nodes[roots[1].first].name);
    }
  }

  /// Gives up on a loop that `start` only hangs from: a switch that is in it will report it.
  void check_reaches_root(NodeId start, Leg network) const {
    std::vector<std::string_view> climbed{show_.nodes[start].name};
    for (auto link = uplink_of(show_, start, network); link && climbed.size() <= show_.nodes.size();) {
      const NodeId above = show_.links[*link].upper.node;
      climbed.push_back(show_.nodes[above].name);
      if (above == start) {
        draft_.link_places[*link].reject(
            "these uplinks make a loop: {}; a network is a tree, so leave its root without one",
            fmt::join(climbed, " -> "));
      }
      if (climbed.size() > kLongestChain) {
        draft_.link_places[*link].reject("\"{}\" is below a chain of {} switches or more; hang it nearer to the root",
                                         climbed.front(), kLongestChain);
      }
      link = uplink_of(show_, above, network);
    }
  }

  void inherit_zone(Node& node) const {
    if (node.role == Role::network_switch || !node.zone.empty()) return;
    node.zone = show_.nodes[show_.links[node.ports.front()].upper.node].zone;
  }

  void adjust_links() {
    const Directory links("link", show_.links);
    for (Part& part : parts_) {
      for (Table& block : part.links) adjust(links.select(block.need("name")), block);
    }
  }

  void adjust(const std::vector<LinkId>& links, Table& block) {
    std::size_t member = 0;
    for (const LinkId id : links) {
      block.speak_for(member++);
      read_link_keys(block, show_.links[id]);
      draft_.link_places[id] = block;
    }
    block.finish();
  }

  std::span<Part> parts_;
  Draft& draft_;
  Show& show_;
  Directory nodes_{"node"};
  PerLeg<Directory> switches_{Directory("red switch"), Directory("blue switch")};
  PerLeg<std::vector<std::pair<NodeId, Place>>> roots_;
  std::optional<PerLeg<NodeId>> undescribed_;
  std::vector<Uncabled> uncabled_;
  std::vector<std::pair<Link, Place>> cabled_;
};

}  // namespace

Part::Part(Table& top, timing::ElectionKind election)
    : place(top), links(top.blocks("link")), streams(top.blocks("stream")), routes(top.blocks("route")) {
  for (const auto& kind : kKindWords) defaults[kind.name].node.kind = kind.meaning;
  for (const auto& role : kRoleWords) {
    if (role.meaning != Role::device) defaults[role.name].node.role = role.meaning;
    for (const Table& block : top.blocks(role.name)) nodes.emplace_back(role.meaning, block);
  }
  defaults["switch"].link = usual_link(Role::network_switch);
  if (!has_switches()) defaults["switch"].node.ptp = usual_undescribed_ptp(election);
  top.within("defaults", [&](Table& table) { read_defaults(table, defaults); });
}

bool Part::has_switches() const {
  return std::ranges::any_of(nodes, [](const auto& block) { return block.first == Role::network_switch; });
}

void read_plant(std::span<Part> parts, Draft& draft) { PlantReader(parts, draft).read(); }

}  // namespace corvane::show::file
