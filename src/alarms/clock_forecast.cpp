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
    if (state(then_at_worst) < state(then)) {
      clocks.push_back({ClockOutcome::uncertain, node, "its time would depend on a link that is impaired or unseen"});
    } else if (state(then) < state(now)) {
      clocks.push_back({state(then) == LockState::unlocked ? ClockOutcome::unlocked : ClockOutcome::holdover, node,
                        why_not_locked(then[node])});
    }
  }
  return clocks;
}

}  // namespace corvane::alarms
