#include "api/latency_view.hpp"

#include "show/latency.hpp"
#include "show/plan.hpp"

namespace corvane::api {

Json view_of_latencies(const show::Show& show, const StatusPoller& poller, std::optional<NodeId> only) {
  std::vector<show::Route> routes;
  for (const control::ListedDevice& device : poller.survey().devices) {
    const auto add = [&](const media::Stream& stream) {
      if (device.node < show.nodes.size() && stream.id < show.streams.size()) routes.push_back({device.node, {stream}});
    };
    for (const control::ListedRoute& each : device.routes) {
      add(each.route.stream);
      if (each.route.backup) add(each.route.backup->stream);
    }
  }
  const std::vector<show::Budget> budgets = show::latency_budgets(show, routes);
  std::map<NodeId, Duration> margins;
  for (const alarms::Trace& trace : poller.monitor().traces()) {
    if (!trace.margin || trace.unseen) continue;
    Duration& least = margins.try_emplace(trace.receiver, *trace.margin).first->second;
    least = std::min(least, *trace.margin);
  }
  Json receivers = Json::array();
  for (NodeId id = 0; id < show.nodes.size(); ++id) {
    const show::Node& node = show.nodes[id];
    if (node.removed || node.outputs == 0 || only.value_or(id) != id) continue;
    receivers.push_back({{"name", node.name},
                         {"latency_ms", milliseconds(show::latency_of(show, id))},
                         {"skew_window_ms", milliseconds(show::skew_window_of(show, id))},
                         {"budget_ms", budgets[id].route ? show::json_of(budgets[id]) : Json()},
                         {"margin_ms", margins.contains(id) ? Json(milliseconds(margins[id])) : Json()}});
  }
  return {{"receivers", std::move(receivers)}};
}

}  // namespace corvane::api
