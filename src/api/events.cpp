// The live event stream, as server-sent events.
#include "api/service.hpp"
#include "api/views.hpp"
#include "base/overloaded.hpp"

namespace corvane::api {
namespace {

/// So that a client can tell a quiet show from a frozen controller.
constexpr Duration kHeartbeat = 1s;

std::string event(std::string_view kind, const Json& data) {
  return fmt::format("event: {}\ndata: {}\n\n", kind, text_of(data));
}

class Audience {
 public:
  explicit Audience(Service& service) : service_(service) {}

  void admit(const Call& call) {
    service_.ask_leader(
        call, [](control::ControllerApi& desk) { return desk.leadership(); },
        [this, call](const control::Leadership& leadership) {
          call.responder->begin_stream({200,
                                        {{"content-type", "text/event-stream"}, {"cache-control", "no-store"}},
                                        "retry: 500\n" + words_for(leadership)});
          listeners_.push_back(call.responder);
        });
  }

  void hear(const control::Event& news) {
    if (listeners_.empty()) return;
    if (const std::string words = words_for(news); !words.empty()) tell(words);
  }

  /// It goes by way of the controller's thread, to vouch for that too.
  void beat() {
    service_.controller_queue.ask([](control::ControllerApi& desk) { return desk.show_time(); },
                                  [this](std::optional<ShowTime> time) {
                                    tell(event("heartbeat", {{"time", json_of(time)}}));
                                    service_.server->after(kHeartbeat, [this] { beat(); });
                                  });
  }

 private:
  std::string words_for(const control::Event& news) const {
    const show::Show& show = service_.show;
    return std::visit(
        Overloaded{[](const control::Reply& reply) { return event("request", view_of(reply)); },
                   [&](const control::TableChanged& table) {
                     return event("table", {{"receiver", show.nodes[table.node].name}, {"version", table.version}});
                   },
                   [&](const control::DeviceIncident& incident) { return event("incident", view_of(show, incident)); },
                   [](const control::ShowChanged& changed) {
                     return event("show", {{"version", changed.version}});
                   },
                   [](const control::KeysRetired&) { return std::string(); },
                   [&](const control::Leadership& now) { return event("controller", service_.describe(now)); }},
        news);
  }

  void tell(const std::string& text) {
    std::erase_if(listeners_, [&](const auto& listener) { return !listener->append(text); });
  }

  Service& service_;
  std::vector<std::shared_ptr<http::Responder>> listeners_;
};

}  // namespace

void serve_events(Service& service) {
  const auto audience = std::make_shared<Audience>(service);
  service.router.add({"GET", "/api/v1/events", Role::viewer,
                      [audience](const Call& call, std::string_view) { audience->admit(call); }});
  service.controller_queue.subscribe([audience](const control::Event& news) { audience->hear(news); });
  audience->beat();
}

}  // namespace corvane::api
