#include "api/views.hpp"

#include "assembly/status_json.hpp"
#include "base/overloaded.hpp"
#include "show/latency.hpp"
#include "show/words.hpp"

namespace corvane::api {
namespace {

Json sample_of(std::optional<media::SampleTime> sample) { return sample ? Json(sample->n) : Json(); }

Json view_of(PerLeg<bool> legs) { return {{"red", legs.red}, {"blue", legs.blue}}; }

Json view_of(const control::Progress& progress) {
  Json outputs = Json::array();
  for (const control::Span span : progress.outputs)
    outputs.push_back({{"output", span.first + 1}, {"channels", span.count}});
  return {{"receiver", progress.receiver},
          {"outcome", name(progress.outcome)},
          {"reason", progress.reason},
          {"version", progress.version},
          {"from_sample", sample_of(progress.from)},
          {"late", progress.late},
          {"outputs", outputs}};
}

Json counters_of(const control::ListedDevice& device, const media::Route& route) {
  if (!device.health) return nullptr;
  for (const media::RouteStats& stats : device.health->routes) {
    if (stats.output == route.output && stats.stream == route.selected().id) return assembly::counters_json(stats);
  }
  return nullptr;
}

Json view_of(const show::Show& show, const media::Gap& gap) {
  return {{"kind", "gap"},
          {"output", gap.output + 1},
          {"stream",
           gap.stream < show.streams.size() || media::is_foreign(gap.stream) ? Json(show.name_of(gap.stream)) : Json()},
          {"first_packet", gap.first},
          {"packets", gap.packets},
          {"cause", assembly::word(gap.cause)}};
}

}  // namespace

Json view_of(const control::Reply& reply) {
  constexpr const char* kRefusals[] = {"",          "invalid",      "unknown-name", "overload",
                                       "id-reused", "would-remove", "changed",      "locked"};
  Json view{{"id", reply.id},
            {"outcome", name(reply.outcome)},
            {"reason", reply.reason},
            {"order", reply.order},
            {"at", reply.at ? json_of(media::time_of(*reply.at)) : Json()},
            {"at_sample", sample_of(reply.at)},
            {"receivers", Json::array()}};
  for (const control::Progress& progress : reply.receivers) {
    Json& part = view["receivers"].emplace_back(view_of(progress));
    // A box does not say whether a version of the show reached it in time.
    if (reply.receivers.front().receiver == control::Progress::kTheShow && !progress.late) part.erase("late");
  }
  if (reply.ticket != 0) view["ticket"] = std::to_string(reply.ticket);
  if (reply.outcome == control::Outcome::refused) view["refusal"] = kRefusals[static_cast<int>(reply.refusal)];
  if (!reply.losses.empty()) view["removals"] = view_of(reply.losses);
  return view;
}

Json view_of(const std::vector<control::Loss>& losses) {
  Json views = Json::array();
  for (const control::Loss& loss : losses) {
    views.push_back({{"receiver", loss.receiver},
                     {"output", loss.output + 1},
                     {"channels", loss.channels},
                     {"stream", loss.stream},
                     {"scene", loss.scene.empty() ? Json() : Json(loss.scene)},
                     {"armed", loss.armed},
                     {"why", loss.why}});
  }
  return views;
}

Json view_of(const std::vector<show::Difference>& differences) {
  Json views = Json::array();
  for (const auto& [change, kind, its_name, detail] : differences)
    views.push_back({{"change", name(change)}, {"kind", kind}, {"name", its_name}, {"detail", detail}});
  return views;
}

Json view_of(const control::LogEntry& entry) {
  return {{"order", entry.order}, {"time", json_of(entry.time)},    {"id", entry.id},        {"who", entry.who},
          {"what", entry.what},   {"outcome", name(entry.outcome)}, {"reason", entry.reason}};
}

Json view_of(const control::ArmedChange& change) {
  return {{"id", change.id},
          {"who", change.who},
          {"what", change.what},
          {"at", json_of(media::time_of(change.at))},
          {"armed", change.armed},
          {"unconfirmed", change.unconfirmed},
          {"withdrawing", change.withdrawing},
          {"obstacles", change.obstacles}};
}

Json view_of(const control::ListedScene& scene) {
  Json routes = Json::array();
  for (const control::Edit& route : scene.routes) {
    if (route.verb == control::Verb::backup) {
      routes.back().update({{"backup", route.stream}, {"backup_first_channel", route.first_channel + 1}});
      continue;
    }
    routes.push_back({{"receiver", route.receiver},
                      {"output", route.output + 1},
                      {"channels", route.channels.value_or(1)},
                      {"stream", route.stream},
                      {"first_channel", route.first_channel + 1},
                      {"delay_samples", route.delay_samples.value_or(0)}});
  }
  return {{"name", scene.name}, {"receivers", scene.receivers}, {"routes", std::move(routes)}};
}

Json view_of(const control::ListedDevice& device, const control::ListedRoute& route) {
  Json view{{"receiver", device.name},
            {"output", route.route.output + 1},
            {"channels", route.route.channels},
            {"stream", route.stream},
            {"first_channel", route.route.first_channel + 1},
            {"delay_samples", route.route.delay_samples},
            {"standing", name(route.standing)},
            {"reason", route.reason}};
  if (route.is_untaken) view["untaken"] = true;
  if (const std::optional<media::Backup>& backup = route.route.backup) {
    view.update({{"backup", route.backup},
                 {"backup_first_channel", backup->first_channel + 1},
                 {"on_backup", backup->is_selected},
                 {"unselected_arriving", route.unselected_arriving ? view_of(*route.unselected_arriving) : Json()}});
  }
  return view;
}

Json view_of(const show::Show& show, const control::DeviceIncident& incident) {
  const auto detail =
      Overloaded{[](control::PoweredUp) {
                   return Json{{"kind", "powered-up"}};
                 },
                 [&](const timing::ClockStatus& clock) {
                   return Json{{"kind", "clock"}, {"clock", assembly::clock_json(show, incident.node, clock)}};
                 },
                 [](control::CarrierChanged link) {
                   return Json{{"kind", "carrier"}, {"network", name(link.leg)}, {"up", link.up}};
                 },
                 [&](const media::Gap& gap) { return view_of(show, gap); },
                 [](control::IncidentsLost lost) {
                   return Json{{"kind", "incidents-lost"}, {"count", lost.count}};
                 }};
  Json view{{"device", show.nodes[incident.node].name}, {"time", json_of(incident.incident.at)}};
  view.update(std::visit(detail, incident.incident.what));
  if (const auto& last = incident.incident.last_of_several) view["last_packet"] = *last;
  return view;
}

Json view_of(const show::Show& show, const control::ListedDevice& device) {
  Json routes = Json::array();
  for (const control::ListedRoute& route : device.routes) {
    routes.emplace_back(view_of(device, route))["counters"] = counters_of(device, route.route);
  }
  const std::optional<control::Health>& health = device.health;
  return {{"name", device.name},
          {"reconciled", device.reconciled},
          {"version", device.version},
          {"reachable", view_of(device.reachable)},
          {"heard_ms_ago", health ? Json(device.health_age / 1ms) : Json()},
          {"carrier", health ? view_of(health->carrier) : Json()},
          {"lane_takeovers", health ? Json(health->lane_takeovers) : Json()},
          {"clock", health ? assembly::clock_json(show, device.node, health->clock) : Json()},
          {"routes", std::move(routes)}};
}

Json view_of(const show::Show& show) {
  Json devices = Json::array();
  for (const show::Node& node : show.nodes) {
    if (node.role != show::Role::device) continue;
    devices.push_back({{"name", node.name},
                       {"kind", show::word_for(node.kind, show::kKindWords)},
                       {"zone", node.zone},
                       {"labels", node.labels.texts},
                       {"outputs", node.outputs},
                       {"displays", std::clamp<int>(node.outputs - node.first_display, 0, node.displays)},
                       {"first_display", node.first_display + 1},
                       {"latency_ms", milliseconds(show::latency_of(show, node))},
                       {"skew_window_ms", milliseconds(node.skew_window.value_or(show.skew_window))},
                       {"delay_samples", node.delay_samples}});
  }
  Json streams = Json::array();
  for (const show::Stream& stream : show.streams) {
    const auto* audio = std::get_if<media::AudioFormat>(&stream.media.format);
    streams.push_back({{"name", stream.name},
                       {"sender", show.nodes[stream.sender].name},
                       {"labels", stream.labels.texts},
                       {"kind", audio ? "audio" : "video"},
                       {"channels", audio ? audio->channels : 1}});
    if (stream.feed) streams.back()["is_feed"] = true;
  }
  return {{"name", show.name},
          {"latency_ms", milliseconds(show.latency)},
          {"time_zone_minutes", show.timing.time_zone_minutes},
          {"devices", std::move(devices)},
          {"streams", std::move(streams)}};
}

}  // namespace corvane::api
