// The endpoints that only look: the plant, its routes and scenes, the log, and the live patch as a show file.
#include "api/file_change.hpp"
#include "api/labels.hpp"
#include "api/service.hpp"
#include "api/views.hpp"
#include "patch_files/live_show.hpp"
#include "show/export.hpp"
#include "show/names.hpp"

namespace corvane::api {
namespace {

using control::ControllerApi;
using Scenes = std::vector<control::ListedScene>;
using Devices = std::vector<control::ListedDevice>;

constexpr std::uint64_t kLongestLogPage = 10'000;
/// Scenes with more routes than this are listed in the background, so that no mute waits for them.
constexpr std::size_t kFewRoutes = 2000;

/// An empty pattern matches all.
bool fits(const std::string& pattern, const std::string& name) {
  return pattern.empty() || show::matches(pattern, name);
}

void get_controller(Service& service, const Call& call) {
  service.controller_queue.ask(
      [](ControllerApi& desk) { return desk.leadership(); },
      [&service, call](const control::Leadership& now) { call.answer(service.describe(now)); });
}

void get_boxes(Service& service, const Call& call) {
  service.ask_leader(
      call, [](ControllerApi& desk) { return desk.strangers(); },
      [call](const std::vector<control::Stranger>& boxes) {
        Json views = Json::array();
        for (const control::Stranger& box : boxes) {
          views.push_back({{"name", box.name},
                           {"role", box.is_grandmaster ? "grandmaster" : "device"},
                           {"age_ms", milliseconds(box.age)}});
        }
        call.answer({{"boxes", std::move(views)}});
      });
}

void get_keys(Service& service, const Call& call) {
  service.ask_leader(
      call, [](ControllerApi& desk) { return desk.keys(); },
      [&service, call](const control::KeyProgress& keys) {
        Json waiting_for = Json::array();
        for (const NodeId node : keys.waiting_for) waiting_for.push_back(service.show.nodes[node].name);
        for (const std::string& name : keys.waiting_for_switches) waiting_for.push_back(name);
        call.answer({{"newest", keys.newest},
                     {"in_use", keys.in_use},
                     {"oldest_accepted", keys.oldest_accepted},
                     {"waiting_for", std::move(waiting_for)},
                     {"trouble", keys.trouble.empty() ? Json() : Json(keys.trouble)}});
      });
}

void get_show(Service& service, const Call& call) {
  const auto answer = [&service, call](std::pair<control::ShowVersion, ControllerApi::Backing> known) {
    if (known.second == ControllerApi::Backing::unheard) return Service::refuse_old_show(call);
    Json view = view_of(service.listed);
    view["time_of_day_offset_s"] = service.poller.time_zone().offset() / 1s;
    view["version"] = known.first;
    view["confirmed"] = known.second == ControllerApi::Backing::confirmed;
    call.answer(view);
  };
  if (call.text("unconfirmed") == "true") return answer({service.version, ControllerApi::Backing::partial});
  service.ask_about_show(
      call, [](ControllerApi& desk) { return std::pair(desk.show()->version, desk.show_backing()); }, answer);
}

void get_status(Service& service, const Call& call) {
  service.ask_leader(
      call,
      [](ControllerApi& desk) {
        return std::tuple(desk.leadership(), desk.show_time(), desk.devices(), desk.may_have_old_show(),
                          desk.show_backing());
      },
      [&service, call](const auto& snapshot) {
        const auto& [leadership, time, devices, may_be_old, backing] = snapshot;
        if (may_be_old && !call.text("device").empty()) return Service::refuse_old_show(call);
        Json views = Json::array();
        for (const control::ListedDevice& device : devices) {
          if (fits(call.text("device"), device.name)) views.push_back(view_of(service.show, device));
        }
        call.answer(
            {{"show", service.show.name},
             {"show_confirmed", !may_be_old && backing != ControllerApi::Backing::unheard},
             {"time", json_of(time)},
             {"time_of_day_offset_s", TimeZone::of(service.show.timing.time_zone_minutes, devices).offset() / 1s},
             {"controller", service.describe(leadership)},
             {"devices", std::move(views)}});
      });
}

/// Answers 404, and returns true, if the parameter is a name that is not among `names`.
bool refuse_unknown(const Call& call, const char* parameter, const std::vector<std::string_view>& names) {
  const std::string name = call.text(parameter).substr(0, control::kLongestName);
  if (name.empty() || show::is_pattern(name) || std::ranges::count(names, call.text(parameter)) > 0) return false;
  call.refuse(404, fmt::format("the show has no {} named \"{}\"; {}", parameter, name, show::suggestion(name, names)));
  return true;
}

/// The receivers and keepers that may know of routes, scenes and armed changes which the store lacks.
class Unheard {
 public:
  Unheard(const Devices& devices, std::vector<std::string> keepers, bool is_catching_up,
          const std::string& pattern = {})
      : names_(control::names_of_unheard(devices, std::move(keepers))) {
    std::erase_if(names_, [&](const std::string& name) { return !fits(pattern, name); });
    for (const control::ListedDevice& device : devices)
      is_likely_ |= device.may_have_more && fits(pattern, device.name) && (device.is_in_doubt || is_catching_up);
  }

  explicit Unheard(ControllerApi& desk) : Unheard(desk.devices(), desk.unheard_keepers(), desk.may_have_old_show()) {}

  /// Answers 503, and returns true, if there are any, and the caller has not asked for what the store has.
  bool refuse(const Call& call) const {
    if (names_.empty() || call.text("unconfirmed") == "true") return false;
    call.refuse(503, names_.front() + " has not been heard, and may have some that the store has lost");
    return true;
  }

  /// Names them beside the list. An empty list or a part of a scene would mislead, so that waits if the store is old.
  void answer(const Call& call, Json view, bool misleads) const {
    if (misleads && is_likely_ && refuse(call)) return;
    if (!names_.empty()) view["unheard"] = names_;
    call.answer(view);
  }

 private:
  std::vector<std::string> names_;
  bool is_likely_ = false;
};

void get_routes(Service& service, const Call& call) {
  const auto answer = [&service, call](const std::pair<Devices, std::vector<std::string>>& known) {
    const auto& [devices, keepers] = known;
    std::vector<std::string_view> streams = show::names_of(service.listed.streams);
    for (const control::ListedDevice& device : devices) {
      for (const control::ListedRoute& route : device.routes) {
        if (route.route.stream.dialect) streams.emplace_back(route.stream);
      }
    }
    if (refuse_unknown(call, "receiver", show::names_of(service.listed.nodes)) ||
        refuse_unknown(call, "stream", streams)) {
      return;
    }
    Json routes = Json::array();
    for (const control::ListedDevice& device : devices) {
      if (!fits(call.text("receiver"), device.name)) continue;
      for (const control::ListedRoute& route : device.routes) {
        if (fits(call.text("stream"), route.stream) || (route.route.backup && fits(call.text("stream"), route.backup)))
          add_labels(service.show, device.node, route.route, routes.emplace_back(view_of(device, route)));
      }
    }
    keep_those_with(call.text("find"), routes);
    const bool is_empty = routes.empty() && !call.text("receiver").empty();
    Unheard(devices, keepers, false, call.text("receiver")).answer(call, {{"routes", std::move(routes)}}, is_empty);
  };
  // Each route says whether it is confirmed, so only a name needs the present show.
  const auto ask = [](ControllerApi& desk) { return std::pair(desk.devices(), desk.unheard_keepers()); };
  service.ask_about_show(call, ask, answer, call.text("receiver").empty() && call.text("stream").empty());
}

std::pair<control::SceneSnapshot, Unheard> scenes_of(ControllerApi& desk) {
  return {desk.scene_snapshot(), Unheard(desk)};
}

/// Calls `work` with the scenes, on another thread if they are large, and then `use` with its result.
template <class Work, class Use>
void with_scenes(Service& service, const Call& call, const control::SceneSnapshot& scenes, Work work, Use use) {
  if (scenes.routes <= kFewRoutes) return use(work(scenes.list()));
  service.in_background(
      call, [scenes, work](const show::Show&) { return work(scenes.list()); }, std::move(use));
}

Json summaries_of(const Scenes& scenes) {
  Json views = Json::array();
  for (const control::ListedScene& scene : scenes) {
    views.push_back({{"name", scene.name},
                     {"receivers", scene.receivers.size()},
                     {"routes", std::ranges::count(scene.routes, control::Verb::add, &control::Edit::verb)}});
  }
  return views;
}

void get_scenes(Service& service, const Call& call) {
  service.ask_leader(call, scenes_of, [&service, call](const auto& known) {
    with_scenes(service, call, known.first, summaries_of, [call, unheard = known.second](const Json& views) {
      unheard.answer(call, {{"scenes", views}}, views.empty());
    });
  });
}

void get_scene(Service& service, const Call& call) {
  const bool old_will_do = call.text("unconfirmed") == "true";
  const auto find = [name = call.text("name")](Scenes scenes) {
    const auto found = std::ranges::find(scenes, name, &control::ListedScene::name);
    return found == scenes.end() ? std::nullopt : std::optional(std::move(*found));
  };
  const auto go_on = [&service, call, find](const auto& known) {
    const auto answer = [call, unheard = known.second](const std::optional<control::ListedScene>& found) {
      if (!found && unheard.refuse(call)) return;
      if (!found) return call.refuse(404, fmt::format("there is no scene named \"{:.64}\"", call.text("name")));
      unheard.answer(call, view_of(*found), !found->unheard.empty());
    };
    with_scenes(service, call, known.first, find, answer);
  };
  service.ask_about_show(call, scenes_of, go_on, old_will_do);
}

void get_armed(Service& service, const Call& call) {
  service.ask_leader(
      call, [](ControllerApi& desk) { return std::tuple(desk.show_time(), desk.armed(), Unheard(desk)); },
      [call](const auto& snapshot) {
        const auto& [time, changes, unheard] = snapshot;
        Json views = Json::array();
        for (const control::ArmedChange& change : changes) views.push_back(view_of(change));
        unheard.answer(call, {{"time", json_of(time)}, {"changes", std::move(views)}}, changes.empty());
      });
}

void get_log(Service& service, const Call& call) {
  const std::uint64_t after = call.number("after", 0, std::numeric_limits<std::int64_t>::max());
  const std::uint64_t limit = call.number("limit", 1000, kLongestLogPage);
  service.ask_leader(
      call, [=](ControllerApi& desk) { return std::tuple(desk.log(after, limit), desk.last_order(), desk.ticket()); },
      [call](const auto& known) {
        const auto& [entries, last, ticket] = known;
        Json views = Json::array();
        for (const control::LogEntry& entry : entries) views.push_back(view_of(entry));
        call.answer({{"entries", std::move(views)}, {"last", last}, {"ticket", std::to_string(ticket)}});
      });
}

void get_export(Service& service, const Call& call) {
  const auto answer = [&service, call](const auto& known) {
    const auto& [devices, is_show_confirmed, store_trouble, notices] = known;
    if (!is_show_confirmed && !store_trouble.empty() && call.text("unconfirmed") != "true")
      return call.refuse(503, store_trouble);
    const show::Show live =
        patch_files::live_show(service.show, devices, patch_files::senders_of(service.show, notices));
    std::string doubts;
    for (const control::ListedDevice& device : devices) {
      if (device.live)
        doubts += fmt::format("# {} had changes pending: these are the routes it played.\n", device.name);
      const bool is_known = device.reconciled && (device.live || !device.has_pending_routes);
      if (is_known || live.nodes[device.node].outputs == 0) continue;
      doubts += fmt::format("# {} had not confirmed its routes, so they may be stale.\n", device.name);
      if (call.text("unconfirmed") == "true") continue;
      // A receiver in reach has its first table in a moment, so the caller should ask again.
      const bool is_in_reach = device.reachable[Leg::red] || device.reachable[Leg::blue];
      const int status = device.reconciled && device.version == 0 && is_in_reach ? 503 : 409;
      return call.refuse(status, device.name +
                                     " has not confirmed its routes, so the stored ones may be stale; "
                                     "wait for it, or ask for an unconfirmed export");
    }
    if (!is_show_confirmed && call.text("unconfirmed") != "true") return call.refuse(503, kShowUnconfirmed);
    if (!is_show_confirmed) doubts += "# Most keepers had not confirmed this version of the show.\n";
    call.responder->respond({200, {{"content-type", "application/toml"}}, doubts + show::to_toml_for_crew(live)});
  };
  const auto ask = [](ControllerApi& desk) {
    return std::tuple(desk.devices(), has_confirmed_show(desk), why_none_can_confirm(desk), feed_notices(desk));
  };
  service.ask_about_show(call, ask, answer, call.text("unconfirmed") == "true");
}

}  // namespace

void serve_listings(Service& service) {
  const auto add = [&](const char* path, void (*get)(Service&, const Call&)) {
    service.router.add({"GET", path, Role::viewer, [&service, get](const Call& call, auto) { get(service, call); }});
  };
  add("/api/v1/controller", get_controller);
  add("/api/v1/boxes", get_boxes);
  add("/api/v1/keys", get_keys);
  add("/api/v1/show", get_show);
  add("/api/v1/status", get_status);
  add("/api/v1/routes", get_routes);
  add("/api/v1/scenes", get_scenes);
  add("/api/v1/scenes/{name}", get_scene);
  add("/api/v1/armed", get_armed);
  add("/api/v1/log", get_log);
  add("/api/v1/export", get_export);
}

}  // namespace corvane::api
