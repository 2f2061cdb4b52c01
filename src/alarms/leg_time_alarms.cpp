// Alarms about a host's leg that has its carrier: it gives no time, or its card's stamps have failed.
#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "alarms/board.hpp"
#include "alarms/findings.hpp"

namespace corvane::alarms {
namespace {

using timing::PortFaultKind;

/// The hosts that report one thing, and on which legs.
struct Reports {
  std::vector<NodeId> nodes;
  PerLeg<bool> legs{};

  void add(NodeId node, Leg leg) {
    if (nodes.empty() || nodes.back() != node) nodes.push_back(node);
    legs[leg] = true;
  }
  std::optional<Leg> only_leg() const {
    return legs.red == legs.blue ? std::nullopt : std::optional(legs.red ? Leg::red : Leg::blue);
  }
  std::string_view legs_in_words() const { return only_leg() ? name(*only_leg()) : "red and blue"; }
};

/// Silence on a leg is no news if a break on that network explains it, or if the host hears no clock on either.
bool is_told_otherwise(const Scene& scene, NodeId node, Leg leg, std::span<const Alarm> alarms) {
  const control::PortReport* rest = scene.hearsay.on(node, port_of(other(leg)));
  if (!rest || !rest->answered) return true;
  return std::ranges::any_of(alarms, [&](const Alarm& alarm) { return is_break(alarm) && alarm.network == leg; });
}

Alarm alarm_for(const Scene& scene, const timing::PortFault& fault, const Reports& reports) {
  return {.key = fmt::format("{} {}", static_cast<int>(fault.kind), fault.domain),
          .cause = Cause::no_time,
          .severity = Severity::unprotected,
          .title = fmt::format("No time on {} at {}: {}", reports.legs_in_words(),
                               some_names(scene.show, reports.nodes), cause_of(fault, scene.show.timing.domain)),
          .effect = reports.only_leg() ? fmt::format("Only {} can carry time there.", name(other(*reports.only_leg())))
                                       : "A clock with no time on either network drifts, or does not begin to play.",
          .advice = advice_on(fault),
          .network = reports.only_leg(),
          .nodes = reports.nodes};
}

Alarm alarm_for_cards(const Scene& scene, const Reports& reports) {
  return {.cause = Cause::stamps,
          .title = fmt::format("No stamps from the network card on {} at {}", reports.legs_in_words(),
                               some_names(scene.show, reports.nodes)),
          .effect = "The kernel's stamps stand in. They give time, but no lock.",
          .advice = "The node's log says why. It uses the card again as soon as that works.",
          .network = reports.only_leg(),
          .nodes = reports.nodes};
}

}  // namespace

void find_leg_time_trouble(const Scene& scene, std::vector<Alarm>& alarms) {
  std::map<timing::PortFault, Reports> faults;
  Reports cards;
  for (NodeId node = 0; node < scene.show.nodes.size(); ++node) {
    if (scene.show.nodes[node].role == show::Role::network_switch || scene.show.nodes[node].removed) continue;
    for (const Leg leg : kLegs) {
      const control::PortReport* port = scene.hearsay.on(node, port_of(leg));
      if (!port || !port->carrier) continue;
      if (port->card_has_failed) cards.add(node, leg);
      const PortFaultKind kind = port->fault.kind;
      if (kind == PortFaultKind::none) continue;
      if (kind != PortFaultKind::no_answer || !is_told_otherwise(scene, node, leg, alarms))
        faults[port->fault].add(node, leg);
    }
  }
  for (const auto& [fault, reports] : faults) alarms.push_back(alarm_for(scene, fault, reports));
  if (!cards.nodes.empty()) alarms.push_back(alarm_for_cards(scene, cards));
}

}  // namespace corvane::alarms
