// Which clocks would no longer reach a grandmaster and most of the voters.
#include <algorithm>

#include "alarms/damage.hpp"
#include "show/voters.hpp"

namespace corvane::alarms {
namespace {

using timing::LockState;

/// The links beyond a break that neither end reports on. They may be broken or whole, whatever an alarm supposes.
std::vector<LinkId> unseen_links(const Premise& premise) {
  std::vector<LinkId> unseen;
  for (LinkId id = 0; id < premise.show.links.size(); ++id) {
    const show::Link& link = premise.show.links[id];
    if (link.removed || !premise.hearsay.is_silent(link.upper.node) || !premise.hearsay.is_silent(link.lower.node))
      continue;
    const auto is_broken = [&](show::Hop hop) { return premise.monitor.broken_for(hop.link).has_value(); };
    if (std::ranges::any_of(show::path_between(premise.show, premise.monitor.home(), link.upper.node, link.network),
                            is_broken))
      unseen.push_back(id);
  }
  return unseen;
}

show::Failure with(show::Failure failure, std::span<const LinkId> links) {
  failure.links.insert(failure.links.end(), links.begin(), links.end());
  return failure;
}

/// Another maker's clock has no place in the show, so it is taken to stay with the largest part.
std::vector<show::TimeReach> reach_under(const Premise& premise, const show::Failure& failure) {
  std::vector<show::TimeReach> reach = show::time_reach(premise.show, failure);
  if (!premise.monitor.assessment().foreign_grandmaster) return reach;
  std::vector<std::size_t> sizes(reach.size());
  for (const show::TimeReach& each : reach) ++sizes[each.part];
  const auto largest = static_cast<NodeId>(std::ranges::max_element(sizes) - sizes.begin());
  for (show::TimeReach& each : reach) {
    each.has_grandmaster = each.part == largest;
    each.voters = each.has_grandmaster ? reach.size() : 0;
    each.is_sure = each.has_grandmaster;
  }
  return reach;
}

LockState state_with(const show::TimeReach& reach, std::size_t electorate, bool is_declared) {
  if (!reach.is_cabled || 2 * reach.voters <= electorate) return LockState::unlocked;
  return reach.has_grandmaster && (reach.is_sure || is_declared) ? LockState::locked : LockState::holdover;
}

const char* why_not_locked(const show::TimeReach& reach) {
  if (!reach.is_cabled) return "cut off from both networks";
  return reach.has_grandmaster ? "too few voters in reach" : "no grandmaster in reach";
}

/// Votes cross these links, but time that does gives no lock.
std::vector<LinkId> untrusted_links(const Premise& premise) {
  const auto spoils_time = [&](show::LinkEnd end) {
    const show::Node& node = premise.show.nodes[end.node];
    if (node.role == show::Role::network_switch && node.ptp == timing::SwitchKind::unaware) return true;
    const control::PortReport* port = premise.hearsay.on(end.node, end.port);
    return port && (port->untrusted_growth > 0ns || port->card_has_failed || port->fault != timing::PortFault{});
  };
  std::vector<LinkId> untrusted;
  for (LinkId id = 0; id < premise.show.links.size(); ++id) {
    const show::Link& link = premise.show.links[id];
    if (!link.removed && (spoils_time(link.upper) || spoils_time(link.lower))) untrusted.push_back(id);
  }
  return untrusted;
}

/// Which clocks would still get their leader's time by a path that can give a lock.
class TrustedPaths {
 public:
  TrustedPaths(const Premise& premise, const show::Failure& failure)
      : premise_(premise),
        failure_(failure),
        reach_(reach_under(premise, failure)),
        trusted_(reach_under(premise, with(failure, untrusted_links(premise)))) {
    for (NodeId node = 0; node < premise.show.nodes.size(); ++node) {
      if (premise.show.nodes[node].is_grandmaster() && !premise.show.nodes[node].removed) grandmasters_.push_back(node);
    }
  }

  bool lead_to(NodeId node) const {
    const std::optional<NodeId> leader = premise_.monitor.assessment().grandmaster;
    if (!leader) return trusted_[node].has_grandmaster;
    if (premise_.hearsay.is_on_trunks()) return shares_a_switch(node, *leader);
    const auto is_trusted = [&](NodeId other) { return trusted_[other].part == trusted_[node].part; };
    const auto is_in_reach = [&](NodeId other) { return reach_[other].part == reach_[node].part; };
    if (is_in_reach(*leader)) return is_trusted(*leader);
    // Any of the others may be elected.
    return std::ranges::all_of(grandmasters_, [&](NodeId other) { return !is_in_reach(other) || is_trusted(other); });
  }

 private:
  /// On trunks only the leader's own machine locks, and every other grandmaster is on another.
  bool shares_a_switch(NodeId node, NodeId leader) const {
    const auto is_cut = [&](NodeId host, Leg leg) {
      return std::ranges::count(failure_.links, premise_.show.nodes[host].ports[port_of(leg)]) > 0;
    };
    return std::ranges::any_of(kLegs, [&](Leg leg) { return !is_cut(node, leg) && !is_cut(leader, leg); });
  }

  const Premise& premise_;
  show::Failure failure_;
  std::vector<show::TimeReach> reach_;
  std::vector<show::TimeReach> trusted_;
  std::vector<NodeId> grandmasters_;
};

}  // namespace

std::vector<ClockForecast> forecast_clocks(const Premise& premise) {
  const show::Show& show = premise.show;
  const std::vector<LinkId> unseen = unseen_links(premise);
  show::Failure present;
  std::vector<LinkId> cut, impaired;
  for (LinkId link = 0; link < show.links.size(); ++link) {
    if (premise.monitor.broken_for(link) && !std::ranges::binary_search(unseen, link)) {
      present.links.push_back(link);
    } else if (const Delivery delivery = premise.damage.timing(link); delivery != Delivery::whole) {
      (delivery == Delivery::none ? cut : impaired).push_back(link);
    }
  }
  if (cut.empty() && impaired.empty()) return {};
  const auto now = reach_under(premise, present);
  const auto then = reach_under(premise, with(present, cut));
  const auto then_at_worst = reach_under(premise, with(with(with(present, unseen), cut), impaired));
  const TrustedPaths trusted_now(premise, present);
  const TrustedPaths trusted_then(premise, with(with(present, cut), impaired));
  const bool is_on_trunks = premise.hearsay.is_on_trunks();

  const auto all_voters = static_cast<std::size_t>(std::ranges::count_if(show.nodes, &show::Node::votes));
  const std::vector<NodeId>& cannot_lock = premise.monitor.assessment().cannot_lock;
  std::vector<ClockForecast> clocks;
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    const control::StatusReport* report = premise.hearsay.from(node);
    const bool is_host = show.nodes[node].role != show::Role::network_switch && !show.nodes[node].removed;
    if (!report || !is_host || premise.damage.stops(node)) continue;
    if (report->clock.state == LockState::unlocked && !std::ranges::binary_search(cannot_lock, node)) continue;

    // A clock that follows a leader without most of the voters has been told that the rest are off.
    const bool is_declared =
        2 * now[node].voters <= all_voters || (!now[node].is_sure && report->clock.state == LockState::locked);
    const std::size_t electorate = is_declared ? now[node].voters : all_voters;
    const auto state = [&](const std::vector<show::TimeReach>& reach) {
      return state_with(reach[node], electorate, is_declared);
    };
    const bool loses_its_path =
        report->clock.state != LockState::unlocked && trusted_now.lead_to(node) && !trusted_then.lead_to(node);
    if (state(then_at_worst) < state(then)) {
      clocks.push_back({ClockOutcome::uncertain, node, "its time would depend on a link that is impaired or unseen"});
    } else if (state(then) < state(now)) {
      // An acting leader may be on any machine.
      const ClockOutcome held = is_on_trunks ? ClockOutcome::uncertain : ClockOutcome::holdover;
      clocks.push_back(
          {state(then) == LockState::unlocked ? ClockOutcome::unlocked : held, node, why_not_locked(then[node])});
    } else if (loses_its_path) {
      clocks.push_back({ClockOutcome::uncertain, node,
                        is_on_trunks ? "its time would cross a trunk, behind which no clock locks"
                                     : "its time would come by a path that is not trusted, or has no PTP"});
    }
  }
  return clocks;
}

}  // namespace corvane::alarms
