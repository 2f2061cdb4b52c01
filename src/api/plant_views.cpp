#include "api/plant_views.hpp"

#include "http/base64.hpp"

#include "assembly/status_json.hpp"
#include "show/words.hpp"

namespace corvane::api {
namespace {

template <class Named, class Id>
Json names_of(const std::vector<Named>& all, const std::vector<Id>& chosen) {
  Json names = Json::array();
  for (const Id id : chosen) names.push_back(all[id].name);
  return names;
}

Json name_of(const show::Show& show, std::optional<NodeId> node) {
  return node ? Json(show.nodes[*node].name) : Json();
}

Json grandmaster_of(const show::Show& show, const alarms::Assessment& now) {
  return now.foreign_grandmaster ? Json(fmt::format("{:016x}", *now.foreign_grandmaster))
                                 : name_of(show, now.grandmaster);
}

Json rounded(double value, double steps) {
  return std::isnan(value) ? Json() : Json(std::round(value * steps) / steps);
}

/// In bits a second, by whichever switch is heard: the one that sends, or the one that receives.
Json load_on(const alarms::Hearsay& hearsay, const show::Show& show, const show::Link& link,
             show::Direction direction) {
  const auto report = [&](const show::LinkEnd& end) {
    return show.nodes[end.node].role == show::Role::network_switch ? hearsay.on(end.node, end.port) : nullptr;
  };
  if (const control::PortReport* port = report(link.to(direction))) return port->bits_in;
  const control::PortReport* port = report(link.from(direction));
  return port ? Json(port->bits_out) : Json();
}

Json network_at_fault(const alarms::Trace& trace) {
  if (trace.is_failing()) return nullptr;
  if (trace.blocked.red || trace.blocked.blue) return name(trace.blocked.red ? Leg::red : Leg::blue);
  return trace.loss.red == trace.loss.blue ? Json()
                                           : Json(name(trace.loss.red > trace.loss.blue ? Leg::red : Leg::blue));
}

/// A route can be acknowledged, and arriving on both networks, and still lose packets.
Json ailing_routes(const show::Show& show, const alarms::Monitor& monitor) {
  Json routes = Json::array();
  for (const alarms::Trace& trace : monitor.traces()) {
    if (!trace.is_failing() && !trace.is_unprotected()) continue;
    const alarms::Severity severity = trace.is_failing() ? alarms::Severity::failing : alarms::Severity::unprotected;
    routes.push_back({{"receiver", show.nodes[trace.receiver].name},
                      {"output", trace.output + 1},
                      {"severity", name(severity)},
                      {"network", network_at_fault(trace)}});
  }
  return routes;
}

/// By receiver, each run of muted outputs as its first and its length.
Json muted_outputs(const alarms::Survey& survey, bool only_pending) {
  Json muted = Json::object();
  for (const control::ListedDevice& device : survey.devices) {
    Json runs = Json::array();
    const auto is_muted = [&](const control::ListedOutput& it) {
      return only_pending ? it.is_mute_pending : it.settings[control::Setting::mute] != 0;
    };
    const auto end = device.outputs.end();
    for (auto each = device.outputs.begin(); (each = std::find_if(each, end, is_muted)) != end;) {
      const auto first = std::exchange(each, std::find_if_not(each, end, is_muted));
      runs.push_back(Json::array({first - device.outputs.begin() + 1, each - first}));
    }
    if (!runs.empty()) muted[device.name] = std::move(runs);
  }
  return muted;
}

}  // namespace

Json view_of_topology(const show::Show& show) {
  constexpr const char* kRoles[] = {"device", "switch", "grandmaster", "controller", "wall-socket"};
  Json nodes = Json::array();
  for (NodeId id = 0; id < show.nodes.size(); ++id) {
    const show::Node& node = show.nodes[id];
    nodes.push_back({{"name", node.name}, {"role", kRoles[static_cast<int>(node.role)]}, {"zone", node.zone}});
    if (show.is_foreign_switch(id)) nodes.back()["foreign"] = true;
    if (node.undescribed) nodes.back()["undescribed"] = true;
  }
  Json links = Json::array();
  for (const show::Link& link : show.links) {
    links.push_back({{"name", link.name},
                     {"network", name(link.network)},
                     {"upper", show.nodes[link.upper.node].name},
                     {"lower", show.nodes[link.lower.node].name},
                     {"length_m", link.length_m},
                     {"bits_per_second", link.bits_per_second}});
  }
  return {{"skew_window_ms", milliseconds(show.skew_window)}, {"nodes", std::move(nodes)}, {"links", std::move(links)}};
}

Json view_of(const show::Show& show, const StatusPoller& poller, const alarms::Alarm& alarm) {
  return {{"key", alarm.key},
          {"cause", name(alarm.cause)},
          {"severity", name(alarm.severity)},
          {"title", alarm.title},
          {"effect", alarm.effect},
          {"advice", alarm.advice},
          {"network", alarm.network ? Json(name(*alarm.network)) : Json()},
          {"links", names_of(show.links, alarm.links)},
          {"nodes", names_of(show.nodes, alarm.nodes)},
          {"receivers", names_of(show.nodes, alarm.receivers)},
          {"routes", alarm.routes},
          {"raised", json_of(poller.show_time_at(alarm.raised))},
          {"lasted_s", (alarm.gone.value_or(poller.monitor().assessment().at) - alarm.raised) / 1s},
          {"clearing", alarm.gone.has_value()}};
}

Json view_of_health(const show::Show& show, const StatusPoller& poller) {
  const alarms::Assessment& now = poller.monitor().assessment();
  Json standing = Json::array();
  for (const alarms::Alarm& alarm : now.alarms) standing.push_back(view_of(show, poller, alarm));
  return {{"time", json_of(poller.survey().time)},
          {"age_ms", (StatusPoller::now() - now.at) / 1ms},
          {"verdict", name(now.verdict)},
          {"unheard", now.unheard},
          {"routes",
           {{"protected", now.routes.protected_},
            {"unprotected", now.routes.unprotected},
            {"failing", now.routes.failing},
            {"pending", now.routes.pending}}},
          {"unseen_routes", now.routes.unseen},
          {"grandmaster", grandmaster_of(show, now)},
          {"notes", now.notes},
          {"alarms", std::move(standing)},
          {"patch_digest", fmt::format("{:016x}", poller.patch_digest())}};
}

Json view_of_telemetry(const show::Show& show, const StatusPoller& poller) {
  const alarms::Hearsay hearsay(poller.survey(), show.nodes.size());
  Json clocks = Json::object();
  for (NodeId node = 0; node < show.nodes.size(); ++node) {
    if (const auto* said = hearsay.from(node);
        said && !show.nodes[node].removed && node != poller.vanished_grandmaster())
      clocks[show.nodes[node].name] = assembly::clock_json(show, node, said->clock);
  }
  for (const NodeId node : poller.monitor().assessment().cannot_lock) {
    if (node < show.nodes.size() && clocks.contains(show.nodes[node].name))
      clocks[show.nodes[node].name]["cannot_lock"] = true;
  }
  Json loads = Json::array();
  for (const show::Link& link : show.links) {
    if (link.removed) continue;
    loads.push_back(Json::array(
        {load_on(hearsay, show, link, show::Direction::down), load_on(hearsay, show, link, show::Direction::up)}));
  }
  Json cleared = Json::array();
  for (const auto& [alarm, earlier_titles] : poller.cleared()) {
    cleared.push_back(view_of(show, poller, alarm));
    if (!earlier_titles.empty()) cleared.back()["earlier_titles"] = earlier_titles;
  }
  Json elections = Json::array();
  for (const auto& [when, succession] : poller.successions()) {
    elections.push_back({{"time", json_of(poller.show_time_at(when))},
                         {"from", name_of(show, succession.from)},
                         {"to", name_of(show, succession.to)}});
  }
  return {{"grandmaster", grandmaster_of(show, poller.monitor().assessment())},
          {"clocks", std::move(clocks)},
          {"loads", std::move(loads)},
          {"ailing", ailing_routes(show, poller.monitor())},
          {"muted", muted_outputs(poller.survey(), false)},
          {"pending_mutes", muted_outputs(poller.survey(), true)},
          {"cleared", std::move(cleared)},
          {"elections", std::move(elections)}};
}

Json view_of_history(const StatusPoller& poller, std::optional<NodeId> node) {
  const Duration now = StatusPoller::now();
  Json points = Json::array();
  for (const auto& [when, point] : poller.history().of(node)) {
    points.push_back(Json::array({rounded(seconds(when - now), 10), rounded(point.bound_ns, 1),
                                  rounded(point.skew_ms, 1000), rounded(point.margin_ms, 1000),
                                  rounded(point.loss_percent.red, 100), rounded(point.loss_percent.blue, 100)}));
  }
  return {{"columns", {"seconds", "bound_ns", "skew_ms", "margin_ms", "red_loss_percent", "blue_loss_percent"}},
          {"points", std::move(points)}};
}

Json view_of(const media::Reading& reading) {
  Json peaks = Json::array();
  for (const std::uint16_t peak : reading.peaks)
    peaks.push_back(peak == 0 ? Json() : rounded(20 * std::log10(peak / 32768.0), 10));
  const media::Thumbnail& picture = reading.picture;
  return {{"output", reading.output + 1},
          {"peaks_dbfs", std::move(peaks)},
          {"picture", picture.pixels.empty()
                          ? Json()
                          : Json{{"width", picture.width},
                                 {"height", picture.height},
                                 {"ycbcr", http::base64(std::string(picture.pixels.begin(), picture.pixels.end()))}}}};
}

}  // namespace corvane::api
