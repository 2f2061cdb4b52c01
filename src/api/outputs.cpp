// The lists of a line check: every output with its settings, and every box with its build.
#include "api/labels.hpp"
#include "api/service.hpp"
#include "show/labels.hpp"
#include "show/names.hpp"
#include "wire/address_text.hpp"

namespace corvane::api {
namespace {

using control::Setting;
using Devices = std::vector<control::ListedDevice>;

constexpr std::size_t kFewOutputs = 10'000;

struct Names {
  std::optional<std::string> stream;
  int channel = 0;
  std::string label;
  std::string channel_label;
};

Names names_of(const show::Show& show, const control::ListedDevice& device, int index) {
  const auto route = std::ranges::upper_bound(
      device.routes, index, {}, [](const control::ListedRoute& it) { return it.route.output + it.route.channels; });
  const bool is_fed = route != device.routes.end() && route->route.output <= index;
  const int channel = is_fed ? route->route.first_channel + index - route->route.output : 0;
  const bool is_own = is_fed && route->route.stream.id < show.streams.size();
  return {is_fed ? std::optional(route->stream) : std::nullopt, channel,
          std::string(label_at(show.nodes[device.node].labels, index)),
          std::string(is_own ? label_at(show.streams[route->route.stream.id].labels, channel) : "")};
}

/// `part` is folded.
bool is_called(const std::string& part, const show::Show& show, const control::ListedDevice& device, int index) {
  const Names names = names_of(show, device, index);
  return std::ranges::any_of(std::array{fmt::format("{}:{}", device.name, index + 1), names.stream.value_or(""),
                                        names.label, names.channel_label},
                             [&](const std::string& text) { return show::mentions(text, part); });
}

bool has_source(const std::string& stream, const control::ListedDevice& device, int index) {
  return std::ranges::any_of(device.routes, [&](const control::ListedRoute& it) {
    return it.route.output <= index && index < it.route.output + it.route.channels &&
           (it.stream == stream || it.backup == stream);
  });
}

Json view_of(const show::Show& show, const control::ListedDevice& device, int index) {
  const show::Node& node = show.nodes[device.node];
  const control::ListedOutput& output = device.outputs[index];
  const bool is_heard = device.reachable.red || device.reachable.blue;
  const auto is_in = [&](auto list) {
    return is_heard && device.health && std::ranges::binary_search(device.health->line_check.*list, index);
  };
  const Names names = names_of(show, device, index);
  return {{"receiver", device.name},
          {"output", index + 1},
          {"kind", node.is_display(index) ? "video" : "audio"},
          {"stream", names.stream ? Json(*names.stream) : Json()},
          {"channel", names.stream ? Json(names.channel + 1) : Json()},
          {"label", names.label},
          {"channel_label", names.channel_label},
          {"delay_samples", output.delay_samples},
          {"muted", output.settings[Setting::mute] != 0},
          {"mute_pending", output.is_mute_pending},
          {"gain_db", output.settings[Setting::gain] / 100.0},
          {"polarity", output.settings[Setting::polarity] != 0 ? "inverted" : "normal"},
          {"locked", output.settings[Setting::lock] != 0},
          {"silence_alarm_s", output.settings[Setting::silence_alarm]},
          {"clipping_alarm", output.settings[Setting::clipping_alarm] != 0},
          {"tone", is_in(&control::LineCheck::tones)},
          {"silent", is_in(&control::LineCheck::silent)},
          {"clipping", is_in(&control::LineCheck::clipping)},
          {"standing", !is_heard || !device.reconciled ? "unconfirmed"
                       : output.is_pending             ? "pending"
                                                       : "confirmed"}};
}

void get_outputs(Service& service, const Call& call) {
  constexpr std::uint64_t kMost = control::kAllOutputs.count;
  const auto first = static_cast<int>(std::max<std::uint64_t>(call.number("output", 1, kMost), 1) - 1);
  const auto end = first + static_cast<int>(call.number("channels", call.text("output").empty() ? kMost : 1, kMost));
  const std::string pattern = call.text("receiver").empty() ? "*" : call.text("receiver");
  const std::uint64_t limit = call.number("limit", kMost * kMost, kMost * kMost);
  const auto list = [=, call = Call{.parameters = call.parameters}](const Devices& devices, const show::Show& show) {
    JsonList views;
    std::uint64_t total = 0;
    bool exists = false;
    const std::string sought = show::folded(call.text("find"));
    const std::string stream = call.text("stream");
    const std::string zone = call.text("zone");
    const bool only_muted = call.text("muted") == "true";
    for (const control::ListedDevice& device : devices) {
      if (!matches(pattern, device.name)) continue;
      for (int index = first; index < end && index < std::ssize(device.outputs); ++index) {
        exists = true;
        if (!sought.empty() && !is_called(sought, show, device, index)) continue;
        if (!stream.empty() && !has_source(stream, device, index)) continue;
        if (!zone.empty() && show.nodes[device.node].zone != zone) continue;
        if (only_muted && device.outputs[index].settings[Setting::mute] == 0) continue;
        if (++total <= limit) views.add(view_of(show, device, index));
      }
    }
    if (exists || is_pattern(pattern))
      return json_text_response(200, fmt::format(R"({{"outputs":{},"total":{}}})", views.finish(), total));
    std::vector<std::string_view> names;
    for (const show::Node& node : show.nodes) {
      if (!node.removed) names.push_back(node.name);
    }
    if (std::ranges::count(names, pattern) > 0) return error_response(404, pattern + " has no such output");
    const std::string name = pattern.substr(0, control::kLongestName);
    return error_response(
        404, fmt::format("the show has no receiver named \"{}\"; {}", name, show::suggestion(name, names)));
  };
  const auto answer = [=, &service](const std::shared_ptr<const Devices>& devices) {
    const auto work = [list, devices](const show::Show& show) { return list(*devices, show); };
    const auto send = [call](http::Response response) { call.responder->respond(std::move(response)); };
    // Other reads, such as the console's, do not wait for a long list.
    std::size_t outputs = 0;
    for (const control::ListedDevice& device : *devices) outputs += device.outputs.size();
    is_pattern(pattern) && std::min<std::uint64_t>(outputs, limit) > kFewOutputs
        ? service.in_background(call, work, send)
        : send(work(service.show));
  };
  service.ask_about_show(
      call, [](control::ControllerApi& desk) { return std::make_shared<const Devices>(desk.devices()); }, answer,
      pattern == "*");
}

/// `notice` is null if the box has never been heard.
Json view_of(const show::Node& node, const control::Notice* notice) {
  const auto text = [](const std::string& it) { return it.empty() ? Json() : Json(it); };
  const auto address = [&](Leg leg) {
    return notice && notice->addresses[leg] != wire::Ipv4{} ? Json(wire::dotted(notice->addresses[leg])) : Json();
  };
  return {{"name", node.name},
          {"box", node.box.empty() ? node.name : node.box},
          {"build", notice ? text(notice->report.build) : Json()},
          {"red", address(Leg::red)},
          {"blue", address(Leg::blue)},
          {"card", notice ? text(notice->report.card) : Json()},
          {"heard_ms_ago", notice ? Json(std::min(notice->age.red, notice->age.blue) / 1ms) : Json()}};
}

void get_inventory(Service& service, const Call& call) {
  const auto gather = [home = service.home()](control::ControllerApi& desk) {
    std::map<NodeId, control::Notice> notices;
    for (const auto& list : {desk.notices(std::nullopt), desk.colleagues(), desk.notices(home)}) {
      for (const control::Notice& notice : list) notices[notice.node] = notice;
    }
    return notices;
  };
  service.ask_leader(call, gather, [&service, call](const std::map<NodeId, control::Notice>& notices) {
    Json views = Json::array();
    for (NodeId each = 0; each < service.show.nodes.size(); ++each) {
      const show::Node& node = service.show.nodes[each];
      if (node.removed || node.role == show::Role::network_switch || node.role == show::Role::wall_socket) continue;
      views.push_back(view_of(node, notices.contains(each) ? &notices.at(each) : nullptr));
    }
    call.answer({{"boxes", std::move(views)}});
  });
}

}  // namespace

void serve_outputs(Service& service) {
  const auto add = [&](const char* path, void (*get)(Service&, const Call&)) {
    service.router.add({"GET", path, Role::viewer, [&service, get](const Call& call, auto) { get(service, call); }});
  };
  add("/api/v1/outputs", get_outputs);
  add("/api/v1/inventory", get_inventory);
  service.health_additions.emplace_back([&service](Json& health) {
    const auto is_muted = [](const control::ListedOutput& it) { return it.settings[Setting::mute] != 0; };
    std::int64_t muted = 0;
    std::int64_t pending = 0;
    for (const control::ListedDevice& device : service.poller.survey().devices) {
      muted += std::ranges::count_if(device.outputs, is_muted);
      pending += std::ranges::count_if(device.outputs, &control::ListedOutput::is_mute_pending);
    }
    health["muted_outputs"] = muted;
    health["pending_mutes"] = pending;
  });
}

}  // namespace corvane::api
