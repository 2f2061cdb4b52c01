#include "rig/plant_status.hpp"

#include <unistd.h>

#include <algorithm>

#include "assembly/status_json.hpp"
#include "recording/status_recorder.hpp"
#include "rig/process_plant.hpp"

namespace corvane::rig {
namespace {

using assembly::word;

Json last_gap_of(const Latest::Route& route) {
  if (!route.last_gap) return nullptr;
  return {{"at_s", seconds(route.last_gap_at - TrueTime{})},
          {"first_packet", route.last_gap->first},
          {"packets", route.last_gap->packets},
          {"cause", word(route.last_gap->cause)}};
}

/// Which stream plays is the device's word. Only what that stream is now called is a controller's.
Json route_of(const show::Show& show, const StreamNames& names, NodeId receiver, const Latest::Route& route) {
  const auto named = names.find(route.started.stream);
  Json json{{"receiver", show.nodes[receiver].name},
            {"output", route.started.output + 1},
            {"channels", route.started.channels},
            {"stream", named == names.end() ? show.name_of(route.started.stream) : named->second}};
  json.update(assembly::counters_json(route.stats));
  json["last_gap"] = last_gap_of(route);
  return json;
}

std::string_view power_of(NodeId node, const worlds::Conductor& conductor, pid_t process) {
  if (!conductor.has_power(node)) return "off";
  if (process == 0) return "crashed";
  return conductor.is_frozen(node) ? "frozen" : "on";
}

}  // namespace

Json controllers_json(const show::Show& show, const std::map<NodeId, ControllerPost>& controllers) {
  Json list = Json::array();
  for (const auto& [node, post] : controllers) {
    list.push_back({{"name", show.nodes[node].name}, {"api", post.api}, {"store", post.store}});
  }
  return list;
}

Json plant_status(const show::Show& show, const worlds::Conductor& conductor, const RunningPlant& plant,
                  const LatestStatus& board, const evidence::Measurements& so_far) {
  Json nodes = Json::array();
  Json routes = Json::array();
  const StreamNames names = board.stream_names();
  std::map<Duration, int> devices_by_latency{{show.latency, 0}};
  for (const NodeId node : plant.nodes()) {
    const RunningPlant::Process process = plant.process(node);
    const std::string_view power = power_of(node, conductor, process.id);
    const bool alive = power == "on" || power == "frozen";
    Latest latest = board.latest(node);
    // Until a new process has spoken, the board still holds the words of the last.
    if (power != "on" || latest.booted < process.powered_at) latest = {};
    const bool stalled = !plant.is_in_lockstep() && TrueTime{} + so_far.duration > process.ran + recording::kLockLapse;
    if (stalled && show.nodes[node].role == show::Role::device) latest.clock = recording::lapsed(latest.clock);
    nodes.push_back({{"name", show.nodes[node].name},
                     {"role", command_of(show.nodes[node].role)},
                     {"power", power},
                     {"clock", power == "on" ? assembly::clock_json(show, node, latest.clock) : Json()},
                     {"process", alive ? Json(process.id) : Json()},
                     {"real_time", alive && process.real_time},
                     {"udp_ports", process.udp_ports},
                     {"junk_datagrams", process.junk_datagrams}});
    if (show.nodes[node].role == show::Role::device && power == "on")
      nodes.back()["latency_ms"] = milliseconds(latest.latency.value_or(show.latency));
    if (!show.nodes[node].own_latency.value && (!latest.routes.empty() || latest.latency))
      ++devices_by_latency[latest.latency.value_or(show.latency)];
    for (const auto& [output, route] : latest.routes) routes.push_back(route_of(show, names, node, route));
  }
  const std::optional<NodeId> grandmaster = conductor.progress(TrueTime{} + so_far.duration).grandmaster;
  const Duration latency = std::ranges::max_element(devices_by_latency, {}, [](auto& it) { return it.second; })->first;
  return {{"show", show.name},
          {"plant", getpid()},
          {"lockstep", plant.is_in_lockstep()},
          {"running_s", seconds(so_far.duration)},
          {"latency_ms", milliseconds(latency)},
          {"grandmaster", grandmaster ? Json(show.nodes[*grandmaster].name) : Json()},
          {"host_stall_ms", milliseconds(so_far.host_stall.value_or(0ns))},
          {"failures", so_far.failures},
          {"warnings", so_far.warnings},
          {"controllers", controllers_json(show, plant.controllers())},
          {"nodes", std::move(nodes)},
          {"routes", std::move(routes)}};
}

}  // namespace corvane::rig
