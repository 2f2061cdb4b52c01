// Puts a break into words, with the routes that it touches.
#include <fmt/core.h>

#include <algorithm>

#include "alarms/findings.hpp"

namespace corvane::alarms {
namespace {

bool crosses(std::span<const show::Hop> path, const Break& found) {
  return std::ranges::any_of(path, [&](const show::Hop& hop) { return std::ranges::count(found.links, hop.link) > 0; });
}

bool touches(const Scene& scene, const Break& found, const Trace& trace) {
  return std::ranges::any_of(kLegs, [&](Leg leg) {
    if (found.cause == Cause::path_down && !trace.blocked[leg]) return false;
    return crosses(trace.path[leg], found) ||
           (trace.unseen && crosses(show::path_between(scene.show, scene.home, trace.receiver, leg), found));
  });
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
  alarm.advice =
      fmt::format("{}. It runs {:.0f} m from {} port {} to {}.", state_of_carrier(scene, link), link.length_m,
                  scene.show.nodes[link.upper.node].name, link.upper.port + 1, scene.show.nodes[link.lower.node].name);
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
  return {.key = node.name,
          .title = fmt::format("{}{} is lost", node.role == show::Role::grandmaster ? "Grandmaster " : "", node.name),
          .advice =
              fmt::format("It is heard on neither network. Check its power, then both cables{}.{}",
                          scene.show.is_undescribed(node.ports.front()) ? " and the switches on the way" : "", where)};
}

std::string effect_of(const Scene& scene, const Alarm& alarm, const Alarm& failing) {
  if (alarm.routes == 0) return "No route depends on it.";
  if (failing.routes == 0) {
    return fmt::format("Only {} now carries {}.", alarm.network ? name(other(*alarm.network)) : "one network",
                       victims_in_words(scene.show, alarm));
  }
  const std::uint32_t rest = alarm.routes - failing.routes;
  const std::string why = alarm.network ? fmt::format("With {} at fault too, ", name(other(*alarm.network))) : "";
  return fmt::format("{}{} {} failing.{}", why, victims_in_words(scene.show, failing),
                     failing.routes == 1 ? "is" : "are",
                     rest == 0 ? "" : fmt::format(" Another {} unprotected.", rest));
}

}  // namespace

Alarm alarm_for(const Scene& scene, const Break& found) {
  Alarm alarm = found.cause == Cause::cable_cut   ? name_cable(scene, found)
                : found.cause == Cause::path_down ? name_path(scene, found)
                                                  : name_node(scene, found);
  alarm.cause = found.cause;
  alarm.links = found.links;
  if (found.node) alarm.nodes = {*found.node};

  Alarm failing;
  for (const Trace& trace : scene.traces) {
    if (!touches(scene, found, trace)) continue;
    add_victim(alarm, trace);
    if (trace.is_failing() || found.cause == Cause::node_lost) add_victim(failing, trace);
  }
  if (alarm.routes > 0) alarm.severity = failing.routes > 0 ? Severity::failing : Severity::unprotected;
  const bool standby = found.node && scene.show.nodes[*found.node].role == show::Role::controller;
  alarm.effect = standby ? fmt::format("It cannot take over the patch from {}.", scene.show.nodes[scene.home].name)
                         : effect_of(scene, alarm, failing);
  return alarm;
}

}  // namespace corvane::alarms
