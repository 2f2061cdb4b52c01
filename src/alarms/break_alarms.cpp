// Puts a break into words, with the routes that it touches.
#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "alarms/findings.hpp"
#include "alarms/zone_power.hpp"

namespace corvane::alarms {
namespace {

using Traces = std::vector<const Trace*>;

/// For each break, whether it may be why a box is lost: it is such a loss itself, or a cut in a dark zone's own cable.
std::vector<bool> suspects_among(std::span<const Break> breaks) {
  std::set<LinkId> of_dark_zones;
  for (const Break& found : breaks) {
    if (found.cause == Cause::zone_down) of_dark_zones.insert(found.links.begin(), found.links.end());
  }
  std::vector<bool> suspects;
  for (const Break& found : breaks) {
    suspects.push_back(found.cause == Cause::node_lost || found.cause == Cause::zone_down ||
                       (found.cause == Cause::cable_cut && of_dark_zones.contains(found.links.front())));
  }
  return suspects;
}

/// For each break, the routes that cross it or that it hides from the controller. It goes through the routes only once,
/// since every device of a site that is switched off is a break.
std::vector<Traces> touched_by(const Scene& scene, std::span<const Break> breaks,
                               const std::vector<bool>& may_cost_an_end) {
  if (breaks.empty()) return {};
  std::vector<std::vector<std::size_t>> breaks_on(scene.show.links.size());
  for (std::size_t each = 0; each < breaks.size(); ++each) {
    for (const LinkId link : breaks[each].links) breaks_on[link].push_back(each);
  }
  std::vector<Traces> touched(breaks.size());
  const auto follow = [&](const Trace& trace, Leg leg, std::span<const show::Hop> path, bool only_hides) {
    for (const show::Hop& hop : path) {
      for (const std::size_t each : breaks_on[hop.link]) {
        if (breaks[each].cause == Cause::path_down && !trace.blocked[leg]) continue;
        if (only_hides && trace.has_lost_end && !may_cost_an_end[each]) continue;
        if (touched[each].empty() || touched[each].back() != &trace) touched[each].push_back(&trace);
      }
    }
  };
  for (const Trace& trace : scene.traces) {
    for (const Leg leg : kLegs) {
      follow(trace, leg, trace.path[leg], false);
      if (trace.unseen) follow(trace, leg, show::path_between(scene.show, scene.home, trace.receiver, leg), true);
    }
  }
  return touched;
}

const char* state_of_carrier(const Scene& scene, const show::Link& link) {
  for (const show::LinkEnd& end : {link.upper, link.lower}) {
    const control::PortReport* port = scene.hearsay.on(end.node, end.port);
    if (!port || scene.hearsay.is_quiet(end.node)) continue;
    if (!port->carrier) return "The link light is off";
    if (std::max(scene.hearsay.age(link.upper.node, link.network), scene.hearsay.age(link.lower.node, link.network)) >
        Hearsay::kQuiet)
      return "The link light is on, but nothing gets through";
    return "Both ends are still heard, so it may be cut only one way, or something may be dropping PTP";
  }
  return "Nothing beyond it is heard";
}

Alarm name_cable(const Scene& scene, const Break& found) {
  const show::Link& link = scene.show.links[found.links.front()];
  Alarm alarm{.key = link.name, .title = fmt::format("Cable {} is cut", link.name), .network = link.network};
  alarm.advice = fmt::format("{}. It runs {:.0f} m from {} port {} to {}. Reseat both ends, or replace it.",
                             state_of_carrier(scene, link), link.length_m, scene.show.nodes[link.upper.node].name,
                             link.upper.port + 1, scene.show.nodes[link.lower.node].name);
  if (found.node) alarm.title += fmt::format(", or switch {} is down", scene.show.nodes[*found.node].name);
  return alarm;
}

/// Nothing is known of the cables and switches, so it says only who is affected, and what their own ports see.
Alarm name_path(const Scene& scene, const Break& found) {
  const Leg leg = scene.show.links[found.links.front()].network;
  Alarm alarm{.key = std::string(name(leg)), .network = leg};
  std::vector<NodeId> dark;
  for (const LinkId link : found.links) {
    const show::LinkEnd& host = scene.show.links[link].lower;
    alarm.nodes.push_back(host.node);
    const control::PortReport* port = scene.hearsay.on(host.node, host.port);
    if (port && !port->carrier) dark.push_back(host.node);
  }
  alarm.title = fmt::format("No path on {} to {}", name(leg), some_names(scene.show, alarm.nodes));
  if (std::ranges::count(alarm.nodes, scene.home) > 0) {
    alarm.title = fmt::format("{} hears nobody on {}", scene.show.nodes[scene.home].name, name(leg));
    alarm.advice = "Check its own cable first, and then the switches.";
  } else if (dark.empty()) {
    alarm.advice = "No link light is known to be off. Check the switches and trunks on the way, and their VLANs.";
  } else {
    alarm.advice = fmt::format("The link light is off at {}. Check {}.", some_names(scene.show, dark),
                               dark.size() == 1 ? "that cable and its switch" : "any switch that they share first");
  }
  return alarm;
}

Alarm name_node(const Scene& scene, const Break& found) {
  const show::Node& node = scene.show.nodes[*found.node];
  const std::string where = node.zone.empty() ? "" : fmt::format(" It is in {}.", node.zone);
  if (found.cause == Cause::switch_down) {
    return {.key = node.name,
            .title = fmt::format("Switch {} is down", node.name),
            .advice = "It answers none of its neighbours. Check its power." + where,
            .network = node.network};
  }
  const auto is_lit = [&](LinkId link) {
    const show::LinkEnd& end = scene.show.links[link].upper;
    return scene.hearsay.on(end.node, end.port) && scene.hearsay.on(end.node, end.port)->carrier;
  };
  if (node.role == show::Role::controller && std::ranges::any_of(node.ports, is_lit)) {
    return {.key = node.name,
            .title = fmt::format("{} is lost", node.name),
            .advice = "Its link light is on, but it says nothing, so it may have hung. Restart it." + where};
  }
  const std::string title =
      fmt::format("{}{} is lost", node.role == show::Role::grandmaster ? "Grandmaster " : "", node.name);
  if (std::ranges::all_of(node.ports, is_lit)) {
    return {.key = node.name,
            .title = title,
            .advice =
                "Both its link lights are on, but it is heard on neither network. Check that its red and blue "
                "cables are not swapped. Then check its key, and restart it." +
                where};
  }
  return {.key = node.name,
          .title = title,
          .advice =
              fmt::format("It is heard on neither network. Check its power, then both cables{}.{}",
                          scene.show.is_undescribed(node.ports.front()) ? " and the switches on the way" : "", where)};
}

std::string effect_of(const Scene& scene, const Alarm& alarm, const Alarm& failing, const Alarm& unseen) {
  if (alarm.routes == 0) return "No route depends on it.";
  if (failing.routes + unseen.routes == 0) {
    return fmt::format("Only {} now carries {}.", alarm.network ? name(other(*alarm.network)) : "one network",
                       victims_in_words(scene.show, alarm));
  }
  const std::uint32_t rest = alarm.routes - failing.routes - unseen.routes;
  std::string text = alarm.network ? fmt::format("With {} at fault too, ", name(other(*alarm.network))) : "";
  if (failing.routes > 0)
    text += fmt::format("{} {} failing. ", victims_in_words(scene.show, failing), failing.routes == 1 ? "is" : "are");
  if (unseen.routes > 0)
    text += fmt::format("{} cannot be seen, and may be playing. ", victims_in_words(scene.show, unseen));
  if (rest > 0) text += fmt::format("Another {} unprotected. ", rest);
  text.pop_back();
  return text;
}

Alarm alarm_for(const Scene& scene, const Break& found, const Traces& touched, bool may_cost_an_end) {
  Alarm alarm = found.cause == Cause::cable_cut   ? name_cable(scene, found)
                : found.cause == Cause::path_down ? name_path(scene, found)
                : found.cause == Cause::zone_down ? name_zone(scene.show, found)
                                                  : name_node(scene, found);
  alarm.cause = found.cause;
  alarm.links = found.links;
  if (found.node) alarm.nodes = {*found.node};

  Alarm failing;
  Alarm unseen;
  for (const Trace* trace : touched) {
    add_victim(alarm, *trace);
    // Mending this would not bring back the sound of a box that is lost for a reason of its own.
    if (trace->has_lost_end && !may_cost_an_end) continue;
    if (trace->has_gaps() || found.cause == Cause::node_lost)
      add_victim(trace->may_play_unseen() ? unseen : failing, *trace);
  }
  if (alarm.routes > 0) alarm.severity = failing.routes + unseen.routes > 0 ? Severity::failing : Severity::unprotected;
  const bool standby = found.node && scene.show.nodes[*found.node].role == show::Role::controller;
  alarm.effect = standby ? fmt::format("It cannot take over the patch from {}.", scene.show.nodes[scene.home].name)
                         : effect_of(scene, alarm, failing, unseen);
  return alarm;
}

}  // namespace

std::vector<Alarm> alarms_for(const Scene& scene, std::span<const Break> breaks) {
  std::vector<Alarm> alarms;
  const std::vector<bool> suspects = suspects_among(breaks);
  for (const Traces& touched : touched_by(scene, breaks, suspects))
    alarms.push_back(alarm_for(scene, breaks[alarms.size()], touched, suspects[alarms.size()]));
  return alarms;
}

}  // namespace corvane::alarms
