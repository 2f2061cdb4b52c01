// The endpoints that say how the plant is faring: verdict, alarms, clocks, loads, history and meters.
#include "api/latency_view.hpp"
#include "api/plant_views.hpp"
#include "api/service.hpp"
#include "api/views.hpp"
#include "media/cadence.hpp"
#include "show/names.hpp"

namespace corvane::api {
namespace {

/// Refuses the call if the show has no such node.
std::optional<NodeId> node_named(const Service& service, const Call& call, const std::string& name) {
  const std::optional<NodeId> node = show::find_node(service.show, name);
  if (node) return node;
  if (const control::Leadership now = service.leadership(); !now.leading) {
    service.send_to_leader(call, now);  // a standby has only its file's show
    return std::nullopt;
  }
  const std::string shortened = name.substr(0, control::kLongestName);
  call.refuse(404, fmt::format("the show has no node named \"{}\"; {}", shortened,
                               show::suggestion(shortened, show::names_of(service.listed.nodes))));
  return std::nullopt;
}

Json health_of(Service& service) {
  Json view = view_of_health(service.show, service.poller);
  view["controller"] = service.describe(service.leadership());
  for (const auto& [address, answers] : service.etcd_members()) {
    if (!answers)
      view["notes"].push_back(
          fmt::format("The member of etcd at {} is away. A controller leads only while most of them answer.", address));
  }
  view["peers"] = Json::array();
  for (const http::Address& peer : service.router.access().peers()) view["peers"].push_back(peer.url());
  view["show_version"] = service.version;
  view["time_of_day_offset_s"] = service.poller.time_zone().offset() / 1s;
  view["rehearsal"] = service.launcher.has_value();
  for (const auto& add_to : service.health_additions) add_to(view);
  return view;
}

/// A standby answers too, so that a console which is pointed at one can say where the leader is.
void get_health(Service& service, const Call& call) { call.answer(health_of(service)); }

/// It is an error all the same, so that the client goes on looking for a leader.
void answer_without_leader(const Call& call, const control::Leadership& now) {
  const bool waits = now.standby == control::Leadership::Standby::awaits_command;
  const Json alarm{
      {"key", "store"},
      {"cause", "store"},
      {"severity", "warning"},
      {"title", waits ? "This controller waits for the command to lead" : "No controller is known to lead"},
      {"effect", "The show plays on, but only mutes act, and no other alarm can be seen."},
      {"advice", waits ? "Bring the last leader back. Or make sure that it is off, and run `corvane lead`."
                       : now.trouble + ". Mend the store, or bring most members of etcd back."},
      {"clearing", false},
      {"shelved", nullptr}};
  const std::string error = waits ? now.trouble : "this controller cannot use its store: " + now.trouble;
  call.answer({{"error", error}, {"alarms", Json::array({alarm})}}, 503);
}

void get_alarms(Service& service, const Call& call) {
  if (const control::Leadership now = service.leadership(); !now.leading) {
    if (now.trouble.empty() || now.standby == control::Leadership::Standby::another_store_leads ||
        service.knows_a_leader())
      return service.send_to_leader(call, now);
    return answer_without_leader(call, now);
  }
  const Json health = health_of(service);
  if (health["verdict"] == "unknown" && health["alarms"].empty())
    return call.refuse(503, "the controller has only just begun to listen to the plant; try again");
  call.answer({{"alarms", health["alarms"]}});
}

void get_topology(Service& service, const Call& call) {
  const auto answer = [&service, call](bool) { call.answer(view_of_topology(service.listed)); };
  if (call.text("unconfirmed") == "true") return answer(true);
  service.ask_about_show(
      call, [](control::ControllerApi&) { return true; }, answer);
}

void get_telemetry(Service& service, const Call& call) { call.answer(view_of_telemetry(service.show, service.poller)); }

void get_history(Service& service, const Call& call) {
  if (call.text("node").empty()) return call.answer(view_of_history(service.poller, std::nullopt));
  if (const auto node = node_named(service, call, call.text("node")))
    call.answer(view_of_history(service.poller, node));
}

void get_latency(Service& service, const Call& call) {
  if (const control::Leadership now = service.leadership(); !now.leading) return service.send_to_leader(call, now);
  if (call.text("node").empty()) return call.answer(view_of_latencies(service.show, service.poller, std::nullopt));
  if (const auto node = node_named(service, call, call.text("node")))
    call.answer(view_of_latencies(service.show, service.poller, node));
}

void get_device(Service& service, const Call& call) {
  const std::optional<NodeId> node = node_named(service, call, call.text("name"));
  if (!node) return;
  if (const control::Leadership now = service.leadership(); !now.leading) return service.send_to_leader(call, now);
  const alarms::Survey& survey = service.poller.survey();
  const auto device = std::ranges::find(survey.devices, *node, &control::ListedDevice::node);
  if (device == survey.devices.end()) return call.refuse(404, call.text("name") + " is not a device");

  Json gaps = Json::array();
  for (const auto& [incident, channels] : service.poller.gaps_at(*node).listed) {
    const media::Gap& gap = std::get<media::Gap>(incident.what);
    const bool own = gap.stream < service.show.streams.size();
    const auto live =
        std::ranges::find(device->routes, gap.stream, [](const auto& it) { return it.route.selected().id; });
    if (!own && live == device->routes.end()) continue;
    const media::Cadence cadence((own ? service.show.streams[gap.stream].media : live->route.selected()).format);
    gaps.push_back({{"incident", view_of(service.show, control::DeviceIncident{*node, incident})},
                    {"length_ms", 1000.0 * gap.packets / cadence.packets_per_second()}});
    if (channels) gaps.back()["channels"] = *channels;
  }
  call.answer({{"device", view_of(service.show, *device)},
               {"gaps", std::move(gaps)},
               {"gaps_left_out", service.poller.gaps_at(*node).left_out}});
}

Json view_of_inputs(const show::Show& show, const std::vector<control::InputReading>& readings) {
  Json views = Json::array();
  for (const show::Stream& stream : show.streams) {
    const auto reading = std::ranges::find(readings, stream.media.uid, &control::InputReading::stream);
    if (reading == readings.end()) continue;
    views.push_back(
        {{"stream", stream.name}, {"peaks_dbfs", view_of(media::Reading{0, reading->peaks, {}})["peaks_dbfs"]}});
  }
  return views;
}

void get_meters(Service& service, const Call& call) {
  const std::optional<NodeId> node = node_named(service, call, call.text("name"));
  if (!node) return;
  service.ask_leader(
      call,
      [node](control::ControllerApi& desk) {
        desk.glance(*node);
        return desk.notices(node);
      },
      [&service, call](const std::vector<control::Notice>& notices) {
        Json readings = Json::array();
        Json inputs = Json::array();
        for (const control::Notice& notice : notices) {
          if (std::min(notice.age.red, notice.age.blue) > alarms::Hearsay::kQuiet) continue;
          for (const media::Reading& reading : notice.report.readings) readings.push_back(view_of(reading));
          inputs = view_of_inputs(service.listed, notice.report.inputs);
        }
        call.answer({{"readings", std::move(readings)}, {"inputs", std::move(inputs)}});
      });
}

}  // namespace

void serve_health(Service& service) {
  const auto add = [&](const char* path, void (*get)(Service&, const Call&)) {
    service.router.add({"GET", path, Role::viewer, [&service, get](const Call& call, auto) { get(service, call); }});
  };
  add("/api/v1/health", get_health);
  add("/api/v1/alarms", get_alarms);
  add("/api/v1/topology", get_topology);
  add("/api/v1/telemetry", get_telemetry);
  add("/api/v1/history", get_history);
  add("/api/v1/latency", get_latency);
  add("/api/v1/devices/{name}", get_device);
  add("/api/v1/devices/{name}/meters", get_meters);
}

}  // namespace corvane::api
