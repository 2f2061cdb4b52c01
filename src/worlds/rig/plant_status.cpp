#include "worlds/rig/plant_status.hpp"

#include "evidence/forms.hpp"
#include "show/addresses.hpp"

namespace corvane::rig {
namespace {

double milliseconds(Duration span) { return static_cast<double>(span.count()) / 1e6; }

template <class Enum>
const char* word(Enum value) {
  return evidence::words(value).at(static_cast<std::size_t>(value));
}

Json grandmaster_named(const show::Show& show, timing::ClockIdentity identity) {
  if (identity == 0) return nullptr;
  const timing::ClockIdentity node = identity - show::identity_of(0);
  return node < show.nodes.size() ? show.nodes[node].name : fmt::format("{:016x}", identity);
}

Json neighbour_on(const show::Show& show, NodeId node, std::optional<PortId> port) {
  if (!port) return nullptr;
  const show::Link& link = show.links[show.nodes[node].ports.at(*port)];
  return show.nodes[link.upper.node == node ? link.lower.node : link.upper.node].name;
}

Json clock_of(const show::Show& show, NodeId node, const timing::ClockStatus& clock) {
  return {{"state", word(clock.state)},
          {"reason", word(clock.reason)},
          {"bound_ns", clock.bound == Duration::max() ? Json() : Json(clock.bound.count())},
          {"grandmaster", grandmaster_named(show, clock.grandmaster)},
          {"source", neighbour_on(show, node, clock.source)},
          {"steps_removed", clock.steps_removed}};
}

Json leg_of(const media::LegStats& leg) {
  return {{"received", leg.received},
          {"lost", leg.lost},
          {"late", leg.late},
          {"duplicates", leg.duplicates},
          {"strays", leg.strays}};
}

Json last_gap_of(const Latest::Route& route) {
  if (!route.last_gap) return nullptr;
  return {{"at_s", seconds(route.last_gap_at - TrueTime{})},
          {"first_packet", route.last_gap->first},
          {"packets", route.last_gap->packets},
          {"cause", word(route.last_gap->cause)}};
}

Json route_of(const show::Show& show, NodeId receiver, const Latest::Route& route) {
  const media::RouteStats& stats = route.stats;
  return {{"receiver", show.nodes[receiver].name},
          {"output", route.started.output + 1},
          {"channels", route.started.channels},
          {"stream", show.streams.at(route.started.stream).name},
          {"red", leg_of(stats.legs.red)},
          {"blue", leg_of(stats.legs.blue)},
          {"skew_ms", milliseconds(stats.skew)},
          {"margin_ms", milliseconds(stats.margin)},
          {"played", stats.played},
          {"gaps", stats.gaps},
          {"damaged_frames", stats.damaged_frames},
          {"last_gap", last_gap_of(route)}};
}

std::string_view power_of(NodeId node, const worlds::Conductor& conductor, const ProcessPlant& plant) {
  if (!conductor.has_power(node)) return "off";
  if (plant.process_of(node) == 0) return "crashed";
  return conductor.is_frozen(node) ? "frozen" : "on";
}

}  // namespace

Json plant_status(const show::Show& show, const worlds::Conductor& conductor, const ProcessPlant& plant,
                  const Board& board, const evidence::Measurements& so_far) {
  Json nodes = Json::array();
  Json routes = Json::array();
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    const std::string_view power = power_of(node, conductor, plant);
    const bool alive = power == "on" || power == "frozen";
    const Latest latest = power == "on" ? board.latest(node) : Latest{};
    const Vitals& vitals = plant.umbilical(node).vitals();
    nodes.push_back({{"name", show.nodes[node].name},
                     {"role", command_of(show.nodes[node].role)},
                     {"power", power},
                     {"clock", power == "on" ? clock_of(show, node, latest.clock) : Json()},
                     {"process", alive ? Json(plant.process_of(node)) : Json()},
                     {"real_time", alive && vitals.real_time},
                     {"udp_ports", plant.udp_ports_of(node)},
                     {"junk_datagrams", vitals.junk.load()}});
    for (const auto& [output, route] : latest.routes) routes.push_back(route_of(show, node, route));
  }
  const std::optional<NodeId> grandmaster = conductor.progress(TrueTime{} + so_far.duration).grandmaster;
  return {{"show", show.name},
          {"plant", getpid()},
          {"running_s", seconds(so_far.duration)},
          {"latency_ms", milliseconds(show.latency)},
          {"grandmaster", grandmaster ? Json(show.nodes[*grandmaster].name) : Json()},
          {"host_stall_ms", milliseconds(so_far.host_stall.value_or(0ns))},
          {"failures", so_far.failures},
          {"warnings", so_far.warnings},
          {"nodes", std::move(nodes)},
          {"routes", std::move(routes)}};
}

}  // namespace corvane::rig
