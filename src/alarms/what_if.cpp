#include "alarms/what_if.hpp"

#include <fmt/ranges.h>

#include <algorithm>

#include "alarms/damage.hpp"
#include "show/revise.hpp"
#include "show/typed_faults.hpp"

namespace corvane::alarms {
namespace {

/// By position in the show without what has been removed: the position in the whole.
template <class Id, class Thing>
std::vector<Id> positions_of_present(const std::vector<Thing>& things) {
  std::vector<Id> positions;
  for (Id id = 0; id < things.size(); ++id) {
    if (!things[id].removed) positions.push_back(id);
  }
  return positions;
}

bool is_order(const show::NodeFault& fault) {
  return std::holds_alternative<show::Press>(fault) || std::holds_alternative<show::AcceptCable>(fault);
}

/// On trunks the show's switches are not there. All those of a network together stand for the machines' own.
std::vector<NodeId> really_there(std::vector<NodeId> nodes, const show::Show& show) {
  const auto is_switch = [&](NodeId node) { return show.nodes[node].role == show::Role::network_switch; };
  PerLeg<bool> is_partly_left{};
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    if (is_switch(node) && std::ranges::count(nodes, node) == 0) is_partly_left[show.nodes[node].network] = true;
  }
  std::erase_if(nodes, [&](NodeId node) { return is_switch(node) && is_partly_left[show.nodes[node].network]; });
  return nodes;
}

bool joins_switches(const show::Show& show, LinkId link) {
  return show.nodes[show.links[link].lower.node].role == show::Role::network_switch;
}

auto not_there() {
  return fail("the machines are joined by trunks, so the show's switches play no part; ask about nodes or their links");
}

/// Fills in `damage`, and the forecast's nodes and links.
Result<> resolve(std::span<const std::string> words, const show::Show& show, std::optional<NodeId> grandmaster,
                 bool is_on_trunks, Damage& damage, Forecast& forecast) {
  const show::Show present = without_removed(show);
  const auto faults = show::parse_faults(words, present);
  if (!faults) return tl::unexpected(faults.error());
  const auto nodes = positions_of_present<NodeId>(show.nodes);
  const auto links = positions_of_present<LinkId>(show.links);
  const show::Situation now{.grandmaster =
                                grandmaster ? show::find_node(present, show.nodes[*grandmaster].name) : std::nullopt};
  for (const auto& [fault, target] : *faults) {
    if (target.pick && !target.pick->first) return fail("a draw cannot be foreseen; write pick=1, or name the target");
    if (const auto* on_link = std::get_if<show::LinkFault>(&fault)) {
      std::vector<LinkId> hit = show::resolve_links(present, target, now);
      const auto is_absent = [&](LinkId link) { return is_on_trunks && joins_switches(present, link); };
      if (std::erase_if(hit, is_absent) > 0 && hit.empty()) return not_there();
      for (const LinkId link : hit) damage.add(forecast.links.emplace_back(links[link]), *on_link);
      continue;
    }
    const auto& on_node = std::get<show::NodeFault>(fault);
    if (is_order(on_node)) return fail("an order to a clock cannot be foreseen; ask about a fault on a link or a node");
    const std::vector<NodeId> named = show::resolve_nodes(present, target, now);
    const std::vector<NodeId> hit = is_on_trunks ? really_there(named, present) : named;
    if (hit.empty() && !named.empty()) return not_there();
    for (const NodeId node : hit) damage.add(forecast.nodes.emplace_back(nodes[node]), on_node);
  }
  return {};
}

bool keeps_a_standby(const Premise& premise) {
  return std::ranges::any_of(premise.survey.colleagues, [&](const control::Notice& it) {
    return it.node < premise.show.nodes.size() && !premise.hearsay.is_silent_controller(it.node) &&
           !premise.damage.stops(it.node);
  });
}

std::vector<std::string> notes_on(const Premise& premise) {
  std::vector<std::string> notes;
  const Assessment& now = premise.monitor.assessment();
  if (now.routes.failing > 0)
    notes.push_back(fmt::format("Failing already: {}.", counted(now.routes.failing, "route")));
  if (now.routes.unprotected > 0)
    notes.push_back(fmt::format("On one network already: {}.", counted(now.routes.unprotected, "route")));
  if (premise.damage.stops(premise.monitor.home())) {
    notes.emplace_back(keeps_a_standby(premise)
                           ? "The leading controller would stop. Another is running."
                           : "The controller would stop. Without one, the show can be neither seen nor patched.");
  }
  if (now.grandmaster && premise.damage.stops(*now.grandmaster))
    notes.emplace_back("The leading grandmaster would stop.");
  if (premise.hearsay.is_on_trunks())
    notes.emplace_back("A whole machine would also take its other nodes, and a hub one network of other machines.");
  if (now.foreign_grandmaster)
    notes.emplace_back("Another maker's clock leads. It is taken to stay with the largest part of the plant.");
  return notes;
}

std::size_t count(const Forecast& forecast, RouteOutcome outcome) {
  return std::ranges::count(forecast.routes, outcome, &RouteForecast::outcome);
}

std::size_t count(const Forecast& forecast, ClockOutcome outcome) {
  return std::ranges::count(forecast.clocks, outcome, &ClockForecast::outcome);
}

}  // namespace

Result<Forecast> what_if(std::span<const std::string> words, const show::Show& show, const Monitor& monitor,
                         const Survey& survey) {
  Forecast forecast;
  Damage damage(show);
  const Result<> read = resolve(words, show, monitor.assessment().grandmaster, survey.is_on_trunks, damage, forecast);
  if (!read) return tl::unexpected(read.error());
  const Hearsay hearsay(survey, show.nodes.size());
  const Premise premise{show, monitor, survey, hearsay, damage};
  forecast.clocks = forecast_clocks(premise);
  forecast.routes = forecast_routes(premise, forecast.clocks);
  forecast.notes = notes_on(premise);
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    const bool is_machine = show.nodes[node].role != show::Role::network_switch && show.nodes[node].runs_on.empty();
    if (is_machine && damage.stops(node)) ++forecast.stopped_hosts;
  }
  return forecast;
}

void allow_for_etcd(Forecast& forecast, std::size_t members, std::size_t answering) {
  const std::size_t quorum = members / 2 + 1;
  if (members == 0 || forecast.stopped_hosts == 0 || answering >= quorum + forecast.stopped_hosts) return;
  forecast.may_end_etcds_quorum = answering < members;
  forecast.notes.push_back(
      fmt::format("Members of etcd that answer: {} of {}. If this stops {} of them, no controller could lead or patch.",
                  answering, members, std::max(answering, quorum) - quorum + 1));
}

Verdict verdict_on(const Forecast& forecast) {
  const auto any = [&](auto... outcomes) { return (count(forecast, outcomes) + ...) > 0; };
  if (any(RouteOutcome::silent, RouteOutcome::gaps, ClockOutcome::unlocked)) return Verdict::failing;
  if (any(RouteOutcome::uncertain, ClockOutcome::uncertain) || forecast.may_end_etcds_quorum) return Verdict::unknown;
  return forecast.routes.empty() && forecast.clocks.empty() ? Verdict::protected_ : Verdict::unprotected;
}

std::string summary_of(const Forecast& forecast) {
  if (forecast.nodes.empty() && forecast.links.empty()) return "Nothing fits that just now.";
  std::vector<std::string> sentences;
  const auto tell = [&](auto outcome, const char* noun, const char* rest) {
    if (const std::size_t many = count(forecast, outcome))
      sentences.push_back(fmt::format("{} {}.", counted(many, noun), rest));
  };
  tell(RouteOutcome::silent, "route", "would go silent");
  tell(RouteOutcome::uncertain, "route", "might go silent");
  if (sentences.empty() && count(forecast, RouteOutcome::gaps) == 0) sentences.emplace_back("Nothing would go silent.");
  tell(RouteOutcome::gaps, "route", "would have gaps");
  tell(RouteOutcome::on_backup, "route", "would change source");
  tell(RouteOutcome::unprotected, "route", "would be unprotected");
  tell(ClockOutcome::unlocked, "clock", "would unlock");
  tell(ClockOutcome::uncertain, "clock", "might unlock");
  tell(ClockOutcome::holdover, "clock", "would be in holdover");
  return fmt::format("{}", fmt::join(sentences, " "));
}

}  // namespace corvane::alarms
