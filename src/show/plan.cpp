#include "show/plan.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "show/backups.hpp"
#include "show/latency.hpp"
#include "show/units.hpp"
#include "show/voters.hpp"

namespace corvane::show {
namespace {

using Json = nlohmann::ordered_json;

std::vector<std::string> warnings_of(const Plan& plan) {
  const Show& show = plan.show;
  std::vector<std::string> warnings;
  for (const auto& [latency, budget, receivers] : plan.groups) {
    if (budget.needed() <= latency) continue;
    const std::string needed = format_duration(std::chrono::ceil<std::chrono::microseconds>(budget.needed()));
    const bool is_the_shows = &budget == &plan.groups.front().budget || !budget.route;
    const std::string to =
        is_the_shows ? "" : " to " + show.nodes[routes_and_backups(show)[*budget.route].receiver].name;
    warnings.push_back(fmt::format("the slowest route{} may miss its deadline on a late leg; raise {}`latency` to {}",
                                   to, is_the_shows ? "" : "that device's ", needed));
  }
  for (LinkId id = 0; id < show.links.size(); ++id) {
    const auto burst = [](const Load& load) { return load.audio_bytes + load.video_bytes; };
    const std::uint64_t largest = std::max(burst(plan.loads[id].down), burst(plan.loads[id].up));
    if (largest <= show.links[id].buffer_bytes) continue;
    warnings.push_back(
        fmt::format("link \"{}\" may overflow when its streams send at once; raise its `buffer` to {}KiB",
                    show.links[id].name, largest / 1024 + 1));
  }
  if (std::ranges::count(show.nodes, Role::wall_socket, &Node::role) > 0) {
    warnings.emplace_back("a guest at a wall socket can patch a plant that has no keys; run it with --key");
  }
  if (show.timing.servo == timing::ServoKind::pi) warnings.emplace_back(timing::kNoPiServo);
  if (plan.census.grandmasters < 2) warnings.emplace_back("there is no backup clock; add a second [[grandmaster]]");
  if (const auto network = std::ranges::find(show.nodes, true, &Node::undescribed); network != show.nodes.end()) {
    warnings.emplace_back("no switch is described, so trunks are left out of the loads and the latency budget");
    if (network->ptp == timing::SwitchKind::unaware) {
      warnings.emplace_back(
          "clocks will not lock through switches that ignore PTP; if `corvane network-test` finds transparent clocks, "
          "set defaults.switch.ptp = \"transparent\"");
    }
  }
  const auto votes = [](const Node& node) { return node.role == Role::network_switch && node.votes(); };
  if (std::ranges::any_of(show.nodes, votes))
    warnings.emplace_back("a switch is a voter, and on real gear it will never vote; take away its `voter = true`");
  if (const Result<> few = check_voters_of_real_show(show); !few)
    warnings.push_back("only a rehearsal can begin from this file: " + few.error().message);
  return warnings;
}

Json json_of(const Load& load) {
  return {{"streams", load.streams},
          {"packets_per_s", load.packets_per_second},
          {"bits_per_s", load.bits_per_second},
          {"burst_bytes", load.audio_bytes + load.video_bytes}};
}

Json json_of_links(const Plan& plan) {
  Json links = Json::array();
  for (LinkId id = 0; id < plan.loads.size(); ++id) {
    const Link& link = plan.show.links[id];
    links.push_back({{"name", link.name},
                     {"network", name(link.network)},
                     {"upper", plan.show.nodes[link.upper.node].name},
                     {"lower", plan.show.nodes[link.lower.node].name},
                     {"rate_bits_per_s", link.bits_per_second},
                     {"share", plan.share_of(id)},
                     {"down", json_of(plan.loads[id].down)},
                     {"up", json_of(plan.loads[id].up)}});
  }
  return links;
}

Json json_of_receivers(const Plan& plan) {
  Json receivers = Json::array();
  for (const LatencyGroup& group : plan.groups) {
    for (const NodeId node : group.receivers) {
      receivers.push_back({{"name", plan.show.nodes[node].name},
                           {"latency_ms", milliseconds(group.latency)},
                           {"skew_window_ms", milliseconds(skew_window_of(plan.show, node))},
                           {"budget_ms", plan.budgets[node].route ? json_of(plan.budgets[node]) : Json()}});
    }
  }
  return receivers;
}

Json json_of_lock_losses(const Plan& plan) {
  Json losses = Json::array();
  for (const auto& [failure, loss] : plan.lock_losses)
    losses.push_back({{"failure", failure}, {"devices_unlocked", loss.unlocked}, {"devices_connected", loss.powered}});
  return losses;
}

}  // namespace

Plan::Plan(const Show& planned)
    : show(planned),
      census(census_of(show)),
      budgets(latency_budgets(show, routes_and_backups(show))),
      groups(latency_groups(show, budgets)),
      loads(link_loads(show, show.routes)) {
  for (const Node& node : show.nodes) {
    if (node.votes()) voters.push_back(node.name);
    if (node.keeper) keepers.push_back(node.name);
  }
  lock_losses = failures_that_cost_the_lock(show);
  warnings = warnings_of(*this);
}

double Plan::share_of(LinkId link) const {
  return std::max(loads[link].down.bits_per_second, loads[link].up.bits_per_second) /
         static_cast<double>(show.links[link].bits_per_second);
}

Json json_of(const Budget& budget) {
  return {{"packet", milliseconds(budget.packet)},
          {"skew", milliseconds(budget.skew)},
          {"cable", milliseconds(budget.cable)},
          {"queueing", milliseconds(budget.queueing)},
          {"needed", milliseconds(budget.needed())}};
}

std::string to_json(const Plan& plan) {
  const Census& census = plan.census;
  const Json json = {{"show", plan.show.name},
                     {"processes", census.processes()},
                     {"devices", census.devices},
                     {"switches", census.switches},
                     {"tiers", census.tiers},
                     {"audio_streams", census.audio_streams},
                     {"video_streams", census.video_streams},
                     {"routes", census.routes},
                     {"audio_packets_per_s", census.audio_packets_per_second},
                     {"video_packets_per_s", census.video_packets_per_second},
                     {"deliveries_per_s", census.deliveries_per_second},
                     {"latency_ms", milliseconds(plan.show.latency)},
                     {"budget_ms", json_of(plan.groups.front().budget)},
                     {"receivers", json_of_receivers(plan)},
                     {"cores_busy", census.busy_cores()},
                     {"cores_needed", census.cores_needed()},
                     {"voters", plan.voters},
                     {"keepers", plan.keepers},
                     {"lock_losses", json_of_lock_losses(plan)},
                     {"warnings", plan.warnings},
                     {"links", json_of_links(plan)}};
  return json.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

}  // namespace corvane::show
