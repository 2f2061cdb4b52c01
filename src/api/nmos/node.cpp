#include "api/nmos/node.hpp"

#include "api/nmos/parameters.hpp"
#include "api/streams.hpp"

namespace corvane::api::nmos {
namespace {

constexpr Duration kWatchInterval = 500ms;
constexpr std::size_t kMostInBulk = 2000;
constexpr std::size_t kWidest = 32;
constexpr int kDeepest = 8;

const std::string kNodeApi = "/x-nmos/node/v1.3";
const std::string kConnectionApi = "/x-nmos/connection/v1.1";

std::string plural(Kind kind) { return fmt::format("{}s", name(kind)); }
std::string author_of(const Call& call) { return call.caller.name.empty() ? "nmos" : call.caller.name; }
std::string unknown(Kind kind, const std::string& id) { return fmt::format("no {} has the id {:.40}", name(kind), id); }

/// Copying JSON recurses, and its objects are searched in order, so depth and width are both bounded while it is read.
Json read_json(std::string_view body) {
  using Event = Json::parse_event_t;
  std::array<std::size_t, kDeepest + 2> members{};
  const auto bound = [&](int depth, Event event, const Json&) {
    if (event != Event::object_start && event != Event::array_start && event != Event::value) return true;
    if (depth > kDeepest) throw BadRequest{"the body is nested more deeply than any IS-05 request"};
    const std::size_t most = depth == 1 ? kMostInBulk : kWidest;
    if (++members[depth] > most) throw BadRequest{fmt::format("a list or an object there holds at most {}", most)};
    members[depth + 1] = 0;
    return true;
  };
  Json value = Json::parse(body, bound, false);
  if (value.is_discarded()) throw BadRequest{"the body is not JSON"};
  return value;
}

void check_bulk(const Json& entries) {
  const auto is_entry = [](const Json& it) {
    return it.is_object() && it.size() == 2 && it.contains("params") && it.contains("id") && it["id"].is_string();
  };
  if (!entries.is_array() || !std::ranges::all_of(entries, is_entry)) {
    throw BadRequest{"a bulk request is a list of {\"id\": UUID, \"params\": {...}}"};
  }
}

/// The headers give the request's outcome, and say where to follow it.
void send(const Call& call, const Answer& answer) {
  http::Response response = answer.status < 400 ? json_response(answer.status, answer.body)
                                                : error_response(answer.status, answer.body.get<std::string>());
  if (!answer.reply.id.empty()) {
    response.headers["corvane-request"] = answer.reply.id;
    response.headers["corvane-outcome"] = name(answer.reply.outcome);
  }
  call.responder->respond(std::move(response));
}

}  // namespace

Node::Node(Service& service, const http::Address& address, Discovery discovery)
    : service_(service),
      registrar_(std::move(discovery)),
      catalogue_(service.show, address, [this](Kind kind, const Json& resource) { registrar_.offer(kind, resource); }),
      connections_(service, catalogue_),
      request_filter_(service.site()) {
  add_listing("/x-nmos", Json::array({"connection/", "node/"}));
  add_listing("/x-nmos/node", Json::array({"v1.3/"}));
  add_listing("/x-nmos/connection", Json::array({"v1.1/"}));
  add_listing(kNodeApi, {"self/", "devices/", "sources/", "flows/", "senders/", "receivers/"});
  add_listing(kConnectionApi, Json::array({"bulk/", "single/"}));
  add_listing(kConnectionApi + "/bulk", Json::array({"senders/", "receivers/"}));
  add_listing(kConnectionApi + "/single", Json::array({"senders/", "receivers/"}));
  add("GET", kNodeApi + "/self", [this](const Call& call, auto) {
    when_fresh(call, [=, this] { call.answer(catalogue_.all(Kind::node).begin()->second); });
  });
  add_terminal("PUT", Kind::receiver, kNodeApi + "/receivers/{id}/target", [](const Call& call, const auto&, auto) {
    call.refuse(501, "IS-04 v1.3 deprecates this: connect through " + kConnectionApi);
  });
  for (const Kind kind : {Kind::device, Kind::source, Kind::flow, Kind::sender, Kind::receiver}) serve_resources(kind);
  for (const Kind kind : {Kind::sender, Kind::receiver}) {
    serve_connections(kind);
    serve_monitors(kind);
  }
  service.on_new_show([this] {
    if (catalogue_.follow_show()) registrar_.keep_only(catalogue_);
    connections_.forget_devices();
  });
  service.controller_queue.subscribe([this](const control::Event& event) {
    if (const auto* now = std::get_if<control::Leadership>(&event); now && !now->leading) registrar_.lead(false);
  });
  service.poller.complete_survey = [this](alarms::Survey& it) {
    it.failed_activations = connections_.recent_failures();
    it.may_lack_activations = connections_.has_just_lost_plans();
  };
  watch();
  service.listener->start(request_filter_);
}

void Node::watch() {
  connections_.refresh([this] {
    monitors_.observe(connections_.devices(), StatusPoller::now());
    registrar_.lead(connections_.leadership().leading);
    service_.server->after(kWatchInterval, [this] { watch(); });
  });
}

void Node::add(const char* method, const std::string& path, Handler handler) {
  const bool reads = std::string_view(method) == "GET";
  service_.router.add({method, path, reads ? Role::viewer : Role::operator_, std::move(handler)});
  if (reads) return;
  // A browser's preflight carries no token.
  service_.router.add({"OPTIONS", path, Role::stranger, [](const Call& call, auto) { call.responder->respond({}); }});
}

void Node::add_listing(const std::string& path, Json children) {
  add("GET", path, [children = std::move(children)](const Call& call, auto) { call.answer(children); });
}

void Node::add_terminal(const char* method, Kind kind, const std::string& path,
                        const std::function<void(const Call&, const Terminal&, std::string_view)>& handler) {
  add(method, path, [=, this](const Call& call, std::string_view body) {
    const Terminal* terminal = catalogue_.terminal(kind, call.text("id"));
    if (terminal) return handler(call, *terminal, body);
    service_.as_leader(call, [call, kind] { call.refuse(404, unknown(kind, call.text("id"))); });
  });
}

void Node::when_fresh(const Call& call, std::function<void()> work) {
  connections_.refresh([this, call, work = std::move(work)] {
    connections_.leadership().leading ? work() : service_.send_to_leader(call, connections_.leadership());
  });
}

void Node::add_ids(const std::string& path, Kind kind) {
  add("GET", path, [this, kind](const Call& call, auto) {
    service_.as_leader(call, [this, call, kind] {
      Json ids = Json::array();
      for (const auto& each : catalogue_.all(kind)) ids.push_back(each.first + "/");
      call.answer(ids);
    });
  });
}

void Node::serve_resources(Kind kind) {
  const std::string path = kNodeApi + "/" + plural(kind);
  const std::map<std::string, Json>& resources = catalogue_.all(kind);
  add("GET", path, [this, &resources](const Call& call, auto) {
    when_fresh(call, [call, &resources] {
      JsonList list;
      for (const auto& each : resources) list.add(each.second);
      call.responder->respond(json_text_response(200, list.finish()));
    });
  });
  add("GET", path + "/{id}", [this, kind, &resources](const Call& call, auto) {
    when_fresh(call, [call, kind, &resources] {
      const auto found = resources.find(call.text("id"));
      found == resources.end() ? call.refuse(404, unknown(kind, call.text("id"))) : call.answer(found->second);
    });
  });
}

void Node::serve_connections(Kind kind) {
  const std::string all = kConnectionApi + "/single/" + plural(kind), one = all + "/{id}";
  const auto add_reader = [&](const char* path, const Reader& read) {
    add_terminal("GET", kind, one + path, [=, this](const Call& call, const Terminal& terminal, auto) {
      when_fresh(call, [=, &terminal] { call.answer(read(terminal)); });
    });
  };
  Json children = {"constraints/", "staged/", "active/", "transporttype/"};
  if (kind == Kind::sender) {
    children.push_back("transportfile/");
    add_terminal("GET", kind, one + "/transportfile", [this](const Call& call, const Terminal& sender, auto) {
      service_.ask_leader(
          call, [](control::ControllerApi& desk) { return desk.devices(); },
          [this, call, &sender](const std::vector<control::ListedDevice>& devices) {
            const std::string sdp = sdp_of(service_, devices, sender.index);
            call.responder->respond({200, {{"content-type", "application/sdp"}, {"cache-control", "no-cache"}}, sdp});
          });
    });
  }
  add_ids(all, kind);
  add_reader("", [children](const Terminal&) { return children; });
  add_reader("/transporttype", [](const Terminal&) { return Json("urn:x-nmos:transport:rtp"); });
  add_reader("/constraints", [this](const Terminal& terminal) { return constraints_of(service_.show, terminal); });
  add_reader("/staged", [this](const Terminal& terminal) { return connections_.staged(terminal); });
  add_terminal("GET", kind, one + "/active", [this](const Call& call, const Terminal& terminal, auto) {
    when_fresh(call, [this, call, &terminal] {
      if (connections_.knows_active(terminal)) return call.answer(connections_.active(terminal));
      call.refuse(503, "this receiver has not been heard, and may not have the routes that the store has; try again");
    });
  });
  add_terminal("PATCH", kind, one + "/staged", [this](const Call& call, const Terminal& terminal, auto body) {
    when_fresh(call, [this, call, &terminal, patch = read_json(body)] {
      connections_.patch(terminal, patch, author_of(call), [call](const Answer& answer) { send(call, answer); });
    });
  });
  add("POST", kConnectionApi + "/bulk/" + plural(kind), [this, kind](const Call& call, std::string_view body) {
    Json entries = read_json(body);
    check_bulk(entries);
    when_fresh(call, [this, call, kind, entries = std::move(entries)] { patch_in_bulk(call, kind, entries); });
  });
}

/// Each entry succeeds or fails by itself.
void Node::patch_in_bulk(const Call& call, Kind kind, const Json& entries) {
  if (entries.empty()) return call.answer(entries);
  const auto results = std::make_shared<Json>(entries.size(), Json());
  const auto left = std::make_shared<std::size_t>(entries.size());
  // From the lowest output up, so that a wide stream does not take the output of another entry's receiver.
  std::multimap<std::uint32_t, std::size_t> by_output;
  for (std::size_t i = 0; i < entries.size(); ++i) {
    const Terminal* terminal = catalogue_.terminal(kind, entries[i]["id"]);
    by_output.emplace(terminal ? terminal->index : 0, i);
  }
  for (const auto& each : by_output) {
    const std::size_t i = each.second;
    const std::string id = entries[i]["id"];
    const auto done = [=](const Answer& answer) {
      Json& result = (*results)[i] = {{"id", id}, {"code", answer.status}};
      if (answer.status >= 400) result.update({{"error", answer.body}, {"debug", nullptr}});
      if (--*left == 0) call.answer(*results);
    };
    const Terminal* terminal = catalogue_.terminal(kind, id);
    terminal ? connections_.patch(*terminal, entries[i]["params"], author_of(call), done)
             : done({404, unknown(kind, id)});
  }
}

void Node::serve_monitors(Kind kind) {
  const std::string path = fmt::format("{}/monitors/{}", kMonitorsRoot, plural(kind));
  add_ids(path, kind);
  add_terminal("GET", kind, path + "/{id}", [this](const Call& call, const Terminal& terminal, auto) {
    when_fresh(call, [this, call, &terminal] {
      monitors_.observe(connections_.devices(), StatusPoller::now());
      Json view = monitors_.view(terminal);
      if (Json failure = connections_.failure(terminal); !failure.is_null())
        view["failedActivation"] = std::move(failure);
      call.answer(view);
    });
  });
}

}  // namespace corvane::api::nmos
