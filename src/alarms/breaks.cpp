#include "alarms/breaks.hpp"

#include <algorithm>

namespace corvane::alarms {
namespace {

enum class Word : std::uint8_t { none, live, dead };

/// A route's standing is this old at the worst, so only a longer silence can be checked against it.
constexpr Duration kStandingLags = 1300ms;

class Inquest {
 public:
  Inquest(const show::Show& show, NodeId home, const Hearsay& hearsay, std::span<const Trace> traces)
      : show_(show), home_(home), hearsay_(hearsay), traces_(traces), explained_(show.links.size()) {
    for (const Leg leg : kLegs) {
      homeward_[leg].resize(show.nodes.size());
      present_[leg].resize(show.nodes.size());
      const LinkId own = show.nodes[home].ports[port_of(leg)];
      explore(far_end(own, home), own, leg);
      present_[leg][home] = true;
    }
  }

  /// Nodes come first, because one dead node explains several dead cables.
  std::vector<Break> hold() && {
    for (NodeId node = 0; node < show_.nodes.size(); ++node) {
      if (show_.nodes[node].removed || show_.nodes[node].undescribed) continue;
      if (is_lost_controller(node)) breaks_.push_back({Cause::node_lost, show_.nodes[node].ports, node});
      if (!show::keeps_time(show_.nodes[node].role) || !hearsay_.is_quiet(node)) continue;
      if (is_switch(node) ? switch_lives(node) == Word::dead : is_lost(node)) {
        breaks_.push_back({is_switch(node) ? Cause::switch_down : Cause::node_lost, show_.nodes[node].ports, node});
        for (const LinkId link : show_.nodes[node].ports) explained_[link] = true;
      }
    }
    PerLeg<std::vector<LinkId>> unplaced;
    for (LinkId link = 0; link < show_.links.size(); ++link) {
      if (explained_[link] || show_.links[link].removed || !is_cut(link)) continue;
      if (!can_be_blamed(link)) {
        unplaced[show_.links[link].network].push_back(link);
        continue;
      }
      const NodeId beyond = outer_end(link);
      const bool doubt = is_switch(beyond) && hearsay_.is_quiet(beyond) && switch_lives(beyond) != Word::live;
      breaks_.push_back({Cause::cable_cut, {link}, doubt ? std::optional(beyond) : std::nullopt});
    }
    for (const Leg leg : kLegs) {
      if (!unplaced[leg].empty()) breaks_.push_back({Cause::path_down, std::move(unplaced[leg])});
    }
    return std::move(breaks_);
  }

 private:
  bool is_switch(NodeId node) const { return show_.nodes[node].role == show::Role::network_switch; }

  NodeId far_end(LinkId link, NodeId from) const {
    const show::Link& cable = show_.links[link];
    return cable.upper.node == from ? cable.lower.node : cable.upper.node;
  }

  /// The end that is further from home.
  NodeId outer_end(LinkId link) const {
    const show::Link& cable = show_.links[link];
    return homeward_[cable.network][cable.upper.node] == link ? cable.upper.node : cable.lower.node;
  }

  /// A node is present on a leg if it, or anything beyond it, is heard there. Other makers' switches say nothing.
  /// On trunks the show's switches play no part, so none can be at fault.
  bool explore(NodeId node, LinkId came_by, Leg leg) {
    homeward_[leg][node] = came_by;
    bool present = hearsay_.age(node, leg) <= Hearsay::kSilent || (hearsay_.is_on_trunks() && is_switch(node));
    for (const LinkId link : show_.nodes[node].ports) {
      if (is_switch(node) && link != came_by && !show_.links[link].removed)
        present |= explore(far_end(link, node), link, leg);
    }
    present_[leg][node] = present;
    return present;
  }

  /// False for a switch that forwards PTP, and for one that has never reported, which is another maker's: a missing
  /// answer then says nothing about the cable.
  bool answers_ptp(NodeId node) const {
    const show::Node& it = show_.nodes[node];
    return !is_switch(node) || (!it.forwards_ptp() && !it.undescribed && hearsay_.was_ever_heard(node));
  }

  /// What the ends say. A host is often the better witness, because it speaks over its other leg.
  Word word_on(LinkId link) const {
    const show::Link& cable = show_.links[link];
    if (cable.removed || !show::keeps_time(show_.nodes[cable.lower.node].role)) return Word::none;
    const bool direct = answers_ptp(cable.upper.node) && answers_ptp(cable.lower.node);
    Word word = Word::none;
    for (const show::LinkEnd& end : {cable.upper, cable.lower}) {
      const control::PortReport* port = hearsay_.on(end.node, end.port);
      if (port && !(direct ? port->answered : port->carrier)) return Word::dead;
      if (port && direct && !hearsay_.is_quiet(end.node)) word = Word::live;
    }
    return word;
  }

  bool is_cut(LinkId link) const {
    const Word word = word_on(link);
    if (word != Word::none) return word == Word::dead;
    const Leg leg = show_.links[link].network;
    const NodeId outer = outer_end(link);
    return show::keeps_time(show_.nodes[outer].role) && present_[leg][far_end(link, outer)] && !present_[leg][outer];
  }

  /// Other makers' switches may drop a host's traffic for reasons of their own, so only a link light accuses its cable.
  bool can_be_blamed(LinkId link) const {
    const show::Link& cable = show_.links[link];
    if (show_.is_undescribed(link) || hearsay_.is_on_trunks()) return false;
    return !show_.is_foreign_switch(cable.upper.node) || is_switch(cable.lower.node) || word_on(link) == Word::dead;
  }

  bool is_lost(NodeId host) const {
    const std::vector<LinkId>& links = show_.nodes[host].ports;
    return std::ranges::any_of(links, [&](LinkId link) { return is_cut(link); }) &&
           std::ranges::none_of(links, [&](LinkId link) { return word_on(link) == Word::live; });
  }

  /// Its link lights are off, or it says nothing although a switch that it is on is heard.
  bool is_lost_controller(NodeId node) const {
    if (show_.nodes[node].role != show::Role::controller || node == home_) return false;
    const auto is_dark = [&](LinkId link) {
      const control::PortReport* port = hearsay_.on(show_.links[link].upper.node, show_.links[link].upper.port);
      return port && !port->carrier;
    };
    const auto is_in_reach = [&](LinkId link) {
      return present_[show_.links[link].network][show_.links[link].upper.node];
    };
    const std::vector<LinkId>& links = show_.nodes[node].ports;
    return std::ranges::all_of(links, is_dark) ||
           (hearsay_.is_silent_controller(node) && std::ranges::any_of(links, is_in_reach));
  }

  /// From home, a dead switch and a cut in the cable to it look alike. Those on its far side can tell.
  Word switch_lives(NodeId node) const {
    const Leg leg = show_.nodes[node].network;
    // A controller that the show no longer has may be cabled only to what has been removed too.
    if (!homeward_[leg][node]) return Word::none;
    const LinkId homeward = *homeward_[leg][node];
    Word word = Word::none;
    for (const LinkId link : show_.nodes[node].ports) {
      if (word_on(link) == Word::live) return Word::live;
      if (link != homeward && word_on(link) == Word::dead) word = Word::dead;
    }
    if (word == Word::dead && !hearsay_.was_ever_heard(node) && present_[leg][node]) return Word::live;
    if (word != Word::none || !is_cut(homeward) || hearsay_.age(node) < kStandingLags) return word;
    return word_of_routes_through(node, homeward, leg);
  }

  Word word_of_routes_through(NodeId node, LinkId avoiding, Leg leg) const {
    Word word = Word::none;
    for (const Trace& trace : traces_) {
      const auto reaches = [&](const show::Hop& hop) { return show_.links[hop.link].to(hop.direction).node == node; };
      const std::vector<show::Hop>& path = trace.path[leg];
      if (trace.unseen || std::ranges::count(path, avoiding, &show::Hop::link) > 0) continue;
      if (std::ranges::none_of(path, reaches)) continue;
      if (trace.standing == control::Standing::acknowledged) return Word::live;
      if (trace.standing == control::Standing::unprotected && trace.loss[leg] > 0) word = Word::dead;
    }
    return word;
  }

  const show::Show& show_;
  NodeId home_;
  const Hearsay& hearsay_;
  std::span<const Trace> traces_;
  PerLeg<std::vector<std::optional<LinkId>>> homeward_;
  PerLeg<std::vector<bool>> present_;
  std::vector<bool> explained_;
  std::vector<Break> breaks_;
};

}  // namespace

std::vector<Break> find_breaks(const show::Show& show, NodeId home, const Hearsay& hearsay,
                               std::span<const Trace> traces) {
  return Inquest(show, home, hearsay, traces).hold();
}

}  // namespace corvane::alarms
