#include "checker/acceptances.hpp"

#include <algorithm>

#include "checker/limits.hpp"

namespace corvane::checker {
namespace {

/// The most that `episode` can make one direction longer than the other.
Duration asymmetry_of(const LinkEpisode& episode) {
  if (!episode.fault.direction || !episode.troubles_timing()) return {};
  if (const auto* delay = std::get_if<show::Delay>(&episode.fault.impairment)) return std::max(delay->from, delay->to);
  const auto* jitter = std::get_if<show::Jitter>(&episode.fault.impairment);
  return jitter != nullptr ? jitter->most : Duration{};
}

/// By when the ends of `link` have measured it afresh, if they were told to at `at`.
TrueTime measured_by(const show::Show& show, const History& history, LinkId link, TrueTime at) {
  Spans blind;
  for (const NodeId end : {show.links[link].upper.node, show.links[link].lower.node}) {
    blind += history.node(end).off() + history.node(end).frozen;
  }
  for (const LinkEpisode& episode : history.link(link)) {
    if (episode.troubles_timing() && episode.loss() > kLightLoss) blind += episode.span;
  }
  for (const Span span : blind) {
    if (start_of(span) < at + kWitnessing) at = std::max(at, std::min(end_of(span), history.end()));
  }
  return at + kWitnessing;
}

}  // namespace

std::vector<TrueTime> acceptances_of(const show::Show& show, const History& history, LinkId link) {
  std::vector<TrueTime> times;
  for (const auto& [at, node, order] : history.acceptances()) {
    for (const show::LinkEnd end : {show.links[link].upper, show.links[link].lower}) {
      if (end.node == node && order.port.value_or(end.port) == end.port) times.push_back(at);
    }
  }
  return times;
}

std::vector<FalseAcceptance> false_acceptances(const show::Show& show, const History& history) {
  std::vector<FalseAcceptance> all;
  for (LinkId link = 0; link < show.links.size(); ++link) {
    const std::vector<TrueTime> times = acceptances_of(show, history, link);
    for (const LinkEpisode& episode : history.link(link)) {
      const auto covers = [&](TrueTime at) {
        return intersects(episode.span, between(at - kShortestUptime, at + kWitnessing));
      };
      const auto first = std::ranges::find_if(times, covers);
      if (first == times.end() || asymmetry_of(episode) == 0ns) continue;
      const TrueTime relearned = measured_by(show, history, link, end_of(episode.span));
      all.push_back({between(std::max(*first, start_of(episode.span)), relearned), asymmetry_of(episode) / 2});
    }
  }
  return all;
}

Duration excused_error(const std::vector<FalseAcceptance>& all, TrueTime at) {
  Duration sum{};
  for (const auto& [span, error] : all) sum += contains(span, at.ns) ? error : 0ns;
  return sum;
}

}  // namespace corvane::checker
