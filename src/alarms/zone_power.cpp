#include "alarms/zone_power.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "alarms/findings.hpp"

namespace corvane::alarms {
namespace {

/// Where something in a zone runs on, as on a battery, so many of its hosts must be out, and more than half.
constexpr std::size_t kLeastHosts = 3;

bool is_switch(const show::Node& node) { return node.role == show::Role::network_switch; }
bool has_power_supply(const show::Node& node) {
  return !node.removed && !node.undescribed && node.role != show::Role::wall_socket;
}

class Outages {
 public:
  Outages(const show::Show& show, NodeId home, const Hearsay& hearsay, std::span<const Break> breaks)
      : show_(show),
        hearsay_(hearsay),
        broken_(show.links.size()),
        lit_(show.nodes.size()),
        in_reach_(show.nodes.size()) {
    for (const Break& found : breaks) {
      for (const LinkId link : found.links) broken_[link] = true;
    }
    lit_[home] = true;
    for (const LinkId link : show.nodes[home].ports) explore(home, link, true, true);
    for (NodeId node = 0; node < show.nodes.size(); ++node)
      out_.push_back(node != home && (!lit_[node] || is_unheard(node)));
  }

  /// No witness of it can be heard any longer, so it only reflects the order in which their last reports grew old.
  bool is_beyond_dark_links(const Break& found) const {
    return std::ranges::none_of(found.links, [&](LinkId link) {
      return lit_[show_.links[link].upper.node] || lit_[show_.links[link].lower.node];
    });
  }

  bool has_witness(const Break& found) const {
    return std::ranges::any_of(found.links, [&](LinkId link) {
      return !out_[show_.links[link].upper.node] || !out_[show_.links[link].lower.node];
    });
  }

  /// Those of a zone's nodes that a loss of power has taken. Empty unless that is the best explanation.
  std::vector<NodeId> unpowered(std::span<const NodeId> zone) const {
    std::vector<NodeId> out;
    std::ranges::copy_if(zone, std::back_inserter(out), [&](NodeId node) { return out_[node]; });
    if (std::ranges::any_of(out, [&](NodeId node) { return lights_a_port(node); })) return {};
    if (out.size() == zone.size()) return out.size() > 1 ? out : std::vector<NodeId>{};

    // Hosts behind a dead switch are silent whether they have power or not.
    const auto hosts = static_cast<std::size_t>(
        std::ranges::count_if(zone, [&](NodeId node) { return !is_switch(show_.nodes[node]); }));
    std::erase_if(out, [&](NodeId node) {
      return is_switch(show_.nodes[node]) || std::ranges::all_of(show_.nodes[node].ports, [&](LinkId link) {
               return out_[show_.links[link].upper.node];
             });
    });
    return out.size() >= kLeastHosts && 2 * out.size() > hosts ? out : std::vector<NodeId>{};
  }

 private:
  /// A link light goes off at once, and a missed report shows only later. So a node counts as out as soon as every way
  /// to it is dark, and its cables raise no alarms of their own meanwhile.
  void explore(NodeId from, LinkId by, bool lit, bool in_reach) {
    const show::Link& link = show_.links[by];
    if (link.removed) return;
    const show::LinkEnd near = link.upper.node == from ? link.upper : link.lower;
    const NodeId node = link.upper.node == from ? link.lower.node : link.upper.node;
    const control::PortReport* port = hearsay_.on(near.node, near.port);
    lit = lit && (!port || port->carrier);
    in_reach = in_reach && !broken_[by];
    lit_[node] = lit_[node] || lit;
    in_reach_[node] = in_reach_[node] || in_reach;
    if (!is_switch(show_.nodes[node])) return;
    for (const LinkId onward : show_.nodes[node].ports) {
      if (onward != by) explore(node, onward, lit, in_reach);
    }
  }

  bool is_unheard(NodeId node) const {
    if (show_.nodes[node].role == show::Role::controller) return hearsay_.is_silent_controller(node);
    // Other makers' switches never report.
    return is_switch(show_.nodes[node]) && !hearsay_.was_ever_heard(node) ? !in_reach_[node] : hearsay_.is_quiet(node);
  }

  bool lights_a_port(NodeId node) const {
    return std::ranges::any_of(show_.nodes[node].ports, [&](LinkId id) {
      const show::Link& link = show_.links[id];
      const show::LinkEnd far = link.upper.node == node ? link.lower : link.upper;
      const control::PortReport* port = hearsay_.on(far.node, far.port);
      return !out_[far.node] && port && port->carrier;
    });
  }

  const show::Show& show_;
  const Hearsay& hearsay_;
  std::vector<bool> broken_;    ///< by link
  std::vector<bool> lit_;       ///< by node: no link light is known to be off on one of the ways to it
  std::vector<bool> in_reach_;  ///< one of the ways to it has no break
  std::vector<bool> out_;
};

}  // namespace

std::vector<Break> merged_by_zone(const show::Show& show, NodeId home, const Hearsay& hearsay,
                                  std::vector<Break> breaks, const std::function<Duration(LinkId)>& broken_for) {
  if (breaks.empty()) return breaks;
  std::map<std::string_view, std::vector<NodeId>> zones;
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    if (has_power_supply(show.nodes[node]) && !show.nodes[node].zone.empty())
      zones[show.nodes[node].zone].push_back(node);
  }
  const Outages outages(show, home, hearsay, breaks);
  std::erase_if(breaks, [&](const Break& found) { return outages.is_beyond_dark_links(found); });
  std::vector<Break> merged;
  for (const auto& [zone, nodes] : zones) {
    Break outage{.cause = Cause::zone_down, .unpowered = outages.unpowered(nodes)};
    if (outage.unpowered.empty()) continue;
    std::set<LinkId> links;
    for (const NodeId node : outage.unpowered)
      links.insert(show.nodes[node].ports.begin(), show.nodes[node].ports.end());
    Duration unheard_for = Duration::max();
    for (const NodeId node : outage.unpowered) unheard_for = std::min(unheard_for, hearsay.age(node));
    const auto is_explained = [&](const Break& found) {
      if (found.cause == Cause::cable_cut && broken_for(found.links.front()) - Hearsay::kSilent > unheard_for)
        return false;
      // A box of another zone that hangs on these switches is lost with them.
      return std::ranges::all_of(found.links, [&](LinkId link) { return links.contains(link); });
    };
    outage.links.assign(links.begin(), links.end());
    // A zone that explains no break which is seen from outside is only beyond one.
    const bool is_seen =
        std::ranges::any_of(breaks, [&](const Break& it) { return is_explained(it) && outages.has_witness(it); });
    std::erase_if(breaks, is_explained);
    if (is_seen) merged.push_back(std::move(outage));
  }
  merged.insert(merged.end(), breaks.begin(), breaks.end());
  return merged;
}

Alarm name_zone(const show::Show& show, const Break& found) {
  const std::string& zone = show.nodes[found.unpowered.front()].zone;
  const auto size = std::ranges::count_if(
      show.nodes, [&](const show::Node& node) { return has_power_supply(node) && node.zone == zone; });
  const bool is_whole = size == std::ssize(found.unpowered);
  const bool has_switch =
      std::ranges::any_of(found.unpowered, [&](NodeId node) { return is_switch(show.nodes[node]); });
  return {.key = zone,
          .title = fmt::format("{} {} has lost power{}", is_whole ? "Zone" : "Most of zone", zone,
                               has_switch ? ", or is unplugged" : ""),
          .advice = fmt::format("{} of its {} boxes are not heard, and no link light of theirs is known to be on. "
                                "Check its mains and its breakers{}.",
                                found.unpowered.size(), size, has_switch ? ", then its trunks" : ""),
          .nodes = found.unpowered};
}

void fold_reserve_into_zones(const show::Show& show, std::vector<Alarm>& alarms) {
  const auto reserve = std::ranges::find(alarms, Cause::no_backup, &Alarm::cause);
  if (reserve == alarms.end()) return;
  const auto is_missed = [&](NodeId node) {
    return reserve->key.empty() ? show.nodes[node].role == show::Role::grandmaster : show.nodes[node].votes();
  };
  const auto zone = std::ranges::find_if(alarms, [&](const Alarm& alarm) {
    return alarm.cause == Cause::zone_down && std::ranges::any_of(alarm.nodes, is_missed);
  });
  if (zone == alarms.end()) return;
  zone->effect += " " + reserve->effect;
  alarms.erase(reserve);
}

}  // namespace corvane::alarms
